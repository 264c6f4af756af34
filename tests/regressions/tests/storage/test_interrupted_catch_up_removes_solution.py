"""O8: a replica whose catch-up is interrupted has already removed the solution of a live job, so
`recover --solution` extracts nothing from its disk, and reports no damage.

A limit on the file size interrupts the catch-up. With --control, the replica is not started.
"""

from support.base import describe_result, require, require_programs, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter, try_shunter

#: A solution with over 10,000 nonzeros is stored as a blob.
COLUMN_COUNT = 50_000
MAX_FILE_BYTES = 100_000


def write_start(directory, offset):
    """The integer `y` needs rounding, so the solution does not share the blob of the start."""
    path = directory / f"start-{offset}.sol"
    values = "".join(f"c{i} {offset + i / 65536}\n" for i in range(COLUMN_COUNT))
    path.write_text(f"y 1.0000000001\n{values}")
    return path


def test_interrupted_catch_up_removes_solution(directory, is_control):
    require_programs("prlimit")
    terms = "\n + ".join(f"c{i}" for i in range(COLUMN_COUNT)) + " + y"
    model_path, other_path = directory / "model.lp", directory / "other.lp"
    for side, path in enumerate([model_path, other_path], start=1):
        path.write_text(
            f"Minimize\n {terms}\nSubject To\n r: {terms} >= {side}\nGeneral\n y\nEnd\n"
        )
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        job_id = cluster.submit_job(model_path, "--start", write_start(directory, 2))
        wait_until(
            lambda: not any(r["lag_entry_count"] for r in cluster.wait_until_healthy()["replicas"]),
            20,
            "replicas without lag",
        )
        cluster.stop_node(3)
        recover = ["recover", "--data-dir", cluster.get_data_directory(3)]
        recover += ["--solution", directory / "recovered.sol"]
        expected = require_success(run_shunter(*recover))["objective"]

        cluster.wait_until_healthy([1, 2])
        job = cluster.try_command("update", job_id, "--start", write_start(directory, 1))
        require(job.get("objective", expected) < expected, f"no improvement: {job}")
        # A `delete` causes a snapshot, as 64 MiB of writes do.
        log_paths = [cluster.get_data_directory(index) / "log" for index in (1, 2)]
        inodes = {path: path.stat().st_ino for path in log_paths}
        other_id = cluster.submit_job(other_path)
        for command in "cancel", "delete":
            require_success(cluster.run_command(command, other_id))
        wait_until(lambda: all(path.stat().st_ino != inode for path, inode in inodes.items()), 20)

        if not is_control:
            cluster.start_coordinator(3, prefix=["prlimit", f"--fsize={MAX_FILE_BYTES}"]).wait(60)
        result = try_shunter(*recover)
        assert result.get("objective") == expected, describe_result(expected, result)
