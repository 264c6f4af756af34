"""A cluster whose nodes are addressed as processes."""

import contextlib
import subprocess
from pathlib import Path

from support.base import (
    find_free_ports,
    get_binary,
    wait_until,
)
from support.exact_models import run_command


def read_memory_bytes(process, field="VmHWM"):
    """Returns a field of /proc/PID/status: VmHWM is the peak resident size, VmRSS the current one."""
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next((int(line.split()[1]) * 1024 for line in lines if line.startswith(field)), 0)


class Cluster(contextlib.AbstractContextManager):
    """Coordinators and workers on loopback ports. Leaving the context kills them."""

    def __init__(self, directory, replica_count=1):
        self.directory, self.processes = Path(directory), []
        self.addresses = [f"127.0.0.1:{port}" for port in find_free_ports(replica_count)]
        self.config_path = self.directory / "config" / "cluster.toml"
        run_command(
            "init", "--coordinators", ",".join(self.addresses), "--output", self.config_path.parent
        )

    def bootstrap_replicas(self):
        coordinators = [self.start_coordinator(index + 1) for index in range(len(self.addresses))]
        wait_until(lambda: self.run_client("bootstrap")["exit_code"] == 0, 30, "bootstrap")
        wait_until(lambda: self.run_client("jobs")["exit_code"] == 0, 30, "a leader")
        return coordinators

    def start_process(self, *arguments):
        with open(self.directory / f"{arguments[0]}-{len(self.processes)}.log", "w") as log:
            command = [get_binary(), *map(str, arguments), "--cluster", self.config_path]
            self.processes.append(subprocess.Popen(command, stdout=log, stderr=log))
        return self.processes[-1]

    def start_coordinator(self, replica_id, *options, directory_name=None):
        data_directory = self.directory / (directory_name or f"replica-{replica_id}")
        return self.start_process(
            "coordinator", "--id", replica_id, "--data-dir", data_directory, *options
        )

    def start_worker(self, *options):
        return self.start_process(
            "worker", "--cache-dir", self.directory / f"cache-{len(self.processes)}", *options
        )

    def run_client(self, *arguments, timeout=120):
        return run_command(*arguments, "--cluster", self.config_path, timeout=timeout)

    def __exit__(self, *_):
        for process in self.processes:
            kill_process(process)


def kill_process(process):
    process.kill()
    process.wait()
