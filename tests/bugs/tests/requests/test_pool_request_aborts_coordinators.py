"""O23: a pool that does not fit into the coordinator's memory is refused, and a smaller one is returned."""

from support.base import require
from support.commands import require_success
from support.limited_cluster import LimitedCluster

NAMES = [f"duty_{index}_".ljust(2000, "x") for index in range(4000)]


def test_pool_request_aborts_coordinators(directory):
    with LimitedCluster(directory, 512) as cluster:
        cluster.bootstrap_cluster()
        cluster.submit_plan(NAMES, 1)
        job_id = cluster.submit_job(directory / "model.lp", "--pool-size", 100)
        outcomes = []
        # Each start is an improvement, and has 8 MB.
        for index in range(30):
            values = "".join(f"{name} 1\n" for name in NAMES[index:])
            start = cluster.write_file("start.sol", f"=obj= 0\n{values}")
            job = require_success(cluster.run_command("update", job_id, "--start", start))
            require(job["objective"] == len(NAMES) - index, job)
            if index in (1, 29):
                result = cluster.try_command("pool", job_id)
                outcomes.append(result.get("error") or len(result["solutions"]))
        assert (outcomes, cluster.list_exited_replicas()) == ([2, "too_large"], [])
