"""What a stopped `up` leaves behind, and its exit code."""

import os
import signal
import subprocess
import time

from support.base import get_binary, wait_until
from support.up import UpCluster

OPTIONS = ["--replicas", "1", "--workers", "1", "--threads", "1"]


def test_stopped_up_keeps_processes_file(directory):
    with UpCluster(directory, *OPTIONS):
        pass
    assert not (directory / "processes.json").exists()


def test_group_signal_fails_starting_up(directory):
    with UpCluster(directory, *OPTIONS):
        pass
    command = [get_binary(), "up", "--data-dir", directory, *OPTIONS]
    for _ in range(20):
        (log_path := directory / "worker-1.log").unlink(missing_ok=True)
        with subprocess.Popen(command, stderr=subprocess.PIPE, start_new_session=True) as process:
            try:
                wait_until(log_path.exists, 60, "the start of the worker", 0.001)
                # A paused `up` learns of the signal and of the exits of its nodes at once.
                process.send_signal(signal.SIGSTOP)
                os.killpg(process.pid, signal.SIGTERM)
                time.sleep(0.05)
            finally:
                process.terminate()
                process.send_signal(signal.SIGCONT)
            message = process.communicate(timeout=60)[1]
        assert process.returncode == 0, message
