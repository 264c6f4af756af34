"""Each user has request ids of their own, which all of their tokens share."""

from support.cluster import Cluster
from support.models import SMALL_MODEL
from support.users import User


def test_users_with_the_same_request_ids(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        owner, other = User(cluster, "owner"), User(cluster, "other")
        submit = [cluster.write_file("model.lp", SMALL_MODEL), "--request-id", "week-12"]
        job_ids = [user.submit_job(*submit) for user in (owner, other, cluster)]
        assert job_ids == ["1", "2", "3"]
        assert other.run_command("cancel", 1, "--request-id", "stop")["error"] == "forbidden"
        assert owner.run_command("cancel", 1, "--request-id", "stop")["status"] == "cancelled"
        assert owner.run_command("resume", 1, "--request-id", "again")["status"] != "cancelled"
        assert other.run_command("resume", 1, "--request-id", "again")["error"] == "forbidden"
        # The leader finds this refusal, and not the ledger.
        assert other.run_command("update", 9, "--gap", 1, "--request-id", "gap")["exit_code"] != 0
        assert owner.run_command("update", 1, "--gap", 1, "--request-id", "gap")["exit_code"] == 0
        assert (
            other.run_command("update", 2, "--gap", 1, "--request-id", "gap")["error"] == "conflict"
        )
        cluster.kill_node(1)
        cluster.start_coordinator(1)
        cluster.wait_until_healthy()
        second_token = User(cluster, "owner")
        assert second_token.submit_job(*submit) == "1"
        assert (
            second_token.run_command("cancel", 1, "--request-id", "stop")["status"] != "cancelled"
        )
        assert [other.run_command(command, 2)["exit_code"] for command in ("cancel", "delete")] == [
            0,
            0,
        ]
        assert [owner.submit_job(*submit), other.submit_job(*submit)] == ["1", "4"]
