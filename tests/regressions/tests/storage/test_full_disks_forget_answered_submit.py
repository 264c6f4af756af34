"""docs/user/http-api.md, Failovers: all attempts with one `Shunter-Request-Id` get the same outcome.

On full disks, a repeated submit is answered with job 1. The operator deletes that job, and a later
attempt of the same request creates a new job. With --control, the log stays below 16 KiB.
"""

import json

from support.base import (
    describe_result,
    fill_disk,
    mount_tmpfs,
    require,
    rerun_in_mount_namespace,
    wait_until,
)
from support.cluster import Cluster
from support.commands import require_success
from support.http_api import encode_form


def test_full_disks_forget_answered_submit(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    model_path = directory / "model.lp"
    model_path.write_text("Minimize\n x\nSubject To\n c: x >= 3\nEnd\n")
    with Cluster(directory) as cluster:
        paths = {index: cluster.get_data_directory(index) for index in cluster.replica_ids}
        for path in paths.values():
            mount_tmpfs(request, path, 20)
        cluster.bootstrap_cluster()
        job_id = cluster.submit_job(model_path, "--request-id", "week-12")
        require_success(cluster.run_command("cancel", job_id))
        for path in paths.values():
            wait_until((path / "space-reserve").exists, 20, "a reserve")
        for replica_id, path in paths.items():
            cluster.stop_node(replica_id)
            fill_disk(path)
        for replica_id in paths:
            cluster.start_coordinator(replica_id)
        cluster.wait_until_healthy()
        for path in paths.values():
            wait_until((path / "snapshot-copy").exists, 20, "the snapshot after the start")
        if not is_control:
            # Each refusal adds an entry, until the log has 16 KiB.
            errors = (cluster.try_command("delete", 99)["error"] for _ in range(400))
            require("no_quorum" in errors, "the log has not reached its limit")

        def send_attempt():
            fields = {"options": b'{"request_id": "week-12"}', "model": model_path.read_bytes()}
            body, headers = encode_form(fields)
            headers["Shunter-Request-Id"] = "second-submit"
            status, reply = cluster.api.send_request(1, "POST", "/v1/jobs", body, headers)
            return json.loads(reply)["job_id"] if status in (200, 201) else None

        require(wait_until(send_attempt, 20) == job_id, "the first attempt did not get the job")
        require_success(cluster.run_command("delete", job_id))
        for path in paths.values():
            (path / "filler").unlink()
        wait_until(lambda: "job_id" in cluster.try_command("submit", model_path), 30, "free space")
        jobs = cluster.list_jobs()
        later_job_id = wait_until(send_attempt, 20, "a reply to the second attempt")
        assert (later_job_id, cluster.list_jobs()) == (job_id, jobs), describe_result(
            f"job {job_id} for both attempts, and no new job", f"job {later_job_id} was created"
        )
