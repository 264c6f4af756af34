"""A line break in a job's name adds no line to a table."""

import subprocess

from support.cluster import Cluster
from support.models import SMALL_MODEL


def test_job_name_forges_rows_of_job_list(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.submit_job(cluster.write_file("model.lp", SMALL_MODEL), "--name", "test\nforged")
        for arguments in (["jobs"], ["status", "1"]):
            command = [cluster.binary, *arguments, "--cluster", cluster.config_path]
            assert r"test\nforged" in subprocess.check_output(command, text=True, timeout=60)
