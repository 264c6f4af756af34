"""One run against an existing cluster. Shell commands, or something else, inject the faults."""

import random
import subprocess
import time
from contextlib import closing, suppress
from dataclasses import dataclass

from .client import HttpClient
from .client_pool import LivenessError
from .history import Recorder
from .workload import Workload, WorkloadOptions


@dataclass(frozen=True)
class CommandFault:
    inject_command: str
    undo_command: str


def record_remote_run(
    options: WorkloadOptions, addresses: list[str], faults: list[CommandFault], fault_seconds: float
) -> None:
    """Loads the cluster for `fault_seconds`, after which the faults must be over."""
    options.output_directory.mkdir(parents=True)
    generator = random.Random(f"commands-{options.seed}")
    client = HttpClient(options.credentials, timeout=5.0)

    def are_all_ready() -> bool:
        return all(client.send(address, "ready").outcome == "ok" for address in addresses)

    with closing(Recorder(options.output_directory / "history.jsonl")) as recorder, closing(client):
        workload = Workload(options, recorder)
        workload.start(addresses)
        deadline = time.monotonic() + fault_seconds
        try:
            with suppress(LivenessError):
                while faults and time.monotonic() < deadline:
                    time.sleep(generator.uniform(1.0, 5.0))
                    fault = generator.choice(faults)
                    run_fault(fault, generator.uniform(1.0, 15.0), addresses, recorder)
                    description = f"all replicas are ready after {fault.undo_command}"
                    workload.expect("recovery", description, are_all_ready)
                time.sleep(max(0.0, deadline - time.monotonic()))
                workload.drain()
        finally:
            workload.stop()


def run_fault(
    fault: CommandFault, seconds: float, addresses: list[str], recorder: Recorder
) -> None:
    # A command may freeze any replica, so only the command line's reply time is checked meanwhile.
    with (
        recorder.record_interval("fault", description=fault.inject_command),
        recorder.record_interval("paused", addresses),
    ):
        try:
            subprocess.run(fault.inject_command, shell=True, check=True)
            time.sleep(seconds)
        finally:
            subprocess.run(fault.undo_command, shell=True, check=True)
