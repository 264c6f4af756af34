"""docs/operations/operations.md: a worker whose search thread does not stop restarts itself.

The test holds one search thread with ptrace, in place of a loop that polls no stop.
"""

import ctypes
import os

import pytest

from support.base import wait_until
from support.cluster import Cluster
from support.commands import require_success
from support.rail_jobs import generate_rail_model, read_thread_names, wait_for_workers

PTRACE_CONT, PTRACE_SEIZE, PTRACE_INTERRUPT = 7, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000


def call_ptrace(request, thread_id):
    return ctypes.CDLL(None).ptrace(request, thread_id, None, None) == 0


def test_unstoppable_thread_keeps_worker_core(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        worker = cluster.start_worker()
        job_id = cluster.submit_job(generate_rail_model(cluster, 20000))
        wait_until(lambda: cluster.run_command("status", job_id)["objective"], 120, "a solution")
        thread_id = min(
            key for key, name in read_thread_names(worker).items() if name == "search-0"
        )
        if not call_ptrace(PTRACE_SEIZE, thread_id):
            pytest.skip("needs the permission to trace a process")

        def has_thread_ended():
            return os.waitpid(thread_id, WAIT_FOR_THREADS | os.WNOHANG)[0] == thread_id

        is_ended = False
        try:
            call_ptrace(PTRACE_INTERRUPT, thread_id)
            os.waitpid(thread_id, WAIT_FOR_THREADS)
            # A thread that holds the lock of the search blocks the whole worker, which then loses the leader.
            while wait_until(lambda: not cluster.run_command("status")["worker_count"], 6):
                call_ptrace(PTRACE_CONT, thread_id)
                wait_for_workers(cluster, 1)
                call_ptrace(PTRACE_INTERRUPT, thread_id)
                os.waitpid(thread_id, WAIT_FOR_THREADS)
            require_success(cluster.run_command("cancel", job_id))
            is_ended = wait_until(has_thread_ended, 120)
            assert is_ended
        finally:
            if not is_ended:
                worker.kill()
                os.waitpid(thread_id, WAIT_FOR_THREADS)
        cluster.solve_named_job("next", 3)
        assert worker.poll() is None
