"""What happens between the head of a request and the end of its body. The journal has each bug under the name of its test."""

import contextlib
import json

import pytest

from support.cluster import Cluster
from support.http_api import encode_form
from support.models import SMALL_MODEL


@pytest.fixture
def cluster(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        yield cluster


@contextlib.contextmanager
def send_head(cluster, method, path, body, headers):
    """Yields the connection once the handler of the request waits for `body`."""
    headers = headers | {"Content-Length": len(body), "Expect": "100-continue"}
    with contextlib.closing(cluster.api.open_connection(1, 120)) as connection:
        connection.putrequest(method, path)
        for item in (headers | {"Authorization": f"Bearer {cluster.api.get_token()}"}).items():
            connection.putheader(*item)
        connection.endheaders()
        assert b" 100 " in connection.sock.recv(1000)
        yield connection


def encode_submit(**options):
    return encode_form(
        {"options": json.dumps(options).encode(), "model": SMALL_MODEL.encode()}, "model.lp"
    )


@pytest.mark.parametrize("is_submit", [True, False])
def test_job_identity_is_checked_before_upload(cluster, is_submit):
    body, headers = (
        encode_submit(start_job="1", replace=True) if is_submit else (b'{"gap": 0.5}', {})
    )
    headers["Shunter-Job-Identity"] = "1 2001-01-01T00:00:00Z 00"
    route = ("POST", "/v1/jobs") if is_submit else ("PATCH", "/v1/jobs/1")
    with send_head(cluster, *route, body, headers) as connection:
        assert cluster.api.submit_job(1, "other") == "1"
        connection.send(body)
        assert json.load(connection.getresponse()).get("error") == "unknown_job"
    job = cluster.api.get_status("1")
    assert (job["status"], job["options"]["gap"]) == ("running", 0)


@pytest.mark.parametrize("is_submit", [True, False])
def test_stalled_retry_refuses_committed_write(cluster, is_submit):
    """A malformed chunk breaks the transfer as a stall does, without its 30 s."""
    body, headers = encode_submit() if is_submit else (b'{"gap": 0.5}', {})
    route = ("POST", "/v1/jobs") if is_submit else ("PATCH", "/v1/jobs/1")
    chunks = b"%x\r\n%s\r\nbroken\r\n" % (len(body) // 2, body[: len(body) // 2])
    reply = cluster.api.request_json(1, *route, chunks, headers | {"Transfer-Encoding": "chunked"})
    assert reply[1]["error"] == "no_quorum"
    assert (
        cluster.api.request_json(1, *route, body[: len(body) // 2], headers)[1]["error"]
        == "bad_input"
    )
