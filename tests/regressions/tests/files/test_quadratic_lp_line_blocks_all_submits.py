"""An LP line with trailing blanks takes quadratic time, and keeps its upload permit after the client left."""

import gzip
import random

from support.cluster import Cluster
from support.http_api import encode_form

TERM_COUNT, BLANK_COUNT, UPLOAD_PERMIT_COUNT = 20_000, 20_000_000, 4
MODEL = b"Minimize\n obj: x\nSubject To\n c: x >= 3\nGeneral\n x\nEnd\n"


def test_quadratic_lp_line_blocks_all_submits(directory, is_control):
    objective = b"Minimize\n obj:" + b" + 2 x" * TERM_COUNT + (b"\n" if is_control else b"")
    content = gzip.compress(objective + b" " * BLANK_COUNT + b"\nSubject To\n c: x >= 3\nEnd\n")
    (directory / "model.lp").write_bytes(MODEL)
    with Cluster(directory) as cluster:
        leader_id = cluster.bootstrap_cluster()["leader_id"]
        for _ in range(UPLOAD_PERMIT_COUNT):
            cluster.api.send_request(
                leader_id, "POST", "/v1/jobs", *encode_form({"model": content}), 2
            )
        result = cluster.try_command("submit", directory / "model.lp", timeout_seconds=25)
        assert result["exit_code"] == 0, (
            f"expected a job for a one-variable model, after 4 abandoned uploads of {len(content)} "
            f"bytes; actual {result.get('error', 'a job')}"
        )


def test_parse_stops_when_its_client_leaves(directory, is_control):
    """Each upload has 1.2 billion terms. The comment keeps the compression ratio below its limit."""
    comment = random.Random(1).randbytes(130).hex().encode()
    member = gzip.compress(b"+.1x" * 12_000 + b" \\ " + comment + b"\n")
    content = gzip.compress(b"Minimize\n x") + member * (1 if is_control else 100_000)
    (directory / "model.lp").write_bytes(MODEL)
    with Cluster(directory) as cluster:
        leader_id = cluster.bootstrap_cluster()["leader_id"]
        for _ in range(UPLOAD_PERMIT_COUNT):
            cluster.api.send_request(
                leader_id, "POST", "/v1/jobs", *encode_form({"model": content}), 2
            )
        result = cluster.try_command("submit", directory / "model.lp", timeout_seconds=60)
        assert result["exit_code"] == 0, f"expected a job; actual {result.get('error')}"
