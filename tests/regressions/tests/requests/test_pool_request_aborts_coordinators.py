"""O23: a pool that does not fit into the coordinator's memory is refused, and a smaller one is returned."""

from support.base import wait_until
from support.limited_cluster import LimitedCluster
from support.models import create_market_split

# Each solution has these variables, and so 10 MB.
NAMES = [f"duty_{index}_".ljust(2000, "x") for index in range(5000)]


def test_pool_request_aborts_coordinators(directory):
    bounds = "".join(f" {name} = 1\n" for name in NAMES)
    text = create_market_split(8, 70, seed=1)[0].replace("Binaries", f"Bounds\n{bounds}Binaries")
    text = text.replace("Subject To", "".join(f" + {name}\n" for name in NAMES) + "Subject To")
    with LimitedCluster(directory, 512) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        model = cluster.write_file("model.lp", text)

        def read_pool(job_id):
            result = cluster.try_command("pool", job_id)
            assert not cluster.list_exited_replicas()
            return result.get("error") or len(result["solutions"])

        # The search of a market split passes many solutions.
        for pool_size, expected in [(2, 2), (100, "too_large")]:
            job_id = cluster.submit_job(model, "--pool-size", pool_size)
            wait_until(lambda: read_pool(job_id) == expected, 120, f"the pool result {expected}", 1)
            cluster.run_command("cancel", job_id)
