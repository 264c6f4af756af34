"""docs/operations/operations.md, Jobs of an earlier version: a running job whose plan fits the leader restarts.

Job 1 of the archive of 0.3.0 is running, and has `--relax-rows` and 1,300 random equations. A client
disconnects during the check of its plan, and another model is then submitted.
With --control, that client stays connected.
"""

import contextlib
from pathlib import Path

from support.base import require_programs, rerun_in_network_namespace, wait_until
from support.cpu_time import wait_within_cpu_limit
from support.level_jobs import wait_for_status
from support.models import format_terms
from support.stored_cluster import StoredCluster

ARCHIVE_PATH = Path(__file__).with_name("data") / "upload_during_restart_stops_job.tar.xz"
NAMES = [f"x{index}" for index in range(1000)]
DATA_LIMIT_BYTES = 512 << 20
#: The leader's own task can begin the restart before the request does.
ATTEMPT_COUNT = 2


def format_large_model():
    rows = "".join(
        f" {format_terms((1 + row * column % 97 for column in range(1000)), NAMES)} <= 9000\n"
        for row in range(2000)
    )
    return f"Minimize\n x0\nSubject To\n{rows}End\n"


def is_upgraded(job):
    is_retired = job.get("earlier_result") and job["status"] != "running"
    return is_retired or any("restarted" in text for text in job["warnings"])


def upgrade_job(directory, model_text, is_control):
    """Returns the status of job 1 after its upgrade."""
    with StoredCluster(directory, ARCHIVE_PATH) as cluster:
        model = cluster.write_file("model.lp", model_text)
        (directory / "0.3.0").rename(cluster.get_data_directory(1))
        prefix = ["prlimit", "--core=0", f"--data={DATA_LIMIT_BYTES}"]
        leader, log_path = cluster.start_coordinator(1, prefix=prefix), cluster.get_log_path(1)
        cluster.api.wait_for_path("/readyz")
        headers = {"Authorization": f"Bearer {cluster.api.get_token()}"}
        with contextlib.closing(cluster.api.open_connection(1)) as connection:
            connection.request("GET", "/v1/jobs/1", headers=headers)
            wait_until(lambda: "checked a job" in log_path.read_text(), 20, "the verdict", 0.01)
            # The check of the plan is the first step of the restart that takes processor time.
            wait_within_cpu_limit(lambda: False, [leader], 0.1)
            if not is_control:
                connection.close()
            cluster.submit_job(model)
            return wait_for_status(cluster, 1, is_upgraded, "the upgrade of the job", 300)


def test_abandoned_read_during_restart_stops_job(request, monkeypatch, directory, is_control):
    require_programs("prlimit")
    if rerun_in_network_namespace(request):
        return
    model_text = format_large_model()
    for index in range(ATTEMPT_COUNT):
        # Each attempt has the same cluster id, and begins before the commit marks of the last one.
        monkeypatch.setenv("XDG_STATE_HOME", str(directory / f"state-{index}"))
        job = upgrade_job(directory / str(index), model_text, is_control)
        assert (job["status"], job["levels"][0]["objective"]) == ("running", 1)
