"""A cluster that `shunter up` starts."""

import json
import os
import subprocess
import time

from support.base import (
    get_binary,
)


def run_json(arguments, timeout):
    """Run the binary of SHUNTER_BINARY with --json, and return the printed object."""
    command = [get_binary(), *map(str, arguments), "--json", "--quiet"]
    return json.loads(
        subprocess.run(command, capture_output=True, text=True, timeout=timeout).stdout
    )


class Cluster:
    """A context manager for `shunter up`."""

    def __init__(self, directory, *options):
        self.directory, self.options, self.processes = directory, options, []

    def __enter__(self):
        self.start_process([get_binary(), "up", "--data-dir", self.directory, *self.options])
        deadline = time.time() + 60
        while not (self.directory / "processes.json").exists():
            if time.time() > deadline:
                self.__exit__()
                raise TimeoutError("the cluster did not start within 60 s")
            time.sleep(0.1)
        self.nodes = json.loads((self.directory / "processes.json").read_text())
        return self

    def __exit__(self, *_):
        for process in reversed(self.processes):
            process.terminate()
            process.wait(60)

    def start_process(self, arguments, log_file=os.devnull):
        with open(log_file, "a") as log:
            self.processes.append(
                subprocess.Popen(list(map(str, arguments)), stdout=log, stderr=log)
            )

    def run_command(self, *arguments):
        return run_json([*arguments, "--cluster", self.directory / "cluster.toml"], 60)

    def wait_until(self, job_id, condition, timeout):
        """Return the first status of the job that satisfies `condition`, or the last one after `timeout` seconds."""
        deadline = time.time() + timeout
        while (
            not condition(status := self.run_command("status", job_id)) and time.time() < deadline
        ):
            time.sleep(0.3)
        return status
