"""docs/operations/operations.md: a client whose job id now belongs to another job gets `unknown_job`.

With --control, the client also reads the status of the scenario before the restore.
"""

import shutil

import pytest
import shunter

from support.base import describe_result, require
from support.cluster import Cluster
from support.rollbacks import restore_copy

MODEL = "Minimize\n cost: x\nSubject To\n limit: x <= 500\nGenerals\n x\nEnd\n"


@pytest.mark.parametrize("method", ["compare_jobs", "get_log"])
def test_client_forgets_compared_job(directory, is_control, method):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        model_path = cluster.write_file("model.lp", MODEL)

        def submit_stopped_job(name):
            job_id = cluster.submit_job(model_path, "--name", name)
            cluster.run_command("cancel", job_id)
            return job_id

        base_id = submit_stopped_job("base")
        cluster.stop_node(1)
        backup = shutil.copytree(cluster.get_data_directory(1), directory / "backup")
        cluster.start_coordinator(1)
        scenario_id = submit_stopped_job("scenario")
        client = shunter.Client(cluster.config_path)
        if method == "compare_jobs":
            compared_job = client.compare_jobs(base_id, scenario_id)["jobs"][0]["job"]
            require(compared_job["name"] == "scenario", f"the comparison has {compared_job}")
        else:
            client.get_log(scenario_id)
        if is_control:
            client.get_status(scenario_id)

        cluster.kill_node(1)
        cluster.erase_disk(1)
        restore_copy(cluster, backup)
        require(submit_stopped_job("week") == scenario_id, "the job id was not issued again")
        try:
            client.delete_job(scenario_id)
            outcome = "deleted"
        except shunter.ShunterError as error:
            outcome = error.code
        actual = outcome, [name for _, name, _ in cluster.list_jobs()]
        expected = "unknown_job", ["base", "week"]
        assert actual == expected, describe_result(expected, actual)

        # The events of a deleted job remain, and belong only to the client that knew that job.
        other_client = shunter.Client(cluster.config_path)
        other_client.delete_job(scenario_id)
        assert other_client.get_events(scenario_id)[-1]["action"] == "deleted"
        with pytest.raises(shunter.ShunterError, match="not the job that this client knows"):
            client.get_events(scenario_id)
