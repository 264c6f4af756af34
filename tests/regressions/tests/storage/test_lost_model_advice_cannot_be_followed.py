"""O7: a job whose model blob is lost advises to start a new job from its solution, and `--start-job`
fails with "blob-... does not exist".

With --control, the presolved model is lost instead.
"""

from support.base import describe_result, require, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def test_lost_model_advice_cannot_be_followed(directory, is_control):
    path = directory / "model.mps"
    require_success(run_shunter("generate", "rail", "--variables", 5000, "--output", path))
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        job = require_success(cluster.run_command("submit", path))
        wait_until(lambda: cluster.try_command("status", "1").get("objective"), 60, "a solution")
        cluster.stop_node("worker")
        cluster.stop_node(1)
        blob_path = cluster.get_data_directory(1) / f"blob-{job['model']['hash']}"
        if is_control:
            other_paths = set(blob_path.parent.glob("blob-*")) - {blob_path}
            blob_path = max(other_paths, key=lambda other: other.stat().st_size)
        blob_path.write_bytes(blob_path.read_bytes()[:-1])
        cluster.force_recovery(1)
        cluster.start_coordinator(1)
        cluster.wait_until_healthy()
        job = cluster.try_command("wait", "1")
        require("intact copy" in str(job.get("detail")), f"job 1 did not fail: {job}")
        if "submit the same model again" in job["detail"]:
            cluster.submit_job(path)
        result = cluster.try_command("submit", path, "--start-job", "1")
        assert result["exit_code"] == 0, describe_result(job["detail"], result)
