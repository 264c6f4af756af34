"""Y3, Y6, J14: `shunter.solve` on a cluster waits for the quorum, also for its row files."""

import json
import os
import signal
import threading

import shunter

from support.base import describe_result, require
from support.client_proxies import ReplyProxy
from support.up import UpCluster

COLUMN_COUNT = 2000
# Only the reply with the solution is longer.
MIN_SOLUTION_BYTES = 20_000
# Longer than the 10 s after which a call without a quorum ends.
OUTAGE_SECONDS = 12


class PausingProxy(ReplyProxy):
    """Pauses the replica `pid` at the first connection after the download of the solution."""

    def __init__(self, cluster_file, directory, pid):
        self.pid, self.has_solution, self.resume_timer = pid, False, None
        super().__init__(cluster_file, directory)

    def _take_fault(self, data, state):
        state["reply_byte_count"] = state.get("reply_byte_count", 0) + len(data)
        self.has_solution |= state["reply_byte_count"] > MIN_SOLUTION_BYTES

    def _forward_requests(self, client, server, state):
        with self._lock:
            if self.has_solution and self.pid and not self.resume_timer:
                os.kill(self.pid, signal.SIGSTOP)
                arguments = (self.pid, signal.SIGCONT)
                self.resume_timer = threading.Timer(OUTAGE_SECONDS, os.kill, arguments)
                self.resume_timer.start()
        super()._forward_requests(client, server, state)


def test_solve_returns_result_after_outage(directory, is_control):
    names = [f"duty_of_the_week_{index}" for index in range(COLUMN_COUNT)]
    model_file, violations_file = directory / "week.lp", directory / "violations.txt"
    bounds = "".join(f" 1 <= {name} <= 2\n" for name in names)
    objective = "\n + ".join(names)
    model_file.write_text(
        f"Minimize\n {objective}\nSubject To\n cover: {names[0]} >= 3\nBounds\n{bounds}End\n"
    )
    with UpCluster(
        directory / "cluster",
        *("--replicas", 1, "--workers", 1, "--threads", 1),
        startup_timeout_seconds=30,
    ) as cluster:
        pid = json.loads(cluster.config_path.with_name("processes.json").read_text())[0]["pid"]
        proxy = PausingProxy(cluster.config_path, directory, None if is_control else pid)
        options = {"relax_rows": "cover=10", "violations": violations_file}
        try:
            result = shunter.solve(model_file, cluster=proxy.cluster_file, **options)
            actual = (result.job.status, violations_file.read_text())
        except shunter.NoQuorumError as error:
            actual = repr(error)
        if proxy.resume_timer:
            proxy.resume_timer.join()
        require(is_control or proxy.resume_timer, "the proxy did not pause the replica")
    expected = ("optimal", "cover -1\n")
    assert actual == expected, describe_result(expected, actual)
