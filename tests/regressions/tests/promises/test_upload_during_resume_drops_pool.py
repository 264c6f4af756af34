"""The successor of a retired job gets its pool, whatever memory other requests hold.

The archive has the directory of a replica of 0.3.0. Never regenerate it. Job 1 has 500 random
equations, and costs that cancel, so the upgrade retires it. The second solution of its pool is off
by up to 1e-13. With --control, the other upload ends before the resume.
"""

import contextlib
import threading
from pathlib import Path

import pytest

from support.base import require, require_programs, rerun_in_network_namespace
from support.commands import require_success
from support.http_api import encode_form
from support.stored_cluster import StoredCluster

ARCHIVE_PATH = Path(__file__).with_name("data") / "upload_during_resume_drops_pool.tar.xz"
#: The coordinator counts half of this as its memory.
DATA_LIMIT_BYTES = 256 << 20
#: Its estimate is 94.5 of the 96 MiB that large requests share.
START_BYTES = 63 << 19
UPLOAD_SECONDS = 3


def start_stalled_upload(cluster):
    body, headers = encode_form({"start": b" " * START_BYTES})
    headers |= {
        "Authorization": f"Bearer {cluster.api.get_token()}",
        "Content-Length": str(len(body)),
    }
    connection = cluster.api.open_connection(1)
    connection.request("POST", "/v1/jobs", body[:START_BYTES], headers)
    return connection


def test_upload_during_resume_drops_pool(request, directory, is_control):
    require_programs("prlimit")
    if rerun_in_network_namespace(request):
        return
    with StoredCluster(directory, ARCHIVE_PATH) as cluster:
        (directory / "0.3.0").rename(cluster.get_data_directory(1))
        cluster.start_coordinator(1, prefix=["prlimit", "--core=0", f"--data={DATA_LIMIT_BYTES}"])
        cluster.wait_until_healthy()
        require(cluster.run_command("status", 1)["status"] == "unverified", "job 1 is not retired")
        with contextlib.closing(start_stalled_upload(cluster)) as upload:
            threading.Timer(0 if is_control else UPLOAD_SECONDS, upload.close).start()
            job_id = require_success(cluster.run_command("resume", 1))["job_id"]
        pool = require_success(cluster.run_command("pool", job_id))["solutions"]
        assert [solution["objective"] for solution in pool] == pytest.approx([0, 2518])
