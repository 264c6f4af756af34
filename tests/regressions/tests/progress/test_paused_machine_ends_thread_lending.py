"""docs/internals/groups.md: small workers search in one process again after pauses of their machine."""

import signal
import time

from support.base import wait_until
from support.cluster import Cluster
from support.rail_jobs import list_searching_workers, start_lending_job, wait_for_workers

WORKER_COUNT, PAUSE_COUNT = 4, 3


def test_paused_machine_ends_thread_lending(directory, is_control):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        workers = cluster.start_workers(WORKER_COUNT)
        borrower = start_lending_job(cluster, workers)
        lenders = [worker for worker in workers if worker is not borrower]
        for _ in range(PAUSE_COUNT):
            # The lenders stop after reading the last heartbeat, and continue before the next one.
            borrower.send_signal(signal.SIGSTOP)
            time.sleep(0.2)
            for lender in lenders:
                lender.send_signal(signal.SIGSTOP)
            time.sleep(1 if is_control else 4.5)
            for lender in lenders:
                lender.send_signal(signal.SIGCONT)
            time.sleep(0.2)
            borrower.send_signal(signal.SIGCONT)
            wait_for_workers(cluster, WORKER_COUNT)
            time.sleep(1)
        assert wait_until(lambda: len(list_searching_workers(workers)) == 1, 60)
