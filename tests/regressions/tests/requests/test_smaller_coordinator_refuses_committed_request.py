"""P5: no request is both refused and committed, whatever memory the leaders have.

--control sends both attempts to a coordinator with the same memory.
"""

import json

import pytest

from support.base import require
from support.cluster import Cluster
from support.http_api import encode_form

MEMORY_LIMIT_PREFIX = ["prlimit", "--core=0", f"--data={512 << 20}"]
MODEL = "Minimize\n x\nSubject To\n row: x >= 1\nEnd\n"
# The estimate for these lines is 240 MB.
START = "x 3" + "\n" * 1_500_000


def send_attempt(cluster, kind):
    headers = {"Shunter-Request-Id": "attempt"}
    if kind == "update":
        return cluster.api.send_request(
            1, "PATCH", "/v1/jobs/1", json.dumps({"start": START}), headers
        )
    fields = {"options": b'{"format": "lp"}', "model": MODEL.encode(), "start": START.encode()}
    body, form_headers = encode_form(fields)
    return cluster.api.send_request(1, "POST", "/v1/jobs", body, headers | form_headers)


@pytest.mark.parametrize("kind", ["submit", "update"])
@pytest.mark.parametrize("is_first_limited", [False, True])
def test_smaller_coordinator_refuses_committed_request(
    directory, is_control, kind, is_first_limited
):
    (directory / "model.lp").write_text(MODEL)
    replies = []
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.submit_job(directory / "model.lp")
        for is_limited in is_first_limited, is_first_limited == is_control:
            cluster.stop_node(1)
            cluster.start_coordinator(1, prefix=MEMORY_LIMIT_PREFIX if is_limited else ())
            cluster.wait_until_healthy(timeout_seconds=300)
            replies.append(send_attempt(cluster, kind))
    require(replies[0][0] == (413 if is_first_limited else 200), f"the first reply is {replies[0]}")
    expected_errors = ["too_large"] if is_first_limited else [None, "outcome_unknown"]
    assert json.loads(replies[1][1]).get("error") in expected_errors, replies
