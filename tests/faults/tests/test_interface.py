"""The promises of docs/user/http-api.md and docs/user/cli.md that no history shows."""

import json
import resource
import socket
import subprocess
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from http.client import HTTPException

from helpers import (
    ENDLESS_MODEL,
    SMALL_MODEL,
    get_path,
    get_status,
    open_connection,
    run_json,
    submit_count,
    wait_until,
    write_model,
)

from faultcheck.client import HttpClient
from faultcheck.models import ModelSpec, create_model, get_answer

CONNECTION_LIMIT = 1024


def find_follower(cluster):
    leader = wait_until(cluster.find_leader)
    return next(replica for replica in cluster.replicas if replica is not leader)


def test_follower_names_the_leader_if_it_may_not_forward(cluster):
    follower = find_follower(cluster)
    wait_until(lambda: get_path(cluster, follower, "/v1/jobs")[0] == 200)
    status, body = get_path(cluster, follower, "/v1/jobs", **{"Shunter-No-Forward": "1"})
    assert (status, json.loads(body)["error"]) == (503, "not_leader")
    assert json.loads(body)["leader_url"].startswith("https://127.0.0.1:")


def test_long_poll_waits_for_the_next_revision(cluster, tmp_path):
    cluster.workers[0].kill()
    job_id = submit_count(cluster, tmp_path, ENDLESS_MODEL)
    follower, revision = find_follower(cluster), get_status(cluster, job_id)["revision"]
    path = f"/v1/jobs/{job_id}?revision={revision}&timeout=60"
    with ThreadPoolExecutor(1) as executor:
        reply = executor.submit(get_path, cluster, follower, path)
        time.sleep(1)
        assert not reply.done()
        run_json(cluster, "cancel", job_id)
        assert json.loads(reply.result(timeout=40)[1])["status"] == "cancelled"


def test_name_is_limited_and_stays_text_in_the_report(cluster, tmp_path):
    model_path, markup = write_model(tmp_path, SMALL_MODEL), "<script>alert(1)</script>"
    assert run_json(cluster, "submit", model_path, "--name", "x" * 257)["error"] == "bad_input"
    job_id = run_json(cluster, "solve", model_path, "--name", markup.ljust(256, "x"))["job_id"]
    status, page = get_path(cluster, cluster.replicas[0], f"/v1/jobs/{job_id}/report")
    assert status == 200 and "alert(1)" in page and markup not in page


def test_silent_connections_are_closed(cluster):
    """One has no handshake, one sends no request, and one stalls inside a submit."""
    replica = wait_until(cluster.find_leader)
    host, port = replica.address.split(":")
    with ExitStack() as stack:
        plain = stack.enter_context(socket.create_connection((host, int(port)), timeout=90))
        idle, stalled = (
            stack.enter_context(closing(open_connection(cluster, replica))) for _ in range(2)
        )
        headers = {
            "Authorization": f"Bearer {cluster.credentials.token}",
            "Content-Type": "multipart/form-data; boundary=x",
            "Content-Length": "1000",
        }
        stalled.request("POST", "/v1/jobs", b"--x\r\n", headers)
        for connection in (plain, idle.sock, stalled.sock):
            # An open connection raises TimeoutError.
            with suppress(ConnectionError):
                while connection.recv(4096):
                    pass
    assert run_json(cluster, "jobs") == {"jobs": []}


def test_gap_cannot_be_tightened_past_a_cutoff_that_has_pruned(cluster, tmp_path):
    spec = ModelSpec("blocks", 60, 1)
    model_path = write_model(tmp_path, spec)
    status = run_json(cluster, "solve", model_path, "--gap", "0.2")
    assert status["status"] == "gap_limit"
    for replica in cluster.replicas:
        replica.kill()
    for replica in cluster.replicas:
        replica.start()
    job_id = get_status(cluster, status["job_id"])["job_id"]
    reply = run_json(cluster, "resume", job_id, "--gap", "0")
    if reply.get("error") == "conflict":
        reply = run_json(cluster, "submit", model_path, "--start-job", job_id)
    status = run_json(cluster, "wait", reply["job_id"])
    optimum = create_model(spec).to_objective(get_answer(spec))
    assert (status["status"], status["objective"]) == ("optimal", optimum)


def test_one_thread_solve_is_reproducible(binary, tmp_path):
    model_path, results = write_model(tmp_path, ModelSpec("blocks", 50, 1)), []
    for name in ("first.sol", "second.sol"):
        command = [binary, "solve", model_path, "--threads", "1", "--seed", "3", "--json"]
        output = subprocess.check_output([*command, "--quiet", "--solution", tmp_path / name])
        results.append((json.loads(output)["node_count"], (tmp_path / name).read_text()))
    assert results[0] == results[1] and results[0][0] > 100


def test_connections_beyond_the_limit_are_not_served(cluster):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    replica, served = cluster.replicas[0], deque()

    def request_health(connection):
        sent_at = time.monotonic()
        connection.request("GET", "/healthz")
        response = connection.getresponse()
        assert response.status == 200
        response.read()
        served.append((sent_at, connection))

    with ExitStack() as stack, suppress(OSError, HTTPException):
        while len(served) <= CONNECTION_LIMIT:
            # A connection that is idle for 30 s is closed, and another one is served instead.
            refresh_before = time.monotonic() - 10
            while served and served[0][0] < refresh_before:
                request_health(served.popleft()[1])
            request_health(stack.enter_context(closing(open_connection(cluster, replica, 5))))
    # Followers forward over connections of their own.
    assert CONNECTION_LIMIT - 16 <= len(served) <= CONNECTION_LIMIT
    wait_until(lambda: cluster.probe(replica, "ready"))


def test_cancel_never_replies_with_an_active_job(cluster, tmp_path):
    """A concurrent resume may commit right after the cancel, but not within it."""
    cluster.workers[0].kill()
    job_id = submit_count(cluster, tmp_path, ENDLESS_MODEL)
    address = wait_until(cluster.find_leader).address

    def list_statuses(kind):
        with closing(HttpClient(cluster.credentials)) as client:
            replies = [client.send(address, kind, job_id) for _ in range(300)]
        return {job["status"] for reply in replies for job in reply.jobs}

    with ThreadPoolExecutor(4) as executor:
        results = list(executor.map(list_statuses, ["cancel", "cancel", "resume", "resume"]))
    assert results[0] | results[1] == {"cancelled"}
