"""The LP that derives a default penalty does not count as running time."""

from support.solves import run_shunter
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
    first, resumed = (run_shunter(directory, *arguments, timeout_seconds=900) for _ in range(2))
    assert first["status"] == resumed["status"] == "time_limit"
    # That LP takes 2e10 estimated cycles.
    assert first["elapsed_seconds"] > 5 * LIMIT_SECONDS
    # The resumed run reuses the penalty, and deducts the rest of its preparation.
    assert resumed["options"]["time_limit"] < first["elapsed_seconds"] + LIMIT_SECONDS - 1e-4
