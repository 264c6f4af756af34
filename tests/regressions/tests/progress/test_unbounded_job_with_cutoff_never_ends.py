"""Solve an unbounded maximization of 599 rows with a cutoff. --control leaves the cutoff out."""

from pathlib import Path

import pytest

from support.cpu_time import solve_within_cpu_limit

#: 50 s on each of two threads.
CPU_SECONDS = 100


def test_unbounded_job_with_cutoff_never_ends(directory, is_control):
    options = [] if is_control else ["--cutoff=-5038.25"]
    path = Path(__file__).parent / "data/unbounded_job_with_cutoff_never_ends" / "model.mps.gz"
    status, _ = solve_within_cpu_limit(directory, CPU_SECONDS, path, "--threads", 2, *options)
    # Without a solution within the cutoff, infeasible_or_unbounded is correct too.
    is_correct = status["status"] == "unbounded" or (
        status["status"] == "infeasible_or_unbounded" and status["objective"] is None
    )
    assert is_correct, (
        f"expected unbounded; actual {status['status']}, objective={status['objective']}, after {status['elapsed_seconds']:.1f} s"
    )


@pytest.mark.parametrize("seed", range(3))
def test_one_thread_reaches_cutoff_along_ray(directory, seed):
    """Without a second thread, no concurrent heuristic can find the solution."""
    path = Path(__file__).parent / "data/unbounded_job_with_cutoff_never_ends" / "model.mps.gz"
    options = ["--cutoff=-5038.25", "--threads", 1, "--seed", seed]
    status, _ = solve_within_cpu_limit(directory, CPU_SECONDS / 2, path, *options)
    assert status["status"] == "unbounded"
    assert status["objective"] >= -5038.25
