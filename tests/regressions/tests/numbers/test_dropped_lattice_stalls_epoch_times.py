"""Six integer times in epoch seconds, with costs in thirds, are solved at once.

With --control, the times count from 0. The coefficients of each row sum to 0, so the plans are the same.
"""

from fractions import Fraction

import pytest

from support.audits import assert_not_refuted, export_audit
from support.cpu_time import solve_within_cpu_limit
from support.progress import write_model

EPOCH_SECONDS, WEEK_SECONDS = 1_700_000_000, 604_800
NAMES = [f"time{index}" for index in range(6)]
COSTS = [4 / 3, 2 / 3, -23 / 3, 0, 20 / 3, -1]
ROWS = [
    ([4, 2, -9, 0, 0, 3], 832),
    ([0, 0, 3, 0, 0, -3], 200),
    ([0, 0, 0, -4, 4, 0], -1395),
    ([0, 0, -10, 0, 10, 0], 400),
    ([1, 5, 0, -1, 0, -5], -46),
    ([4, 0, 0, -2, 2, -4], 781),
]


def list_terms(coefficients):
    return [term for term in zip(coefficients, NAMES, strict=True) if term[0]]


def write_timetable(directory, origin, costs=COSTS):
    rows = [(list_terms(coefficients), ">=", side) for coefficients, side in ROWS]
    bounds = [f"{origin} <= {name} <= {origin + WEEK_SECONDS}" for name in NAMES]
    return write_model(directory / "model.lp", list_terms(costs), rows, bounds, generals=NAMES)


def test_dropped_lattice_stalls_epoch_times(directory, is_control):
    path = write_timetable(directory, 0 if is_control else EPOCH_SECONDS)
    job, _ = solve_within_cpu_limit(directory, 10, path, "--threads", 1)
    assert job["status"] == "optimal", [job[key] for key in ("status", "objective", "bound")]
    assert job["objective"] == pytest.approx(2035 / 3, abs=2e-6)


@pytest.mark.parametrize("denominator", [3, 7, 60])
def test_corrected_lattice_admits_own_optimum(directory, denominator):
    """In epoch milliseconds, the decimal costs move each objective by many slacks of the lattice."""
    origin = 1000 * EPOCH_SECONDS
    costs = [round(3 * cost) / denominator for cost in COSTS]
    optimum = 2035 / denominator + float(origin * sum(Fraction(repr(cost)) for cost in costs))
    path = write_timetable(directory, origin, costs)
    job, _ = solve_within_cpu_limit(directory, 10, path, "--threads", 1)
    assert job["status"] == "optimal", [job[key] for key in ("status", "objective", "bound")]
    assert job["objective"] == pytest.approx(optimum, abs=1e-8)
    assert job["bound"] <= job["objective"]
    job, export_path = export_audit(directory, path, f"--cutoff={job['objective']!r}")
    assert job["status"] == "optimal"
    assert_not_refuted(export_path)
