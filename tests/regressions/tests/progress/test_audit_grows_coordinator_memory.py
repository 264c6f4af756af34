"""The refinements of an audited job move from memory to blobs, and stay in its export."""

import json
import re
import signal

from support.base import wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter

MAX_RESIDENT_NODE_COUNT = 4096


def export_refinements(cluster, job_id):
    """Returns the refinements, after checking that they lead from the root to the open leaves."""
    path = cluster.directory / "audit.jsonl"
    require_success(cluster.run_command("audit", job_id, "--output", path))
    header, *lines, end = map(json.loads, path.read_text().splitlines())
    refinements = [line for line in lines if line["type"] == "refinement"]
    open_ids = {header["root_leaf_id"]}
    for refinement in refinements:
        open_ids.remove(refinement["leaf_id"])
        open_ids.update(node["leaf_id"] for node in refinement["nodes"] if node["kind"] == "open")
    assert open_ids == {line["leaf_id"] for line in lines if line["type"] == "open_leaf"}
    assert end["refinement_count"] == len(refinements)
    return refinements


def test_audit_grows_coordinator_memory(directory, monkeypatch):
    monkeypatch.setenv("SHUNTER_LOG", "info,shunter_coordinator::audit_archives=debug")
    model = directory / "model.mps"
    require_success(run_shunter("generate", "knapsack", "--preset", "hour", "--output", model))
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker(thread_count=8)
        job_id = cluster.submit_job(model, "--audit")

        def list_archived_counts():
            """Returns the number of refinements in blobs after each commit of an archive."""
            logs = (cluster.get_log_path(index).read_text() for index in cluster.replica_ids)
            return [int(count) for count in re.findall(r"archived_count=(\d+)", "".join(logs))]

        assert wait_until(lambda: len(list_archived_counts()) >= 3, 300, interval_seconds=0.5)
        require_success(cluster.run_command("cancel", job_id))
        expected = export_refinements(cluster, job_id)

        def count_resident_nodes():
            return sum(len(line["nodes"]) for line in expected[max(list_archived_counts()) :])

        assert wait_until(lambda: count_resident_nodes() < MAX_RESIDENT_NODE_COUNT, 60)
        leader_id = cluster.wait_until_healthy()["leader_id"]
        cluster.stop_node(leader_id, signal.SIGKILL)
        cluster.erase_disk(leader_id)
        cluster.start_coordinator(leader_id)
        cluster.wait_until_healthy()
        assert export_refinements(cluster, job_id) == expected
