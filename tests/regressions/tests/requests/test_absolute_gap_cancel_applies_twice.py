"""A delayed cancel of `--absolute-gap` does not stop the job again after it was resumed."""

import contextlib
import http.client
import ssl
import time

import pytest
import shunter

from support.base import require
from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.proxies import accept_connections

# Longer than the retries of one call.
OUTAGE_SECONDS = 10


class CancelProxy:
    """Ends TLS for replica 1. It holds the first cancel back, and then refuses requests for a time."""

    def __init__(self, cluster):
        self.api, self.held_request, self.outage_end = cluster.api, None, 0
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.tls.load_cert_chain(cluster.get_data_directory(1) / "https.pem")
        address = f"127.0.0.1:{accept_connections(0, self.serve_request)}"
        text = cluster.config_path.read_text().replace(cluster.get_address(1), address)
        self.cluster_file = cluster.write_file("config/proxied.toml", text)

    def serve_request(self, client):
        with contextlib.suppress(OSError), self.tls.wrap_socket(client, server_side=True) as stream:
            reader = stream.makefile("rb")
            while line := reader.readline():
                method, path, _ = line.decode().split()
                headers = http.client.parse_headers(reader)
                body = reader.read(int(headers.get("Content-Length", 0)))
                request = (1, method, path, body, {k.title(): v for k, v in headers.items()})
                if path.endswith("/cancel") and not self.held_request:
                    self.held_request, self.outage_end = request, time.monotonic() + OUTAGE_SECONDS
                if time.monotonic() < self.outage_end:
                    return
                status, body = self.api.send_request(*request)
                head = f"HTTP/1.1 {status or 502} -\r\nContent-Length: {len(body)}\r\n\r\n"
                stream.sendall(head.encode() + body)


@pytest.mark.parametrize("client", ["cli", "python"])
def test_absolute_gap_cancel_applies_twice(directory, client):
    model = directory / "hard.mps"
    require_success(run_shunter("generate", "knapsack", "--preset", "hour", "--output", model))
    with Cluster(directory, replica_count=1, command_timeout_seconds=180) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        proxy = CancelProxy(cluster)
        if client == "python":
            shunter.solve(model, cluster=proxy.cluster_file, absolute_gap=5000)
        else:
            arguments = ["solve", model, "--absolute-gap", 5000]
            require_success(cluster.run_command(*arguments, config_path=proxy.cluster_file))
        require(proxy.held_request, "the client has sent no cancel")
        require_success(cluster.run_command("resume", 1))
        assert cluster.api.send_request(*proxy.held_request)[0] == 200
        assert cluster.run_command("status", 1)["status"] == "running"
