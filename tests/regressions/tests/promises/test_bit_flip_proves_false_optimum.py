"""P3: one flipped bit in a worker's copy of the bound ends a job as `optimal`.

The test flips that bit in every copy that a worker holds, in its own child processes. With
--control, it writes each value back unchanged.
"""

import os
import signal
import struct
import time

import pytest

from support.base import wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.memory import replace_in_memory

ROUND_COUNT = 4


def set_exponent_bit(value):
    (bits,) = struct.unpack("<Q", struct.pack("<d", value))
    index = next(index for index in range(52, 62) if not bits >> index & 1)
    return struct.unpack("<d", struct.pack("<Q", bits | 1 << index))[0]


@pytest.mark.parametrize("worker_count", [1, 2])
def test_bit_flip_proves_false_optimum(directory, is_control, worker_count):
    path = directory / "rail.mps"
    require_success(run_shunter("generate", "rail", "--variables", 20000, "--output", path))
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()

        def start_worker(index):
            return cluster.start_worker(f"worker{index}", thread_count=2 // worker_count)

        workers = [start_worker(index) for index in range(worker_count)]
        job_id, corrupt_bounds = cluster.submit_job(path), []

        def flip_bits():
            job = cluster.try_command("status", job_id)
            assert job["status"] == "running", job
            # A worker that detects the corruption may exit.
            for index, worker in enumerate(workers):
                if worker.poll() is not None:
                    assert "memory is corrupt" in cluster.get_log_path(f"worker{index}").read_text()
                    workers[index] = start_worker(index)
            if job["gap"] is None or job["gap"] > 0.4:
                return False
            # Each flip at least doubles the bound, which takes it above the objective.
            assert all(job["bound"] < bound for bound in corrupt_bounds), job
            worker = workers[len(corrupt_bounds) % worker_count]
            corrupt_bound = set_exponent_bit(job["bound"])
            replacement = job["bound"] if is_control else corrupt_bound
            os.kill(worker.pid, signal.SIGSTOP)
            event = os.waitid(os.P_PID, worker.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            if event.si_code != os.CLD_STOPPED:
                return False
            copy_count = replace_in_memory(worker.pid, job["bound"], replacement)
            worker.send_signal(signal.SIGCONT)
            corrupt_bounds.extend([corrupt_bound] * (copy_count > 0))
            time.sleep(1)
            return len(corrupt_bounds) > ROUND_COUNT

        wait_until(flip_bits, 300, f"{ROUND_COUNT} rounds of flipped bits")
