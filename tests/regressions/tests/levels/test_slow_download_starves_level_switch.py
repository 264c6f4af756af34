"""A query that holds the leader's memory does not keep another job from its next level.

The coordinator counts 256 MiB. With --control, the audit export is not downloaded during the job.
"""

import contextlib
import http.client

from support.base import ACTIVE_STATUSES, require, require_programs, wait_until
from support.commands import require_success
from support.limited_cluster import LimitedCluster
from support.models import format_terms

NAMES = [f"x{index}" for index in range(1000)]
LEVELS = "Minimize multi-objectives\n first: Priority=1\n  x0\n second: Priority=0\n  x1\n"
#: At four reads a second, the download takes about 100 s.
READ_BYTES = 64 << 10


def write_model(cluster, objective, row_count):
    rows = "".join(
        f" {format_terms((1 + row * column % 97 for column in range(1000)), NAMES)} <= 9000\n"
        for row in range(row_count)
    )
    text = f"{objective}Subject To\n{rows}Binaries\n{' '.join(NAMES)}\nEnd\n"
    return cluster.write_file("model.lp", text)


def test_slow_download_starves_level_switch(directory, is_control):
    require_programs("prlimit")
    with LimitedCluster(directory, 512) as cluster:
        cluster.bootstrap_cluster()
        audited_id = cluster.submit_job(write_model(cluster, "Minimize\n x0\n", 1800), "--audit")
        require_success(cluster.run_command("cancel", audited_id))
        job_id = cluster.submit_job(write_model(cluster, LEVELS, 900))
        with contextlib.closing(cluster.api.open_connection(1)) as connection:
            headers = {"Authorization": f"Bearer {cluster.api.get_token()}"}
            connection.request("GET", f"/v1/jobs/{audited_id}/audit", headers=headers)
            response = connection.getresponse()
            require(response.status == 200, f"the export has the status {response.status}")
            if is_control:
                response.read()
            cluster.start_worker()

            def get_outcome():
                with contextlib.suppress(OSError, http.client.HTTPException):
                    response.read(READ_BYTES)
                job = cluster.api.get_status(job_id)
                if "other requests hold" in (job["waiting_reason"] or ""):
                    return "starved"
                return job["status"] not in ACTIVE_STATUSES and job["status"]

            assert wait_until(get_outcome, 300, "the end of the job", 0.25) == "optimal"
        require_success(cluster.run_command("audit", audited_id, "--output", directory / "audit"))
