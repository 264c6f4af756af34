"""A client that is slow to write its commit mark neither blocks nor lowers that of a later submit."""

import shunter

from support.base import require
from support.cluster import Cluster
from support.models import SMALL_MODEL
from support.rollbacks import copy_disks, list_jobs_as


def test_concurrent_client_lowers_commit_mark(directory, monkeypatch):
    write_file, job_ids = shunter.commit_marks.write_file, []
    with Cluster(directory, replica_count=1) as cluster:

        def write_after_submit(*arguments):
            copy_disks(cluster, "", ".copy")
            job_ids.append(cluster.submit_job(cluster.write_file("model.lp", SMALL_MODEL)))
            write_file(*arguments)

        cluster.bootstrap_cluster()
        cluster.api.submit_job(1, "first")
        with monkeypatch.context() as patch:
            patch.setattr("shunter.commit_marks.write_file", write_after_submit)
            shunter.Client(cluster.config_path).list_jobs()
        require(job_ids == ["2"], "the client has not written one mark")
        copy_disks(cluster, ".copy", "")
        assert list_jobs_as("cli", cluster) == "no_quorum"
