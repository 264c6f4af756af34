"""A restore that is rehearsed with new credentials leaves the commit marks of the real cluster alone."""

import shutil

import pytest

from support.base import require
from support.cluster import Cluster
from support.commands import require_success
from support.models import SMALL_MODEL
from support.rollbacks import copy_disks, list_jobs_as, restore_copy


def rehearse_restore(cluster, client):
    """The copy needs the address of `cluster`, which is stopped meanwhile."""
    cluster.stop_node(1)
    with Cluster(cluster.directory / "rehearsal", replica_count=1) as rehearsal:
        new_directory = rehearsal.config_path.parent.rename(rehearsal.directory / "new")
        config = shutil.copytree(cluster.config_path.parent, rehearsal.config_path.parent)
        shutil.copytree(new_directory / "credentials", config / "credentials", dirs_exist_ok=True)
        rehearsal.ports = cluster.ports
        restore_copy(rehearsal, cluster.get_data_directory(1).with_suffix(".copy"))
        require(list_jobs_as(client, rehearsal) is None, "the rehearsal has failed")


@pytest.mark.parametrize("client", ["cli", "python"])
def test_restore_rehearsal_erases_commit_mark(directory, client):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        model_path = cluster.write_file("model.lp", SMALL_MODEL)
        cluster.submit_job(model_path)
        copy_disks(cluster, "", ".copy")
        cluster.submit_job(model_path)
        rehearse_restore(cluster, client)
        copy_disks(cluster, ".copy", "")
        assert list_jobs_as(client, cluster) == "no_quorum"


def test_rehearsed_restore_pauses_running_cluster(directory):
    with Cluster(directory, replica_count=1) as cluster:
        for stage in (1, 2, 3):
            require_success(cluster.run_command("rotate", stage))
        cluster.bootstrap_cluster()
        cluster.submit_job(cluster.write_file("model.lp", SMALL_MODEL))
        copy_disks(cluster, "", ".copy")
        rehearse_restore(cluster, "cli")
        cluster.start_coordinator(1)
        cluster.api.wait_for_path("/readyz")
        assert list_jobs_as("cli", cluster) is None
