"""One submit with a gzip start of 0.8 MB, within all stated limits, aborts two of three coordinators."""

import gzip
import random

from support.cluster import Cluster
from support.commands import require_success

MEMORY_LIMIT_BYTES = 2_000_000_000
LINE_COUNT, LINE_BYTES = 3200, 1 << 16


def write_start(path, has_empty_cells):
    """The random comments keep the compression ratio below the limit of 300."""
    generator = random.Random(1)
    line = b"," * LINE_BYTES if has_empty_cells else b"# " + b"-" * LINE_BYTES
    with gzip.open(path, "wb") as file:
        file.write(b"name,value\nx,3\n")
        for _ in range(LINE_COUNT):
            file.write(line + b"\n# " + generator.randbytes(130).hex().encode() + b"\n")


def test_small_csv_start_aborts_quorum(directory, is_control):
    model, start = directory / "model.lp", directory / "start.csv.gz"
    model.write_text("Minimize\n obj: x\nSubject To\n c: x >= 3\nGeneral\n x\nEnd\n")
    write_start(start, not is_control)
    with Cluster(directory) as cluster:
        for replica_id in cluster.replica_ids:
            cluster.start_coordinator(
                replica_id, prefix=["prlimit", "--core=0", f"--data={MEMORY_LIMIT_BYTES}"]
            )
        require_success(cluster.run_command("bootstrap"))
        cluster.wait_until_healthy()
        result = cluster.try_command("submit", model, "--start", start)
        exited_ids = cluster.list_exited_replicas()
        assert not exited_ids and result["exit_code"] in (0, 2), (
            f"expected a job or a refusal for {start.stat().st_size} bytes, and no exit; actual "
            f"{result.get('error', 'a job')}, and the replicas {exited_ids} aborted"
        )
