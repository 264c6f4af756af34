"""docs/user/cli.md, Errors and exit codes: `solve` prints one JSON object, also without enough memory.

With --control, the address space has no limit.
"""

import os
import subprocess

from support.base import get_binary, require_programs, wait_until
from support.cluster import Cluster
from support.commands import parse_result, require_success, run_shunter
from support.models import SMALL_MODEL


def test_large_model_aborts_under_address_limit(directory, is_control):
    require_programs("prlimit")
    path = directory / "rail.mps"
    require_success(run_shunter("generate", "rail", "--variables", 200000, "--output", path))
    limits = ["--core=0", *([] if is_control else ["--as=500000000"])]
    arguments = ["--json", "--quiet", "solve", path, "--threads", "1", "--gap", "1"]
    process = subprocess.run(
        ["prlimit", *limits, get_binary(), *arguments],
        capture_output=True,
        text=True,
        env=os.environ | {"TMPDIR": str(directory)},
        timeout=120,
    )
    assert process.returncode in (0, 1, 2), process.stderr
    assert parse_result(process).get("error") != "no_json"


def test_large_model_aborts_worker_under_address_limit(directory, is_control):
    require_programs("prlimit")
    path = directory / "rail.mps"
    require_success(run_shunter("generate", "rail", "--variables", 200000, "--output", path))
    prefix = ["prlimit", "--core=0", *([] if is_control else ["--as=300000000"])]
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        worker = cluster.start_worker(prefix=prefix)
        job_id = cluster.submit_job(path, "--gap", 1)

        def get_decided_status():
            assert worker.poll() is None
            job = cluster.api.get_status(job_id)
            is_active = job["status"] in ("queued", "running")
            return (
                job if not is_active or "--memory-limit" in (job["waiting_reason"] or "") else None
            )

        job = wait_until(get_decided_status, 600, "the end of the job, or its shortage", 0.2)
        assert is_control or "--memory-limit" in (job["waiting_reason"] or job["detail"])
        cluster.try_command("cancel", job_id)
        small_path = cluster.write_file("small.lp", SMALL_MODEL)
        assert cluster.run_command("solve", small_path)["status"] == "optimal"
