"""A38: `duals` does not wait for the end of another request."""

from support.base import require, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def test_duals_wait_outside_time_limit(directory):
    model = directory / "rail.mps"
    require_success(run_shunter("generate", "rail", "--variables", 200_000, "--output", model))
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.submit_job(model)
        cluster.submit_job(
            cluster.write_file("small.lp", "Minimize\n x\nSubject To\n x >= 1\nEnd\n")
        )
        long_request = cluster.start_node("duals", "duals", 1, "--relaxation", "--time-limit", 240)

        def is_refused():
            result = cluster.run_command("duals", 1, "--relaxation", "--time-limit", 0.1)
            require(long_request.poll() is None, "the long request has ended")
            return result.get("error") == "conflict"

        wait_until(is_refused, 60, "a refusal behind the long request")
        assert cluster.run_command("duals", 2, "--relaxation")["is_optimal"]
        assert long_request.poll() is None
