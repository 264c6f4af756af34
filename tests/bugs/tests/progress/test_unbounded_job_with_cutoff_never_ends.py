"""Solve an unbounded maximization of 599 rows with a cutoff. --control leaves the cutoff out."""

from pathlib import Path

from support.up_cluster import run_json

TIME_LIMIT_SECONDS = 500


def test_unbounded_job_with_cutoff_never_ends(directory, is_control):
    options = [] if is_control else ["--cutoff=-5038.25"]
    status = run_json(
        [
            "solve",
            Path(__file__).parent / "data/unbounded_job_with_cutoff_never_ends" / "model.mps.gz",
            "--threads",
            2,
            "--data-dir",
            directory / "data",
            "--time-limit",
            TIME_LIMIT_SECONDS,
            *options,
        ],
        TIME_LIMIT_SECONDS + 60,
    )
    # Without a solution within the cutoff, infeasible_or_unbounded is correct too.
    is_correct = status["status"] == "unbounded" or (
        status["status"] == "infeasible_or_unbounded" and status["objective"] is None
    )
    assert is_correct, (
        f"expected unbounded; actual {status['status']}, objective={status['objective']}, after {status['elapsed_seconds']:.1f} s"
    )
