"""O23: the records of jobs count toward a coordinator's memory, so a submit is refused before they fill it."""

import pytest
import shunter

from support.commands import require_success
from support.limited_cluster import LimitedCluster

# Such a submit is small enough to pass any limit on one request.
PATTERNS = ["*" * 4190 + "=5"] * 40


def test_stored_patterns_abort_all_coordinators(directory):
    with LimitedCluster(directory, 512) as cluster:
        cluster.bootstrap_cluster()
        model = cluster.write_file("model.lp", "Minimize\n x\nSubject To\n power: x >= 5\nEnd\n")
        client, job_ids = shunter.Client(cluster.config_path), []
        with pytest.raises(shunter.ShunterError, match="shunter delete") as refusal:
            while len(job_ids) < 2000:
                job_ids.append(client.submit_job(model, relax_rows=PATTERNS).job_id)
        assert refusal.value.code == "too_large" and len(job_ids) > 100
        cluster.stop_node(1)
        cluster.start_coordinator(1)
        cluster.wait_until_healthy(timeout_seconds=120)
        assert [job.job_id for job in client.list_jobs()] == job_ids
        large_page = f"jobs?page_size={len(job_ids)}"
        for path, expected in [(large_page, 413), ("jobs?page=1", 200), ("dashboard", 200)]:
            assert cluster.api.send_request(1, "GET", f"/v1/{path}")[0] == expected
        for job_id in job_ids[:3]:
            require_success(cluster.run_command("cancel", job_id))
            require_success(cluster.run_command("delete", job_id))
        client.submit_job(model, relax_rows=PATTERNS)
