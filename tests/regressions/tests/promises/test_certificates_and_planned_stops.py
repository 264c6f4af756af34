"""A running cluster follows its credential files, and says whether a replica may stop."""

import socket
import ssl
import subprocess

import shunter

from support.base import wait_until
from support.cluster import Cluster
from support.commands import require_success


def fetch_certificate(cluster, server_name):
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    connection = socket.create_connection(("127.0.0.1", cluster.ports[1]))
    with context.wrap_socket(connection, server_hostname=server_name) as stream:
        return stream.getpeercert(binary_form=True)


def test_certificate_survives_a_restart(tmp_path):
    with Cluster(tmp_path, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        certificate = fetch_certificate(cluster, "localhost")
        cluster.stop_node(1)
        cluster.start_coordinator(1)
        cluster.wait_until_healthy()
        assert fetch_certificate(cluster, "localhost") == certificate


def test_operator_certificate_serves_only_its_own_name(tmp_path):
    with Cluster(tmp_path, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        issued = fetch_certificate(cluster, "localhost")
        command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=plans -keyout key -out chain"
        names = "subjectAltName=DNS:plans.example,DNS:localhost"
        subprocess.run([*command.split(), "-addext", names], cwd=tmp_path, check=True)
        chain, key = ((tmp_path / name).read_text() for name in ("chain", "key"))
        cluster.write_file("config/credentials/dashboard.pem", chain + key)
        expected = ssl.PEM_cert_to_DER_cert(chain)
        wait_until(lambda: fetch_certificate(cluster, "plans.example") == expected, 30, "a reload")
        assert fetch_certificate(cluster, "localhost") == issued
        assert fetch_certificate(cluster, "other.example") == issued


def test_python_client_follows_a_rotation(tmp_path):
    with Cluster(tmp_path, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        client = shunter.Client(tmp_path / "config/cluster.toml")
        certificate = fetch_certificate(cluster, "localhost")
        for stage in (1, 2, 3):
            require_success(cluster.run_command("rotate", stage))
        cluster.wait_until_healthy()
        assert fetch_certificate(cluster, "localhost") != certificate
        assert client.list_jobs() == []


def test_planned_stop_is_refused_while_another_replica_is_down(tmp_path):
    with Cluster(tmp_path) as cluster:
        cluster.bootstrap_cluster()

        def check_stop(replica_id):
            return cluster.try_command("replica", "check-stop", "--id", replica_id)

        assert check_stop(1)["exit_code"] == 0
        assert check_stop(4)["error"] == "bad_input"
        cluster.stop_node(3)
        wait_until(lambda: check_stop(1).get("error") == "conflict", 30, "the refusal")
        assert "[3]" in check_stop(2)["message"]
        assert check_stop(3)["exit_code"] == 0
