"""docs/user/cli.md, Jobs on a cluster: commands with one request id get the same outcome."""

from support.base import describe_result
from support.cluster import Cluster
from support.commands import require_success

MODEL = "Minimize\n obj: x\nSubject To\n c: x >= 3\nGeneral\n x\nEnd\n"


def test_retry_after_delete_changes_outcome(directory, is_control):
    with Cluster(directory, command_timeout_seconds=90) as cluster:
        cluster.bootstrap_cluster()
        model = cluster.write_file("model.lp", MODEL)
        job_id = require_success(cluster.run_command("submit", model))["job_id"]
        commands = [
            ("update", job_id, "--time-limit", 100, "--request-id", "update-1"),
            ("cancel", job_id, "--request-id", "cancel-1"),
        ]
        if not is_control:
            commands.append(("delete", job_id, "--request-id", "delete-1"))
        for command in commands:
            require_success(cluster.run_command(*command))
        errors = {command[0]: cluster.run_command(*command).get("error") for command in commands}
        assert not any(errors.values()), describe_result("each repetition succeeds", errors)
