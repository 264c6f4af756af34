"""R1: a replica acknowledges writes while the blobs of its copied directory are only in the page cache."""

import os
import signal
from pathlib import Path

from support.base import require, require_programs
from support.cluster import Cluster

MODEL = "Minimize\n obj: x\nSubject To\n c: x >= 1\nEnd\n"


def test_restored_blobs_are_never_synced(directory):
    require_programs("strace")
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        model = cluster.write_file("model.lp", MODEL)
        cluster.submit_job(model)
        cluster.stop_node(1)
        blobs = list(cluster.get_data_directory(1).glob("blob-*"))
        require(blobs, "the directory has no blob")
        trace = directory / "trace"
        prefix = ["strace", "-f", "-qq", "-y", "-o", trace, "-e", "trace=fsync,fdatasync"]
        tracer = cluster.start_coordinator(1, prefix=prefix)
        try:
            cluster.submit_job(model)
        finally:
            children = Path(f"/proc/{tracer.pid}/task/{tracer.pid}/children").read_text()
            os.kill(int(children), signal.SIGKILL)
            tracer.wait(60)
    assert all(f"{path}>" in trace.read_text() for path in [*blobs, directory])
