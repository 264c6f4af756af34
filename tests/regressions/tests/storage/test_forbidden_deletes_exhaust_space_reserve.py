"""R27: on full disks, requests that free nothing use up the reserve that `delete` needs.

With --control, the requests name no job, which the limit of the log covers.
"""

import uuid

from support.base import rerun_in_mount_namespace
from support.cluster import Cluster
from support.commands import require_success
from support.full_disks import mount_replica_disks, restart_on_full_disks, wait_for_reserves

MODEL = "Minimize\n obj: x\nSubject To\n c: x >= 1\nEnd\n"
# Each entry has over 100 bytes, and the log may grow to 16 KiB.
REQUEST_COUNT = 200


def test_forbidden_deletes_exhaust_space_reserve(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory) as cluster:
        mount_replica_disks(request, cluster, 32)
        cluster.bootstrap_cluster()
        ended_id, active_id = (cluster.submit_job(cluster.write_file("a.lp", MODEL)) for _ in "12")
        require_success(cluster.run_command("cancel", ended_id, "--request-id", "used"))
        create_token = ["token", "create", "--user", "planner", "--role", "submitter"]
        token, revoked = (require_success(cluster.run_command(*create_token)) for _ in "12")
        require_success(cluster.run_command("token", "revoke", revoked["token_id"]))
        wait_for_reserves(cluster)
        leader_id = restart_on_full_disks(cluster)
        submitter = {"Authorization": f"Bearer {token['token']}"}
        requests = [
            ("DELETE", f"/v1/jobs/{ended_id}", submitter),
            ("POST", f"/v1/jobs/{active_id}/cancel", submitter),
            ("DELETE", f"/v1/tokens/{revoked['token_id']}", {}),
            ("DELETE", f"/v1/jobs/{ended_id}", {"Shunter-Request-Id": "used"}),
        ]
        for method, path, headers in [("DELETE", "/v1/jobs/9", {})] if is_control else requests:
            for _ in range(REQUEST_COUNT):
                all_headers = {"Shunter-Request-Id": uuid.uuid4().hex, **headers}
                cluster.api.send_request(leader_id, method, path, headers=all_headers)
            assert (cluster.get_data_directory(leader_id) / "log").stat().st_size < 64 << 10, path
        assert cluster.run_command("delete", ended_id)["exit_code"] == 0
