"""After SIGSTOP and SIGCONT, a local solve told the user to start a worker, which could not join it."""

import signal
import subprocess
import time

from support.base import get_binary, wait_until
from support.cpu_time import read_cpu_seconds
from support.models import create_market_split

#: Above the time after which the coordinator drops a silent worker.
PAUSE_SECONDS = 12


def test_paused_solve_asks_for_worker(directory):
    (directory / "model.lp").write_text(create_market_split(8, 70, 1)[0])
    command = [get_binary(), "solve", "model.lp", "--threads", "1", "--data-dir", "state"]
    with subprocess.Popen(command, cwd=directory, stderr=subprocess.PIPE, text=True) as process:
        try:
            wait_until(lambda: read_cpu_seconds(process) > 1, 120, "the search")
            process.send_signal(signal.SIGSTOP)
            time.sleep(PAUSE_SECONDS)
            process.send_signal(signal.SIGCONT)
            end_seconds = read_cpu_seconds(process) + 1
            assert wait_until(lambda: read_cpu_seconds(process) > end_seconds, 120)
            process.terminate()
            message = process.communicate(timeout=120)[1]
        finally:
            process.kill()
    assert "shunter worker" not in message
