"""A job with `--start-job` and `--change-penalty` has lost its model blob. Its `detail` advises to
submit the same model again, but the repeated command does not store the blob.

With --control, the job has no change penalty.
"""

from support.base import describe_result
from support.cluster import Cluster
from support.commands import require_success


def test_repeated_replan_leaves_model_lost(directory, is_control):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        cluster.solve_named_job("last week", 101)
        model_path = directory / "model.lp"
        model_path.write_text("Minimize\n x\nSubject To\n c: x >= 102\nGeneral\n x\nEnd\n")
        command = ["submit", model_path, "--start-job", 1, "--request-id", "week-12"]
        command += [] if is_control else ["--change-penalty", 5]
        job = require_success(cluster.run_command(*command))
        require_success(cluster.run_command("wait", 2))
        cluster.stop_node(1)
        (cluster.get_data_directory(1) / f"blob-{job['model']['hash']}").unlink()
        cluster.force_recovery(1)
        cluster.start_coordinator(1)
        cluster.wait_until_healthy()
        require_success(cluster.run_command(*command))
        result = cluster.try_command("solution", 2, "--solution", directory / "plan.sol")
        assert "error" not in result, describe_result("the solution of job 2", result)
