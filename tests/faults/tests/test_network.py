"""The proxy cuts what it claims to cut, and nothing else."""

import os
import socket
from contextlib import closing

import pytest

from faultcheck.network import Network, Rule


@pytest.fixture
def link():
    """A connection from this process, named `worker`, through the proxy of `replica`."""
    with closing(Network(lambda: {"worker": os.getpid()})) as network:
        listen_address, proxy_address = (
            ("127.0.0.1", int(address.split(":")[1])) for address in network.add_proxy("replica")
        )
        with (
            socket.create_server(listen_address) as server,
            socket.create_connection(proxy_address, timeout=30) as worker,
            server.accept()[0] as replica,
        ):
            yield network, worker, replica


def assert_silent(connection):
    connection.settimeout(0.3)
    with pytest.raises(TimeoutError):
        connection.recv(1)
    connection.settimeout(30)


def test_hold_delays_one_direction(link):
    network, worker, replica = link
    with network.apply_rule(Rule("hold", {("worker", "replica")})):
        worker.send(b"a")
        replica.send(b"b")
        assert worker.recv(1) == b"b"
        assert_silent(replica)
    assert replica.recv(1) == b"a"


def test_reset_closes_the_connection(link):
    network, worker, replica = link
    with network.apply_rule(Rule("reset", {("worker", "replica")})):
        worker.send(b"a")
        assert replica.recv(1) == b""


def test_rule_spares_other_nodes(link):
    network, worker, replica = link
    with network.apply_rule(Rule("hold", {("other", "replica")})):
        worker.send(b"a")
        assert replica.recv(1) == b"a"
