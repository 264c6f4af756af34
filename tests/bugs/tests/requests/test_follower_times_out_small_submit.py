"""docs/http-api.md: any replica answers, and a retry with the same request id resolves a 504."""

import json
import random

from support.base import describe_result
from support.request_cluster import Cluster

ROW_COUNT = COLUMN_COUNT = 8000
MAX_SHORT_BODY_BYTES = 1 << 20
ATTEMPT_COUNT = 3


def build_model():
    """Returns a sparse LP with 7 entries in each row."""
    generator = random.Random(1)
    costs = " + ".join(f"{generator.randint(1, 99)} y{column}" for column in range(COLUMN_COUNT))
    lines = ["Minimize", f" obj: {costs}", "Subject To"]
    for row in range(ROW_COUNT):
        terms = " ".join(
            f"{generator.choice('++-')} {generator.randint(1, 99)} y{column}"
            for column in generator.sample(range(COLUMN_COUNT), 7)
        )
        lines.append(f" d{row}: {terms} {generator.choice(['=', '>='])} {generator.randint(1, 99)}")
    return "\n".join([*lines, "End", ""])


def test_follower_times_out_small_submit(directory, is_control):
    options = json.dumps({"request_id": "week-1", "relax_rows": ["d*"]})
    body = (
        f'--b\r\nContent-Disposition: form-data; name="options"\r\n\r\n{options}\r\n'
        '--b\r\nContent-Disposition: form-data; name="model"; filename="model.lp"\r\n\r\n'
        f"{build_model()}\r\n--b--\r\n"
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
