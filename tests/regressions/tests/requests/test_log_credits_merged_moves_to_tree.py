"""The log names the method of a solution, also if several workers have merged their moves."""

from collections import Counter

from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.cpu_time import wait_within_cpu_limit

METHODS = ("neighbourhood search", "tree search")
LINE_COUNT = 10


def test_log_credits_merged_moves_to_tree(directory, is_control):
    model = directory / "week.mps"
    options = ["--variables", 40000, "--seed", 1, "--output", model]
    require_success(run_shunter("generate", "rail", *options))
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        for _ in range(1 if is_control else 2):
            cluster.start_new_worker("--isolated", "--listen", "127.0.0.1:0")
        job_id = cluster.submit_job(model)

        def count_methods():
            lines = require_success(cluster.run_command("log", job_id))["lines"]
            return Counter(name for name in METHODS for line in lines if name in str(line))

        wait_within_cpu_limit(
            lambda: count_methods().total() >= LINE_COUNT, cluster.list_workers(), 200
        )
        # The tree of this model has no part in its early schedules.
        counts = count_methods()
        assert counts["neighbourhood search"] > counts["tree search"]
