"""A cluster that `shunter up` starts."""

import json
import os
import signal
import time

from support.base import wait_until
from support.nodes import NodeGroup


class UpCluster(NodeGroup):
    """`directory` is the `--data-dir` of the process `up`, and `nodes` is its processes.json."""

    # `up` stops its nodes only if it can handle the signal.
    EXIT_SIGNAL = signal.SIGTERM

    def __init__(self, directory, *options, startup_timeout_seconds=60):
        super().__init__(directory, directory / "cluster.toml")
        self.options, self.startup_timeout_seconds = options, startup_timeout_seconds

    def __enter__(self):
        command = [self.binary, "up", "--data-dir", self.directory, *self.options]
        self.start_process("up", command, os.devnull)
        path = self.directory / "processes.json"
        try:
            wait_until(path.exists, self.startup_timeout_seconds, path.name)
            self.nodes = json.loads(path.read_text())
        except BaseException:
            self.__exit__()
            raise
        return self

    def stop_node(self, name, signal_number=signal.SIGTERM, timeout_seconds=60):
        return super().stop_node(name, signal_number, timeout_seconds)

    def poll_status(self, job_id, is_expected, timeout_seconds):
        """Returns the first status that satisfies `is_expected`, or the last one at the timeout."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            status = self.run_command("status", job_id)
            if is_expected(status) or time.monotonic() >= deadline:
                return status
            time.sleep(0.3)
