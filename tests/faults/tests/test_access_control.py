"""The promises of docs/operations/security.md, on the test's own cluster."""

import itertools
import json
import re
import shutil
import socket
import ssl
import stat
import subprocess
from contextlib import closing
from dataclasses import asdict
from functools import partial

import pytest
from helpers import (
    ENDLESS_MODEL,
    SMALL_MODEL,
    open_connection,
    run_json,
    submit_count,
    wait_until,
    write_model,
)

from faultcheck.client import ROUTES, CommandClient, Credentials, HttpClient, encode_body
from faultcheck.network import Rule, list_two_way_links

#: The server name that selects the protocol between nodes, and the length of its greeting.
NODE_SERVER_NAME = "coordinator.shunter.invalid"
GREETING_LENGTH = 29
SUBMIT_REQUEST = {"model": asdict(SMALL_MODEL), "options": {"request_id": "a"}}


def create_context(cluster, certificate=None):
    context = ssl.create_default_context(cafile=cluster.directory / "credentials/ca.pem")
    if certificate:
        context.load_cert_chain(certificate)
    return context


def connect(cluster, context, server_name):
    host, port = cluster.replicas[0].address.split(":")
    connection = socket.create_connection((host, int(port)), timeout=30)
    return context.wrap_socket(connection, server_hostname=server_name)


def is_admitted_as_replica(cluster, certificate, timeout_seconds):
    """Echoes the replica's own greeting, which claims the coordinator role."""
    try:
        with connect(cluster, create_context(cluster, certificate), NODE_SERVER_NAME) as connection:
            connection.sendall(connection.recv(GREETING_LENGTH))
            connection.settimeout(timeout_seconds)
            return connection.recv(1) != b""
    except TimeoutError:
        return True
    except OSError:
        return False


def create_other_cluster(cluster, directory):
    addresses = ",".join(replica.advertised_address for replica in cluster.replicas)
    command = [cluster.binary, "init", "--coordinators", addresses, "--output", directory]
    subprocess.run(command, check=True, capture_output=True)


def test_api_needs_the_token(cluster):
    token, credentials = cluster.credentials.token, cluster.directory / "credentials"
    contexts = [create_context(cluster), create_context(cluster, credentials / "worker.pem")]
    kinds = [kind for kind, (_, path) in ROUTES.items() if path.startswith("/v1/")]
    for replica in cluster.replicas:
        for context, wrong_token in zip(
            contexts * 2, ["", "", token[:-1], token + "0"], strict=True
        ):
            for kind in kinds:
                with closing(HttpClient(Credentials(context, wrong_token))) as client:
                    request = SUBMIT_REQUEST if kind == "submit" else None
                    outcome = client.send(replica.address, kind, "1", request).outcome
                # The server may close the connection before it has read a refused body.
                has_body = kind in ("submit", "update", "resume")
                assert outcome == "unauthorized" or (has_body and outcome == "disconnected"), kind
    assert run_json(cluster, "jobs") == {"jobs": []}


def create_viewer_token(cluster):
    arguments = ("token", "create", "--user", "vera", "--role", "viewer")
    return wait_until(lambda: "token" in (reply := run_json(cluster, *arguments)) and reply)


def send_request(cluster, replica, method, path, body=None, headers=None):
    """Returns the HTTP status and the body."""
    with closing(open_connection(cluster, replica)) as connection:
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        return response.status, response.read()


def test_viewer_changes_nothing(cluster, tmp_path):
    """Sends each method to each documented path of each replica, with a valid body."""
    run_json(cluster, "wait", submit_count(cluster, tmp_path, SMALL_MODEL, "--time-limit", "0.1"))
    submit_count(cluster, tmp_path, ENDLESS_MODEL)
    token = create_viewer_token(cluster)
    bodies = {
        "/v1/jobs": encode_body("submit", SUBMIT_REQUEST),
        "/v1/tokens": (json.dumps({"user": "other", "role": "admin"}), "application/json"),
        "/v1/replicas": (json.dumps({"id": 4, "address": "127.0.0.1:1"}), "application/json"),
    }

    def read_state():
        jobs = [(job["status"], job["options"]) for job in run_json(cluster, "jobs")["jobs"]]
        events = [run_json(cluster, "events", job_id) for job_id in "12"]
        replica_count = len(run_json(cluster, "status")["replicas"])
        return jobs, events, replica_count, run_json(cluster, "token", "list")

    wait_until(lambda: run_json(cluster, "status", "2")["status"] == "running")
    expected_state = read_state()
    document = json.loads(send_request(cluster, cluster.replicas[0], "GET", "/openapi.json")[1])
    for (template, operations), replica, method, path_id in itertools.product(
        document["paths"].items(),
        cluster.replicas,
        ["GET", "HEAD", "POST", "PUT", "PATCH", "DELETE"],
        ["1", "2", token["token_id"]],
    ):
        path = re.sub(r"\{\w+\}", path_id, template)
        body, content_type = bodies.get(path, encode_body("update", {"time_limit": 999}))
        headers = {"Authorization": f"Bearer {token['token']}", "Content-Type": content_type}
        is_read = method in ("GET", "HEAD")
        status, _ = send_request(cluster, replica, method, path, None if is_read else body, headers)
        if not is_read:
            assert status in ((403,) if method.lower() in operations else (403, 405)), (
                method,
                path,
            )
    assert read_state() == expected_state


