"""Follows a job on one worker, and limits its progress and its stop by the processor time of that worker."""

import contextlib
from pathlib import Path

from support.cluster import Cluster
from support.cpu_time import read_cpu_seconds, wait_within_cpu_limit

ACTIVE_STATUSES = ("queued", "running")
#: The processor time that a worker may use between `cancel` and the end of its search threads.
STOP_CPU_SECONDS = 5


def format_sum(terms):
    return "\n ".join(f"{value:+} {name}" for value, name in terms)


def write_model(path, objective, rows, bounds=(), binaries=(), generals=()):
    """Writes a minimization. A sum is a list of (coefficient, name), and a row (sum, relation, side)."""
    lines = ["Minimize", f" cost: {format_sum(objective)}", "Subject To"]
    lines += [
        f" r{index}: {format_sum(terms)} {relation} {side}"
        for index, (terms, relation, side) in enumerate(rows)
    ]
    lines += ["Bounds", *bounds, "Generals", *generals, "Binaries", *binaries, "End\n"]
    path.write_text("\n".join(lines))
    return path


def count_search_threads(process):
    count = 0
    for path in Path(f"/proc/{process.pid}/task").glob("*/comm"):
        with contextlib.suppress(OSError):
            count += path.read_text().startswith("search")
    return count


class WorkerJob:
    def __init__(self, cluster, worker, model_path, *arguments):
        self.cluster, self.worker = cluster, worker
        self.job_id = cluster.submit_job(model_path, *arguments)

    def get_status(self):
        return self.cluster.api.get_status(self.job_id)

    def wait_for_status(self, is_expected, cpu_seconds):
        """Returns the first status that `is_expected`, the final one, or that after `cpu_seconds`."""

        def is_decided():
            status = self.get_status()
            return status["status"] not in ACTIVE_STATUSES or is_expected(status)

        wait_within_cpu_limit(is_decided, [self.worker], cpu_seconds)
        return self.get_status()

    def assert_progress(self, cpu_seconds, max_stall_cpu_seconds):
        """Until the job ends or has used `cpu_seconds`, it has to report new nodes, bounds or solutions."""

        def get_progress(status):
            return [status[key] for key in ("status", "node_count", "bound", "objective")]

        end_seconds, status = read_cpu_seconds(self.worker) + cpu_seconds, self.get_status()
        while status["status"] in ACTIVE_STATUSES and read_cpu_seconds(self.worker) < end_seconds:
            previous = get_progress(status)
            status = self.wait_for_status(
                lambda status, previous=previous: get_progress(status) != previous,
                max_stall_cpu_seconds,
            )
            assert get_progress(status) != previous, (
                f"no progress in {max_stall_cpu_seconds} s of processor time"
            )
        assert status["status"] != "failed", status["detail"]

    def assert_stop(self):
        """Cancels the job. Its threads have to end, without a panic in the worker's log."""
        if self.get_status()["status"] in ACTIVE_STATUSES:
            self.cluster.run_command("cancel", self.job_id)
        assert wait_within_cpu_limit(
            lambda: count_search_threads(self.worker) == 0, [self.worker], STOP_CPU_SECONDS
        ), f"search threads still run {STOP_CPU_SECONDS} s of processor time after the job"
        assert "panicked" not in self.cluster.get_log_path("worker").read_text()


@contextlib.contextmanager
def start_job(directory, model_path, *arguments, thread_count=2, memory_limit="4GiB"):
    with Cluster(directory / "cluster", replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        worker = cluster.start_worker(
            "worker", "--memory-limit", memory_limit, thread_count=thread_count
        )
        yield WorkerJob(cluster, worker, model_path, *arguments)
