"""U1: the export sends bytes while it reads the archives, so that the client does not time out.

Needs strace, which delays each read of an archive until the first byte has arrived.
"""

import contextlib
import json
import subprocess

from support.base import require_programs, wait_until
from support.cluster import Cluster
from support.commands import require_success

#: Its tree grows fast.
MODEL = """Minimize
 x
Subject To
 31013 x - 41014 y - 51015 z = 0
Bounds
 x >= 1
Generals
 x y z
End
"""
CLIENT_TIMEOUT_SECONDS = 30


def test_audit_export_times_out_before_first_byte(directory, monkeypatch):
    require_programs("strace")
    monkeypatch.setenv("SHUNTER_LOG", "info,shunter_coordinator::audit_archives=debug")
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker(thread_count=2)
        job_id = cluster.submit_job(cluster.write_file("model.lp", MODEL), "--audit")

        def list_blobs():
            return set(cluster.get_data_directory(1).glob("blob-*"))

        wait_until(lambda: cluster.run_command("status", job_id)["node_count"], 60, "a node")
        earlier_blobs = list_blobs()

        def count_archives():
            return cluster.get_log_path(1).read_text().count("archived_count=")

        earlier_count = count_archives()
        wait_until(lambda: count_archives() >= earlier_count + 2, 180, "2 more archives")
        require_success(cluster.run_command("cancel", job_id))
        # The restart empties the cache of blobs.
        cluster.stop_node(1)
        cluster.start_coordinator(1)
        cluster.wait_until_healthy()
        command = ["strace", "-f", "-e", "trace=read", "-e", "inject=read:delay_enter=600s"]
        command += [f"--trace-path={path}" for path in list_blobs() - earlier_blobs]
        command += ["-p", str(cluster.processes[1].pid)]
        headers = {"Authorization": f"Bearer {cluster.api.get_token()}"}
        with contextlib.closing(cluster.api.open_connection(1, CLIENT_TIMEOUT_SECONDS)) as client:
            tracer = subprocess.Popen(command, stderr=(log_path := directory / "strace").open("w"))
            try:
                wait_until(lambda: "attached" in log_path.read_text(), 30, "strace")
                client.request("GET", f"/v1/jobs/{job_id}/audit", headers=headers)
                response = client.getresponse()
                assert response.read(2) == b"  "
            finally:
                tracer.kill()
                tracer.wait()
            types = [json.loads(line)["type"] for line in response.read().splitlines()]
    assert (types[0], types[-1]) == ("header", "end")
