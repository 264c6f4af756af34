"""docs/user/http-api.md: any replica answers, and a retry with the same request id resolves a 504."""

import json

from support.base import describe_result
from support.cluster import Cluster
from support.http_api import encode_form, require_response
from support.sparse_lp import build_sparse_lp

MAX_SHORT_BODY_BYTES = 1 << 20
ATTEMPT_COUNT = 3


def test_follower_times_out_small_submit(directory, is_control):
    options = json.dumps({"request_id": "week-1", "relax_rows": ["d*"]})
    fields = {"options": options.encode(), "model": build_sparse_lp().encode()}
    body, headers = encode_form(fields, "model.lp")
    assert len(body) < MAX_SHORT_BODY_BYTES
    with Cluster(directory, command_timeout_seconds=90, request_timeout_seconds=15) as cluster:
        cluster.bootstrap_cluster()
        leader_id = cluster.api.find_leader()
        replica_id = leader_id if is_control else leader_id % 3 + 1
        replies = []
        for _ in range(ATTEMPT_COUNT):
            replies.append(
                require_response(
                    cluster.api.request_json(replica_id, "POST", "/v1/jobs", body, headers, 600)
                )
            )
            if replies[-1][0] == 200:
                break
        job_count = len(cluster.api.get_json("/v1/jobs")["jobs"])
        assert (replies[-1][0], job_count) == (200, 1), describe_result(
            "status 200 and 1 job", f"{job_count} jobs after {replies}"
        )
