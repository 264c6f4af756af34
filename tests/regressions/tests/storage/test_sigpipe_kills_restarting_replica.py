"""A replica that restarts itself to adopt an override dies of SIGPIPE.

It is paused during the override, so clients and peers give up their connections to it. Needs
strace, which delays `execve` by 1 s to widen the race; SHUNTER_TEST_NO_DELAY=1 leaves strace out.
--control pauses the replica in the same way, without an override.
"""

import contextlib
import signal
import socket
import threading
import time

from support.base import describe_result, require_programs, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.sockets import split_address
from support.tracing import delay_exec

ROUND_COUNT, CLIENT_COUNT = 15, 8


def abandon_connections(cluster, replica_id, stop):
    """Acts as a client that closes each connection before the TLS handshake has ended."""
    address = split_address(cluster.get_address(replica_id))
    while not stop.wait(0.02):
        with contextlib.suppress(OSError), socket.create_connection(address, 1) as connection:
            connection.setblocking(False)
            options = {"server_hostname": address[0], "do_handshake_on_connect": False}
            with cluster.api.get_tls_context().wrap_socket(connection, **options) as stream:
                stream.do_handshake()


def run_round(cluster, is_control):
    """Returns the exit code of replica 3, or None if it runs."""
    process, stop = cluster.processes[3], threading.Event()
    log_path = cluster.get_log_path(3)
    start_count = log_path.read_text().count("coordinator started")

    def has_restarted():
        return log_path.read_text().count("coordinator started") > start_count

    with delay_exec(process):
        process.send_signal(signal.SIGSTOP)
        if is_control:
            time.sleep(2)
        else:
            cluster.kill_node(1)
            data_directory = cluster.get_data_directory(1)
            require_success(run_shunter("recover", "--data-dir", data_directory, "--force"))
            cluster.start_coordinator(1)
        cluster.api.wait_for_path("/readyz", [1, 2], 60)
        for _ in range(CLIENT_COUNT):
            threading.Thread(target=abandon_connections, args=(cluster, 3, stop)).start()
        try:
            process.send_signal(signal.SIGCONT)
            wait_until(lambda: process.poll() is not None or has_restarted(), 3)
        finally:
            stop.set()
    wait_until(
        lambda: (
            process.poll() is not None or cluster.api.request_json(3, "GET", "/readyz")[0] == 200
        ),
        60,
        "replica 3",
    )
    return process.poll()


def test_sigpipe_kills_restarting_replica(directory, is_control):
    require_programs("strace")
    with Cluster(directory, 3, command_timeout_seconds=150, request_timeout_seconds=12) as cluster:
        cluster.bootstrap_cluster()
        cluster.api.wait_for_path("/readyz")
        for index in range(ROUND_COUNT):
            exit_code = run_round(cluster, is_control)
            assert exit_code is None, describe_result(
                "replica 3 restarts in the same process", f"exit code {exit_code} in round {index}"
            )
