"""A mock worker that closes a leaf without a search, so that a real worker refutes it and the job is retired."""

import contextlib
import json
import re
import socket
import ssl
import struct
import time

from support.base import wait_until
from support.commands import require_success

MIN_VERSION, MAX_VERSION = 5, 6
EMPTY_LOAD = {
    "assignment_count": 0,
    "finished_release_serial": 0,
    "open_node_count": 0,
    "idle_thread_count": 0,
    "prefetch_count": 0,
    "lowest_depth": 0,
    "is_root_solved": False,
    "lowest_bound": float("inf"),
}


def encode_value(value):
    """Returns the MessagePack form of `value`."""
    if value is None or isinstance(value, bool):
        return {None: b"\xc0", False: b"\xc2", True: b"\xc3"}[value]
    if isinstance(value, int):
        return struct.pack(">BQ", 0xCF, value)
    if isinstance(value, float):
        return struct.pack(">Bd", 0xCB, value)
    if isinstance(value, str):
        return struct.pack(">BI", 0xDB, len(value)) + value.encode()
    if isinstance(value, bytes):
        return struct.pack(">BI", 0xC6, len(value)) + value
    if isinstance(value, list):
        return struct.pack(">BI", 0xDD, len(value)) + b"".join(map(encode_value, value))
    pairs = (encode_value(key) + encode_value(item) for key, item in value.items())
    return struct.pack(">BI", 0xDF, len(value)) + b"".join(pairs)


class FaultyWorker:
    """Joins the only running job of a cluster with one replica. It never asks for a leaf."""

    def __init__(self, cluster, job_id, process_id):
        credentials = cluster.config_path.parent / "credentials"
        context = ssl.create_default_context(cafile=credentials / "ca.pem")
        context.load_cert_chain(credentials / "worker.pem")
        connection = socket.create_connection(("127.0.0.1", cluster.ports[1]), timeout=30)
        self.stream = context.wrap_socket(connection, server_hostname="coordinator.shunter.invalid")
        cluster_id = int(re.search(r'cluster_id = "(\w+)"', cluster.config_path.read_text())[1], 16)
        greeting = struct.pack(
            "<I16sBI", MAX_VERSION, cluster_id.to_bytes(16, "little"), 2, MIN_VERSION
        )
        self.stream.sendall(b"SHNT" + greeting)
        self.send_message({"Join": {"avoided_address": None, "assumed_state": None}})
        second = {"secs": 1, "nanos": 0}
        pacing = dict.fromkeys(
            ["heartbeat_interval", "checkpoint_interval", "load_interval"], second
        )
        pacing |= {"open_node_limit_per_thread": 1, "best_first_limit_per_thread": 1}
        description = {"process_id": process_id, "name": "faulty", "thread_count": 1, "cache_id": 7}
        self.send_message(
            {"description": description, "pacing": pacing, "stored_blobs": [], "job": None}
        )
        received = b""
        while not (match := re.search(rb"SetJob.*?\xa5epoch([\x00-\x7f])", received, re.DOTALL)):
            self.send_message("Heartbeat")
            received += self.stream.recv(1 << 16)
        self.run_id = {"job_id": int(job_id), "epoch": match[1][0]}
        self.process_id, self.sequence = process_id, 0

    def send_message(self, message):
        payload = encode_value(message)
        self.stream.sendall(struct.pack("<I", len(payload)) + payload)

    def close_leaf(self, leaf_id, search_seconds, cutoff=float("inf")):
        seconds = dict.fromkeys(["heuristics", "racing", "waiting", "discarded"], 0.0)
        batch = {
            "worker": self.process_id,
            "sequence": self.sequence,
            "refinements": [{"leaf_id": leaf_id, "subtree": b"\x00", "cutoff": cutoff}],
            "statistics": {
                "node_count": 1,
                "uncertified_bound_count": 0,
                "thread_seconds": {"search": search_seconds, **seconds},
            },
        }
        report = {"batch": batch, "released_leaves": [], "unsolvable_leaves": []}
        self.send_message({"Checkpoint": [self.run_id, report, EMPTY_LOAD]})
        self.sequence += 1


def list_open_leaves(cluster, job_id):
    path = cluster.directory / "audit.jsonl"
    require_success(cluster.run_command("audit", job_id, "--output", path))
    lines = (json.loads(line) for line in path.read_text().splitlines())
    ids = [line["leaf_id"] for line in lines if line["type"] == "open_leaf"]
    return [int(leaf_id, 16).to_bytes(16, "little") for leaf_id in ids]


def retire_job(cluster, job_id):
    """Refutes a leaf of the only active job, which needs `--audit` and a large tree. Leaves no worker."""

    def get_job():
        return cluster.api.get_status(job_id)

    def try_refutation():
        cluster.start_worker("repeater")
        wait_until(lambda: get_job()["open_node_count"] > 10, 120, "a tree")
        cluster.stop_node("repeater")
        if len(leaf_ids := list_open_leaves(cluster, job_id)) < 2:
            return False
        # On a loaded machine the leader can drop the mock or its check, and the caller tries again.
        with contextlib.suppress(OSError):
            worker = FaultyWorker(cluster, job_id, time.time_ns())
            with worker.stream:
                worker.close_leaf(leaf_ids[0], 0.0)
                node_count = get_job()["node_count"]
                cluster.start_worker("repeater")

                def is_refuted():
                    job = get_job()
                    # Search time earns a repetition, which needs a checkpoint of the real worker.
                    if job["node_count"] > node_count + 1:
                        worker.close_leaf(leaf_ids[0], 3.0)
                    worker.send_message("Heartbeat")
                    return "earlier_result" in job

                wait_until(is_refuted, 20)
        if "repeater" in cluster.processes:
            cluster.stop_node("repeater")
        return "earlier_result" in get_job()

    wait_until(try_refutation, 300, "a refuted leaf")
    return get_job()
