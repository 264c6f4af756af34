"""Widens races with strace."""

import contextlib
import os
import subprocess
from pathlib import Path

from support.base import wait_until


@contextlib.contextmanager
def delay_exec(process, trace_path="/dev/null"):
    """Delays each `execve` of `process` by 1 s, after writing its start to `trace_path`."""
    if "SHUNTER_TEST_NO_DELAY" in os.environ:
        yield
        return
    command = ["strace", "-f", "-qq", "-o", trace_path, "-e", "trace=execve"]
    tracer = subprocess.Popen([*command, "-e", "inject=execve:delay_enter=1s", f"-p{process.pid}"])

    def is_traced():
        paths = Path(f"/proc/{process.pid}/task").glob("*/status")
        return all(f"TracerPid:\t{tracer.pid}\n" in path.read_text() for path in paths)

    try:
        wait_until(is_traced, 10, "strace")
        yield
    finally:
        tracer.kill()
        tracer.wait()
