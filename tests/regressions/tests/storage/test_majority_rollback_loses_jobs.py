"""All replicas return with copies of their disks from before an acknowledged submit.

With --control, only replica 1 returns with its copy.
"""

import contextlib
import shutil
import signal

import pytest
import shunter

from support.base import describe_result, require, wait_until
from support.cluster import Cluster
from support.rollbacks import assert_paused_until_override


def test_majority_rollback_loses_jobs(directory, is_control):
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        for replica_id in cluster.replica_ids:
            cluster.stop_node(replica_id)
        for replica_id in cluster.replica_ids:
            shutil.copytree(
                cluster.get_data_directory(replica_id), directory / f"copy-{replica_id}"
            )
            cluster.start_coordinator(replica_id)
        cluster.wait_until_healthy()
        cluster.start_worker()
        cluster.solve_named_job("acknowledged", 101)
        expected = cluster.list_jobs()
        require("acknowledged" in str(expected), f"the job is not listed: {expected}")

        for name in list(cluster.processes):
            cluster.stop_node(name, signal.SIGKILL)
        for replica_id in [1] if is_control else cluster.replica_ids:
            cluster.erase_disk(replica_id)
            shutil.copytree(
                directory / f"copy-{replica_id}", cluster.get_data_directory(replica_id)
            )
        for replica_id in cluster.replica_ids:
            cluster.start_coordinator(replica_id)
        wait_until(cluster.get_healthy_status, 15)
        jobs = cluster.list_jobs()
        assert jobs in (expected, "no_quorum"), describe_result(f"{expected} or no_quorum", jobs)
        assert (jobs == expected) == is_control
        if not is_control:
            assert_paused_until_override(cluster)


@pytest.mark.parametrize("witness", ["python_file", "python_memory", "http"])
def test_other_clients_reveal_a_rollback(directory, monkeypatch, witness):
    model_path = directory / "model.lp"
    model_path.write_text("Minimize\n obj: x\nSubject To\n c: x >= 1\nEnd\n")
    with Cluster(directory) as cluster:

        def copy_disks(source_suffix, target_suffix):
            for replica_id in cluster.replica_ids:
                cluster.stop_node(replica_id)
            for replica_id in cluster.replica_ids:
                path = cluster.get_data_directory(replica_id)
                shutil.rmtree(path.with_suffix(target_suffix), ignore_errors=True)
                shutil.copytree(path.with_suffix(source_suffix), path.with_suffix(target_suffix))
                cluster.start_coordinator(replica_id)
            return min({1, 2, 3} - {cluster.wait_until_healthy()["leader_id"]})

        def create_client():
            with monkeypatch.context() as patch:
                if witness == "python_file":
                    patch.setenv("XDG_STATE_HOME", str(directory / "state"))
                return shunter.Client(cluster.config_path)

        # No directory can be created below a file, so the command line keeps no mark.
        monkeypatch.setenv("XDG_STATE_HOME", str(model_path))
        cluster.bootstrap_cluster()
        follower_id, client = copy_disks("", ".copy"), create_client()
        client.submit_job(model_path)
        with contextlib.closing(cluster.api.open_connection(follower_id)) as connection:
            headers = {"Authorization": f"Bearer {cluster.api.get_token()}"}
            connection.request("GET", "/v1/jobs", None, headers)
            headers["Shunter-Commit-Mark"] = connection.getresponse().headers["Shunter-Commit-Mark"]
        follower_id = copy_disks(".copy", "")
        assert cluster.list_jobs() == []
        if witness == "http":
            code, body = cluster.api.send_request(follower_id, "GET", "/v1/jobs", headers=headers)
            assert code == 503, body
        else:
            with pytest.raises(shunter.NoQuorumError, match="rolled back"):
                (create_client() if witness == "python_file" else client).list_jobs()
        assert (
            "rolled back: a client has seen" in cluster.api.fetch_path(follower_id, "/v1/jobs")[1]
        )
