"""A31, O30: `resume` of a job of 0.2.0 gives the optimum of its file, or is refused.

The archive has one replica's directory as 0.2.0 left it, and after a start of 0.3.0, which retired
the job. Never regenerate it. The file has `2.5 x <= 12.4999993`, which 0.2.0 stored with the side
12.5, and a row with an allowance. With --control, the upgrade skips 0.3.0.
"""

import shutil
import subprocess
import tarfile
import tomllib
from pathlib import Path

import pytest

from support.base import rerun_in_network_namespace
from support.cluster import Cluster

ARCHIVE_PATH = Path(__file__).with_name("data") / "twice_upgraded_job_resumes_altered_model.tar.xz"
OPTIMUM = 405


@pytest.mark.xfail(strict=True, reason="a job that 0.3.0 has retired is not checked again")
def test_twice_upgraded_job_resumes_altered_model(request, directory, is_control):
    # The stored membership fixes the port.
    if rerun_in_network_namespace(request):
        return
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    with Cluster(directory, replica_count=1) as cluster:
        shutil.copy(directory / "cluster.toml", cluster.config_path)
        address = tomllib.loads(cluster.config_path.read_text())["replicas"][0]["address"]
        cluster.ports[1] = int(address.split(":")[1])
        (directory / ("0.2.0" if is_control else "0.3.0")).rename(cluster.get_data_directory(1))
        cluster.start_coordinator(1)
        cluster.api.wait_for_path("/readyz")
        cluster.start_worker()
        successor = cluster.run_command("resume", 1)
        if successor.get("error") != "conflict":
            job = cluster.run_command("wait", successor["job_id"])
            assert (job["status"], job["objective"]) == ("optimal", OPTIMUM)
