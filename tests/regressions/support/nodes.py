"""The processes and client commands that share one cluster.toml."""

import contextlib
import signal
import subprocess

from support.base import get_binary
from support.commands import run_shunter, try_shunter


class NodeGroup(contextlib.AbstractContextManager):
    """Leaving the context sends `EXIT_SIGNAL` to each of `processes`, the newest first."""

    EXIT_SIGNAL = signal.SIGKILL

    def __init__(self, directory, config_path, binary=None, command_timeout_seconds=60):
        self.directory, self.config_path = directory, config_path
        self.binary = binary or get_binary()
        self.command_timeout_seconds = command_timeout_seconds
        self.processes = {}

    def __exit__(self, *_):
        with contextlib.ExitStack() as stack:
            for name in self.processes:
                stack.callback(self.stop_node, name, self.EXIT_SIGNAL)

    def get_log_path(self, name):
        return self.directory / f"node-{name}.log"

    def start_process(self, name, command, log_path=None, **options):
        with open(log_path or self.get_log_path(name), "a") as log:
            process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, **options)
        self.processes[name] = process
        return process

    def start_node(self, name, *arguments, config_path=None, prefix=()):
        command = [*prefix, self.binary, *arguments, "--cluster", config_path or self.config_path]
        return self.start_process(name, command)

    def send_signal(self, name, signal_number):
        self.processes[name].send_signal(signal_number)

    def stop_node(self, name, signal_number=signal.SIGTERM, timeout_seconds=30):
        """Returns the exit code. At the timeout, kills the process and raises."""
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.send_signal(signal.SIGCONT)
        try:
            return process.wait(timeout_seconds)
        finally:
            process.kill()

    def kill_node(self, name):
        self.stop_node(name, signal.SIGKILL)

    def run_command(self, *arguments, **options):
        """Calls `run_shunter` with `--cluster`."""
        return self._call_client(run_shunter, arguments, **options)

    def try_command(self, *arguments, **options):
        """Calls `try_shunter` with `--cluster`."""
        return self._call_client(try_shunter, arguments, **options)

    def _call_client(self, run, arguments, config_path=None, timeout_seconds=None):
        arguments = [*arguments, "--cluster", config_path or self.config_path]
        timeout_seconds = timeout_seconds or self.command_timeout_seconds
        return run(*arguments, binary=self.binary, timeout_seconds=timeout_seconds)
