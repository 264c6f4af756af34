"""A worker that gets SIGTERM while it restarts itself keeps running.

Needs strace, which delays `execve` to widen the race. --control sends the signal after the restart.
"""

from support.base import require_programs, wait_until
from support.cluster import Cluster
from support.rail_jobs import generate_rail_model, wait_for_workers
from support.tracing import delay_exec


def test_restart_loses_sigterm(directory, is_control):
    require_programs("strace")
    with Cluster(directory, 1) as cluster:
        cluster.bootstrap_cluster()
        worker = cluster.start_worker("worker", "--memory-limit", "60MiB")
        wait_for_workers(cluster, 1)
        trace_path = directory / "trace.txt"

        def is_signal_due():
            if is_control:
                return cluster.get_log_path("worker").read_text().count("worker started") > 1
            return "execve(" in trace_path.read_text()

        with delay_exec(worker, trace_path):
            cluster.submit_job(generate_rail_model(cluster, 20_000))
            wait_until(is_signal_due, 600, "a restart at the memory limit")
            worker.terminate()
            assert wait_until(lambda: worker.poll() is not None, 60), "the worker still runs"
