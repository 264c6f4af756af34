"""Limits in processor time, which do not depend on the load of the machine."""

import json
import os
import signal
import subprocess
from pathlib import Path

from support.base import get_binary, wait_until

#: Ends the wait for a process that neither finishes nor computes.
IDLE_TIMEOUT_SECONDS = 1800


def read_cpu_seconds(process):
    """Also works for a child that has exited, until it is waited for."""
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def wait_within_cpu_limit(predicate, processes, cpu_seconds):
    """Returns the first true result, or the last one once `processes` have used `cpu_seconds` more."""
    limit = sum(map(read_cpu_seconds, processes)) + cpu_seconds

    def is_decided():
        return predicate() or sum(map(read_cpu_seconds, processes)) >= limit

    wait_until(is_decided, IDLE_TIMEOUT_SECONDS, f"{cpu_seconds} s of processor time", 0.2)
    return predicate()


def solve_within_cpu_limit(directory, cpu_seconds, *arguments):
    """Returns the status, which is `cancelled` at the limit, and the processor time of the solve."""
    command = [get_binary(), "solve", *map(str, arguments), "--json", "--quiet"]
    environment = {**os.environ, "TMPDIR": str(directory)}
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as process:

        def has_exited():
            return os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)

        try:
            wait_within_cpu_limit(has_exited, [process], cpu_seconds)
            used_seconds = read_cpu_seconds(process)
            process.send_signal(signal.SIGINT)
            return json.loads(process.communicate(timeout=300)[0]), used_seconds
        finally:
            process.kill()
