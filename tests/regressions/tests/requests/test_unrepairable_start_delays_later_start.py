"""A start that needs only its completion does not wait for the repair of an earlier start."""

from support.cluster import Cluster
from support.commands import require_success
from support.level_jobs import MarketSplit, wait_for_status, write_plan
from support.models import write_lp

# Without the earlier start, the repair takes under 100,000 nodes. With it, it takes 6 million.
MAX_NODE_COUNT = 1_000_000


def test_unrepairable_start_delays_later_start(directory, is_control):
    hard, soft = MarketSplit("hard", 7, seed=1), MarketSplit("soft", 7, seed=2)
    path, point = directory / "model.lp", hard.point | soft.point
    rows = hard.format_rows(lambda *_: "") + soft.format_rows()
    write_lp(path, [soft.total_slack], rows, list(point))
    with Cluster(directory / "cluster", replica_count=1) as cluster:

        def add_partial_start(values):
            text = "".join(f"{name} {value}\n" for name, value in values.items())
            start_path = cluster.write_file("partial.sol", text)
            return require_success(cluster.run_command("update", job_id, "--start", start_path))

        cluster.bootstrap_cluster()
        cluster.start_worker()
        first_path = write_plan(directory / "first.sol", hard.point | soft.origin)
        job_id = cluster.submit_job(path, "--start", first_path)
        wait_for_status(cluster, job_id, lambda job: job["node_count"] > 0, "a node")
        if not is_control:
            add_partial_start({name: 1 - value for name, value in point.items()})
        node_limit = add_partial_start(point)["node_count"] + MAX_NODE_COUNT

        def is_decided(job):
            return job["objective"] == 0 or job["node_count"] > node_limit

        job = wait_for_status(cluster, job_id, is_decided, "the node limit", timeout_seconds=300)
        assert job["objective"] == 0, job["start"]
        assert job["start"]["outcome"] in ("pending", "repaired"), job["start"]
