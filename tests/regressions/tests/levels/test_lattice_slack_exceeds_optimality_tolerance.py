"""The bound of an optimal job with a relaxed row is within the optimality tolerance.

With --control, no row is relaxed, so that no earlier level supplies an incumbent.
"""

from fractions import Fraction

import pytest

from support.cpu_time import solve_within_cpu_limit


@pytest.mark.xfail(
    reason="The slack of the objective lattice is the optimality tolerance plus a rounding error",
    raises=AssertionError,
    strict=True,
)
def test_lattice_slack_exceeds_optimality_tolerance(directory, is_control):
    path = directory / "model.lp"
    path.write_text("Minimize\n - x\nSubject To\n demand: 2 x = 11\nEnd\n")
    options = ["--threads", 1, "--feasibility-tolerance=1e-6"]
    options += [] if is_control else ["--relax-rows=demand"]
    job, _ = solve_within_cpu_limit(directory, 20, path, *options)
    assert job["status"] == "optimal"
    assert Fraction(str(job["objective"])) - Fraction(str(job["bound"])) <= Fraction("1e-6"), job
