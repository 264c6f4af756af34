"""O11: if presolve exceeds the --memory-limit of all 24 workers, the job does not fail. It uses up
its time limit, and no status names the cause.

With --control, there are 2 workers.
"""

from support.base import describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def test_many_workers_hide_memory_shortage(directory, is_control):
    path = directory / "model.mps"
    options = ["--variables", 250000, "--seed", 1, "--output", path]
    require_success(run_shunter("generate", "rail", *options))
    names = [f"worker-{index}" for index in range(2 if is_control else 24)]
    options = ["--threads", 1, "--cache-dir", directory / "cache", "--memory-limit", "100MiB"]
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        for name in names:
            cluster.start_node(name, "worker", *options)
            wait_until(lambda: "joined" in cluster.get_log_path(name).read_text(), 30, name)
        job_id = cluster.submit_job(path, "--time-limit", 45)
        job = cluster.try_command("wait", job_id, timeout_seconds=120)
        actual = {key: job.get(key) for key in ("status", "detail", "waiting_reason")}
        assert "--memory-limit" in str(actual), describe_result("the memory shortage", actual)