def test_token_revoked_during_a_partition_works_on_no_replica(cluster):
    """Each replica is cut off in turn while it leads or follows, and misses one revocation."""
    for isolated in cluster.replicas:
        token = create_viewer_token(cluster)
        others = [replica for replica in cluster.replicas if replica is not isolated]
        get_status = partial(read_with_token, cluster, token["token"])
        wait_until(lambda get_status=get_status: set(map(get_status, cluster.replicas)) == {200})
        links = list_two_way_links([isolated.name], [replica.name for replica in others])
        with cluster.network.apply_rule(Rule("hold", links)):
            revoke = partial(cluster.commands.run, "token", "revoke", token["token_id"])
            wait_until(lambda revoke=revoke: revoke().returncode == 0)
            assert set(map(get_status, cluster.replicas)) <= {401, 503}
        for replica in cluster.replicas:
            while (status := get_status(replica)) == 503:
                wait_until(partial(cluster.probe, replica, "ready"))
            assert status == 401


def read_with_token(cluster, token, replica):
    """A replica serves `/metrics` by itself, without forwarding the request to the leader."""
    headers = {"Authorization": f"Bearer {token}"}
    return send_request(cluster, replica, "GET", "/metrics", headers=headers)[0]


def test_worker_machine_cannot_submit(cluster, tmp_path):
    directory = tmp_path / "worker-machine"
    (directory / "credentials").mkdir(parents=True)
    for name in ("cluster.toml", "credentials/ca.pem", "credentials/worker.pem"):
        shutil.copy(cluster.directory / name, directory / name)
    commands = CommandClient(cluster.binary, directory / "cluster.toml")
    assert commands.run("submit", write_model(tmp_path, SMALL_MODEL)).returncode in (1, 2)
    (directory / "credentials/api.token").write_text("guess")
    result = commands.run("submit", write_model(tmp_path, SMALL_MODEL))
    assert result.returncode == 2 and '"unauthorized"' in result.stdout
    assert run_json(cluster, "jobs") == {"jobs": []}


def test_only_the_coordinator_certificate_joins_raft(cluster, tmp_path):
    create_other_cluster(cluster, tmp_path / "other")
    credentials = cluster.directory / "credentials"
    assert is_admitted_as_replica(cluster, credentials / "coordinator.pem", 1)
    foreign_certificate = tmp_path / "other/credentials/coordinator.pem"
    for certificate in (credentials / "worker.pem", foreign_certificate, None):
        assert not is_admitted_as_replica(cluster, certificate, 5), certificate


def test_worker_of_another_authority_gets_no_work(cluster, tmp_path):
    worker = cluster.workers[0]
    worker.kill()
    wait_until(lambda: run_json(cluster, "status").get("worker_count") == 0)
    create_other_cluster(cluster, tmp_path / "other")
    certificate = cluster.directory / "credentials/worker.pem"
    genuine_certificate = certificate.read_bytes()
    certificate.write_bytes((tmp_path / "other/credentials/worker.pem").read_bytes())
    worker.start()
    job_id = run_json(cluster, "submit", write_model(tmp_path, SMALL_MODEL))["job_id"]
    with pytest.raises(subprocess.TimeoutExpired):
        cluster.commands.run("wait", job_id, timeout=3)
    assert run_json(cluster, "status")["worker_count"] == 0
    worker.kill(may_have_exited=True)
    certificate.write_bytes(genuine_certificate)
    worker.start()
    assert run_json(cluster, "wait", job_id)["status"] == "optimal"


def test_port_speaks_only_tls_1_3(cluster):
    context = create_context(cluster)
    connect(cluster, context, "127.0.0.1").close()
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    with pytest.raises(OSError):
        connect(cluster, context, "127.0.0.1")


def test_secrets_are_private(cluster):
    for name in ("api.token", "worker.pem", "coordinator.pem", "ca.key"):
        assert stat.S_IMODE((cluster.directory / "credentials" / name).stat().st_mode) == 0o600
    assert stat.S_IMODE(cluster.replicas[0].data_directory.stat().st_mode) == 0o700
