"""docs/http-api.md: any replica answers, and a retry with the same request id resolves a 504."""

import json

from support.base import describe_result
from support.request_cluster import Cluster
from support.sparse_lp import build_sparse_lp

MAX_SHORT_BODY_BYTES = 1 << 20
ATTEMPT_COUNT = 3


def test_follower_times_out_small_submit(directory, is_control):
    options = json.dumps({"request_id": "week-1", "relax_rows": ["d*"]})
    body = (
        f'--b\r\nContent-Disposition: form-data; name="options"\r\n\r\n{options}\r\n'
        '--b\r\nContent-Disposition: form-data; name="model"; filename="model.lp"\r\n\r\n'
        f"{build_sparse_lp()}\r\n--b--\r\n"
    ).encode()
    assert len(body) < MAX_SHORT_BODY_BYTES
    headers = {"Content-Type": "multipart/form-data; boundary=b"}
    with Cluster(directory) as cluster:
        cluster.start_replicas()
        leader_index = cluster.find_leader()
        index = leader_index if is_control else (leader_index + 1) % 3
        replies = []
        for _ in range(ATTEMPT_COUNT):
            replies.append(cluster.send_request(index, "POST", "/v1/jobs", body, headers, 600))
            if replies[-1][0] == 200:
                break
        job_count = len(cluster.get_json("/v1/jobs")["jobs"])
        assert (replies[-1][0], job_count) == (200, 1), describe_result(
            "status 200 and 1 job", f"{job_count} jobs after {replies}"
        )
