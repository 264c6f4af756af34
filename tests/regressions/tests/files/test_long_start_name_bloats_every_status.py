"""An unknown name in a start is stored whole in the ledger, twice, and returned in every status."""

import gzip

from support.cluster import Cluster
from support.memory import read_peak_memory_mib

MAX_STATUS_BYTES = 1 << 20


def test_long_start_name_bloats_every_status(directory, is_control):
    model, start = directory / "model.lp", directory / "start.sol.gz"
    model.write_text("Minimize\n obj: x\nSubject To\n c: x >= 3\nGeneral\n x\nEnd\n")
    start.write_bytes(gzip.compress(b"x 3\n" + b"a" * (20 if is_control else 20 << 20) + b" 1\n"))
    with Cluster(directory) as cluster:
        leader_id = cluster.bootstrap_cluster()["leader_id"]
        for _ in range(3):
            result = cluster.try_command("submit", model, "--start", start)
            if result["exit_code"] not in (0, 2):
                raise AssertionError(f"expected a job or a refusal; actual {result.get('message')}")
        _, body = cluster.api.send_request(leader_id, "GET", "/v1/jobs")
        follower_mib = read_peak_memory_mib(cluster.processes[leader_id % 3 + 1])
        assert len(body) < MAX_STATUS_BYTES, (
            f"expected a job list below {MAX_STATUS_BYTES} bytes after 3 starts of {start.stat().st_size} "
            f"bytes; actual {len(body)} bytes, and a peak of {follower_mib} MiB on a follower"
        )
