"""A second start does not end the repair of the first one on a worker with one thread.

With --control, the job gets no second start.
"""

from support.cluster import Cluster
from support.commands import require_success
from support.level_jobs import MarketSplit, wait_for_status
from support.models import write_lp

# Without the second start, the repair takes under 100,000 nodes.
MAX_NODE_COUNT = 1_000_000
# Only the relaxation shows that `depot` has to be 1, so the first attempt of a repair fails with 0.
DEPOT_ROWS = [
    "north: a + b >= 1",
    "south: b + c >= 1",
    "west: a + c >= 1",
    "capacity: a + b + c - 10 depot <= 1.2",
]


def test_later_start_ends_repair_of_earlier_start(directory, is_control):
    hard, soft = MarketSplit("hard", 7, seed=1), MarketSplit("soft", 7, seed=2)
    path, point = directory / "model.lp", hard.point | soft.point
    rows = (
        hard.format_rows(lambda *_: "")
        + soft.format_rows(lambda _, side: f"+ {side} unserved")
        + DEPOT_ROWS
    )
    write_lp(path, ["unserved"], rows, [*point, "depot", "unserved"])
    with Cluster(directory / "cluster", replica_count=1) as cluster:

        def write_start(name, values):
            return cluster.write_file(name, "".join(f"{x} {values[x]}\n" for x in values))

        cluster.bootstrap_cluster()
        job_id = cluster.submit_job(path, "--start", write_start("good.sol", point | {"depot": 0}))
        if not is_control:
            poor_path = write_start("poor.sol", hard.point | {"unserved": 1})
            require_success(cluster.run_command("update", job_id, "--start", poor_path))
        cluster.start_worker()

        def is_decided(job):
            return job["objective"] == 0 or job["node_count"] > MAX_NODE_COUNT

        job = wait_for_status(cluster, job_id, is_decided, "the node limit", timeout_seconds=300)
        assert job["objective"] == 0, [job[key] for key in ("objective", "node_count", "start")]
