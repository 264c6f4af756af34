"""Measure how a large job goes on after faults, through 3 replicas on loopback.

One worker has half of the threads, and so takes the roles. Two others share the rest.

  stall   The strong worker is stopped for 2 s of every 2.05, from the start.
  crash   The strong worker is killed and restarted every 4 s, from the start.
  faults  In turn: the strong worker is killed, the leader is killed, the job is cancelled and
          resumed, and all processes are killed and restarted.
"""

import argparse
import contextlib
import os
import signal
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from compare.progress import Cluster
from runner.solvers import start_cluster, start_process

SAMPLE_INTERVAL_SECONDS = 0.2


class Scenario:
    def __init__(self, options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self.options, self.stack = options, stack
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        starter = start_cluster(options.binary, 2, options.threads // 4, self.directory)
        self.cluster = Cluster(options.binary, stack.enter_context(starter))
        command = [options.binary, "worker", "--cluster", str(self.cluster.cluster_path)]
        command += ["--threads", str(options.threads // 2), "--cache-dir", str(self.directory)]
        self.strong_worker: dict[str, Any] = {"argv": command}
        self.start_node(self.strong_worker)
        self.is_finished = threading.Event()

    def start_node(self, node: dict[str, Any]) -> None:
        log_path = self.directory / f"{time.monotonic_ns()}.log"
        node["pid"] = self.stack.enter_context(start_process(node["argv"], log_path)).pid

    def restart_nodes(self, nodes: list[dict[str, Any]]) -> None:
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(0.5)
        for node in nodes:
            self.start_node(node)

    def stall_worker(self) -> None:
        while not self.is_finished.wait(0.05):
            os.kill(self.strong_worker["pid"], signal.SIGSTOP)
            time.sleep(2)
            os.kill(self.strong_worker["pid"], signal.SIGCONT)

    def crash_worker(self) -> None:
        while not self.is_finished.wait(3.5):
            self.restart_nodes([self.strong_worker])

    def restart_leader(self) -> None:
        self.restart_nodes([self.cluster.nodes[self.cluster.run_client("status")["leader_id"] - 1]])

    def resume_job(self) -> None:
        self.cluster.run_client("cancel", "1")
        self.cluster.run_client("resume", "1")

    def measure_step(self, name: str, step: Callable[[], object]) -> None:
        """Print the seconds from the start of `step` to the next objective and the next bound."""
        start_time = time.monotonic()
        step()
        first = status = self.cluster.run_client("status", "1")
        delays: dict[str, str] = {}
        while (seconds := time.monotonic() - start_time) < self.options.seconds:
            status = self.cluster.run_client("status", "1")
            for field in ("objective", "bound"):
                if status[field] != first[field]:
                    delays.setdefault(field, f"{seconds:.1f}")
            time.sleep(SAMPLE_INTERVAL_SECONDS)
        fields = [f"{field}_after={delays.get(field)}" for field in ("objective", "bound")]
        print(name, *fields, f"bound={status['bound']}", f"gap={status['gap']}", flush=True)

    def submit_job(self) -> None:
        self.measure_step("submit", lambda: self.cluster.run_client("submit", self.options.model))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenario", choices=["stall", "crash", "faults"])
    parser.add_argument("model")
    parser.add_argument("--binary", default="target/release/shunter")
    parser.add_argument("--threads", type=int, default=os.cpu_count(), help="of all workers")
    parser.add_argument("--seconds", type=float, default=60, help="for each step")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        scenario = Scenario(options, stack)
        if options.scenario == "faults":
            strong, nodes = scenario.strong_worker, scenario.cluster.nodes
            scenario.submit_job()
            scenario.measure_step("worker", lambda: scenario.restart_nodes([strong]))
            scenario.measure_step("leader", scenario.restart_leader)
            scenario.measure_step("resume", scenario.resume_job)
            scenario.measure_step("restart", lambda: scenario.restart_nodes([strong, *nodes]))
            return
        fault = scenario.stall_worker if options.scenario == "stall" else scenario.crash_worker
        thread = threading.Thread(target=fault)
        thread.start()
        try:
            scenario.submit_job()
        finally:
            scenario.is_finished.set()
            thread.join()


if __name__ == "__main__":
    main()
