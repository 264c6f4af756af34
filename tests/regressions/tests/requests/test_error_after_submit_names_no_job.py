"""An error that follows a committed submit names the job, which goes on."""

import subprocess
import threading

import pytest
import shunter

from support.base import get_binary, wait_until
from support.cluster import Cluster
from support.models import SMALL_MODEL
from support.users import User


def test_submit_with_full_stdout_names_job(directory):
    with Cluster(directory, replica_count=1) as cluster, open("/dev/full", "w") as stdout:
        cluster.bootstrap_cluster()
        model_path = cluster.write_file("model.lp", SMALL_MODEL)
        command = [get_binary(), "submit", model_path, "--cluster", cluster.config_path]
        process = subprocess.run(command, stdout=stdout, stderr=subprocess.PIPE, text=True)
        assert process.returncode == 1 and "submitted as job 1" in process.stderr, process.stderr


@pytest.mark.parametrize("is_python", [False, True])
def test_solve_after_revocation_names_job(directory, is_python):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        user, model_path = User(cluster, "planner"), cluster.write_file("model.lp", SMALL_MODEL)

        def revoke_token():
            wait_until(cluster.list_jobs, 60, "the job")
            cluster.run_command("token", "revoke", user.token_id)

        thread = threading.Thread(target=revoke_token)
        thread.start()
        if is_python:
            with pytest.raises(shunter.ShunterError) as failure:
                shunter.solve(model_path, cluster=user.config_path)
            error = {"error": failure.value.code, "message": failure.value.message}
        else:
            error = user.run_command("solve", model_path)
        thread.join()
        # A revocation between the commit and its reply leaves the submit without an outcome.
        has_request_id = error["error"] == "outcome_unknown" and "request" in error["message"]
        assert has_request_id or "submitted as job 1" in error["message"], error
