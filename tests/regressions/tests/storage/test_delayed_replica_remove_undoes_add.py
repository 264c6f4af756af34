"""A delayed attempt of a `replica remove` that has succeeded must not undo a later `replica add`.

With --control, the delayed attempt is dropped.
"""

import contextlib
import http.client
import select
import socket
import threading
import time

from support.base import describe_result, find_free_ports, require
from support.cluster import Cluster
from support.commands import require_success
from support.sockets import split_address


def hold_request(listener, target_address, is_armed, is_held, may_deliver, is_control):
    """Relays one TLS handshake, then breaks the client's side and delays the request."""
    client = listener.accept()[0]
    with client, socket.create_connection(target_address) as server:
        while True:
            for source in select.select([client, server], [], [])[0]:
                data = source.recv(1 << 16)
                if source is client and is_armed.is_set():
                    client.close()
                    is_held.set()
                    if may_deliver.wait(20) and not is_control:
                        server.sendall(data)
                    return time.sleep(2)
                (server if source is client else client).sendall(data)


def test_delayed_replica_remove_undoes_add(directory, is_control):
    with Cluster(directory, 3, command_timeout_seconds=150, request_timeout_seconds=12) as cluster:
        cluster.bootstrap_cluster()
        cluster.api.wait_for_path("/readyz")
        leader_id = cluster.api.find_leader()
        replica_id, [port] = leader_id % 3 + 1, find_free_ports(1)
        events = is_armed, is_held, may_deliver = [threading.Event() for _ in range(3)]
        listener = socket.create_server(("127.0.0.1", port))
        arguments = (listener, split_address(cluster.get_address(leader_id)), *events, is_control)
        proxy = threading.Thread(target=hold_request, args=arguments, daemon=True)
        proxy.start()

        def send_removal(address, on_connected=lambda: None):
            headers = {
                "Authorization": f"Bearer {cluster.api.get_token()}",
                "Shunter-Request-Id": "remove",
            }
            connection = http.client.HTTPSConnection(
                address, context=cluster.api.get_tls_context(), timeout=20
            )
            connection.connect()
            time.sleep(0.3)
            on_connected()
            with contextlib.closing(connection), contextlib.suppress(OSError):
                connection.request("DELETE", f"/v1/replicas/{replica_id}", headers=headers)
                return connection.getresponse().status

        send_removal(f"127.0.0.1:{port}", is_armed.set)
        require(is_held.wait(5), "the proxy did not hold the first attempt")
        require(send_removal(cluster.get_address(leader_id)) == 204, "the second attempt failed")
        cluster.kill_node(replica_id)
        cluster.erase_disk(replica_id)
        cluster.add_replica(replica_id)
        may_deliver.set()
        proxy.join()
        actual = [
            replica["id"] for replica in require_success(cluster.run_command("status"))["replicas"]
        ]
    assert actual == [1, 2, 3], describe_result("the members [1, 2, 3]", actual)
