"""What the design promises about the load of the leader and the footprint of a worker."""

import random
import re
from pathlib import Path

from helpers import ENDLESS_MODEL, get_path, get_status, run_json, submit_count, wait_until

from faultcheck.disk_faults import write_large_model

CACHE_FILE_LIMIT = 16


def read_metric(cluster, replica, name):
    text = get_path(cluster, replica, "/metrics")[1]
    return float(re.search(rf"^shunter_{name} (\S+)$", text, re.MULTILINE)[1])


def list_mapped_files(worker, directory):
    lines = Path(f"/proc/{worker.process.pid}/maps").read_text().splitlines()
    return {line.split()[4] for line in lines if str(directory) in line}


def test_leader_load_does_not_follow_the_node_rate(cluster, tmp_path):
    job_id = submit_count(cluster, tmp_path, ENDLESS_MODEL)
    node_count = 5_000_000
    wait_until(lambda: get_status(cluster, job_id)["node_count"] > node_count, timeout_seconds=300)
    node_count = run_json(cluster, "cancel", job_id)["node_count"]
    for name, limit in (("worker_messages_total", 0.001), ("checkpoint_bytes_total", 0.1)):
        total = read_metric(cluster, wait_until(cluster.find_leader), name)
        assert 0 < total < limit * node_count


def test_worker_cache_keeps_the_latest_files(cluster, tmp_path):
    for seed in range(CACHE_FILE_LIMIT + 4):
        # Small models are not cached.
        write_large_model(tmp_path / "model.mps", random.Random(seed), column_count=10_000)
        assert run_json(cluster, "solve", str(tmp_path / "model.mps"))["status"] == "optimal"
    paths = [path for path in cluster.workers[0].data_directory.rglob("*") if path.is_file()]
    blob_paths = [path for path in paths if re.search("[0-9a-f]{64}", path.name)]
    assert 0 < len(blob_paths) <= CACHE_FILE_LIMIT and len(paths) <= CACHE_FILE_LIMIT + 4


def test_workers_with_one_cache_map_one_copy_of_the_model(cluster, tmp_path, banded_model):
    first = cluster.workers[0]
    second = cluster.create_worker(thread_count=1)
    second.command[second.command.index(str(second.data_directory))] = str(first.data_directory)
    second.start()
    run_json(cluster, "submit", str(banded_model.path))
    wait_until(
        lambda: (
            list_mapped_files(first, first.data_directory)
            & list_mapped_files(second, first.data_directory)
        )
    )
