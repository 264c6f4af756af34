"""All solves for `--relax-rows` run on workers, and so count as running time."""

from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.sparse_lp import build_sparse_lp

LIMIT_SECONDS = 0.2


def test_time_limit_omits_preparation(directory):
    (directory / "model.lp").write_text(build_sparse_lp())
    options = [
        "--relax-rows",
        "d*",
        "--time-limit",
        LIMIT_SECONDS,
        "--data-dir",
        directory / "state",
    ]
    arguments = ["solve", directory / "model.lp", *options]
    first, resumed = (
        run_shunter(*arguments, timeout_seconds=900, temporary_directory=directory)
        for _ in range(2)
    )
    assert first["status"] == resumed["status"] == "time_limit"
    assert resumed["options"]["time_limit"] == first["elapsed_seconds"] + LIMIT_SECONDS


def test_job_without_workers_solves_nothing(directory):
    (directory / "model.lp").write_text(build_sparse_lp())
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        command = ["submit", directory / "model.lp", "--relax-rows", "d*"]
        job = require_success(cluster.run_command(*command, timeout_seconds=900))
    assert job["elapsed_seconds"] == 0
    assert [level["bound"] for level in job["levels"]] == [None, None]
