"""A replacement has the replaced job's last plan, also if another leader committed that plan.

--control commits no plan during the submit.
"""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support.base import describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success
from support.http_api import encode_form, require_response
from support.sparse_lp import build_sparse_lp

OLD_MODEL = "Minimize\n cost: y0\nSubject To\n cover: y0 >= 1\nGeneral\n y0\nEnd\n"
MAX_ELECTION_COUNT = 12


def elect_other_leader(cluster, leader):
    """Pauses the replica `leader` until another one leads, and returns the id of that one."""

    def find_other_leader():
        others = (index for index in cluster.get_coordinators() if index != leader)
        return [
            i
            for i in others
            if require_response(cluster.api.request_json(i, "GET", "/v1/leader"))[0] == 204
        ]

    cluster.processes[leader].send_signal(signal.SIGSTOP)
    try:
        return wait_until(find_other_leader, 60, "another leader", 0.02)[0]
    finally:
        cluster.processes[leader].send_signal(signal.SIGCONT)


def test_replacement_after_lost_leadership(directory, is_control):
    # The default penalty of this model takes seconds, after the read of the start. Only the
    # outdated start violates the bound.
    new_model = build_sparse_lp().replace("\nEnd", "\nBounds\n y0 <= 7\nEnd")
    with (
        Cluster(directory, command_timeout_seconds=90, request_timeout_seconds=15) as cluster,
        ThreadPoolExecutor() as executor,
    ):
        cluster.bootstrap_cluster()
        old_model, start = cluster.write_file("old.lp", OLD_MODEL), directory / "start.sol"
        start.write_text("y0 9\n")
        old_id = require_success(cluster.run_command("submit", old_model, "--start", start))[
            "job_id"
        ]
        options = {"start_job": old_id, "replace": True, "relax_rows": ["d*"], "request_id": "new"}
        form = encode_form({"options": json.dumps(options).encode(), "model": new_model.encode()})

        def submit_replacement(replica):
            return require_response(
                cluster.api.request_json(replica, "POST", "/v1/jobs", *form, timeout_seconds=600)
            )

        leader = first_leader = cluster.api.find_leader()
        submit = executor.submit(submit_replacement, leader)
        time.sleep(1)
        leader = elect_other_leader(cluster, leader)
        start.write_text("y0 9\n" if is_control else "y0 5\n")
        cluster.run_command("update", old_id, "--start", start)
        for _ in range(MAX_ELECTION_COUNT):
            if leader != first_leader and not submit.done():
                leader = elect_other_leader(cluster, leader)
        code, job = submit.result()
        for _ in range(5):
            if code in (503, 504):
                code, job = submit_replacement(cluster.api.find_leader())
        expected = int(cluster.api.get_status(old_id)["objective"] > 7)
        actual = job["start"]["match"]["violated_column_count"]
        assert actual == expected, describe_result(f"{expected} start values above 7", actual)
