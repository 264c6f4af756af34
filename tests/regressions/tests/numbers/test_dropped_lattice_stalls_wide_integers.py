"""Five integers of up to 1e8, with costs in thirds, are solved at once.

With --control, the costs are three times as large, and so integers.
"""

from support.cpu_time import solve_within_cpu_limit
from support.progress import write_model

NAMES = [f"time{index}" for index in range(5)]
COST_NUMERATORS = [-2, -9, -15, -20, 46]
ROWS = [
    ([0, -3, -5, -5, 13], 2379),
    ([1, 7, -3, -5, 0], -309),
    ([1, 2, 0, 0, -3], -722),
    ([-3, -4, 8, -1, 0], 888),
    ([0, -3, -5, -2, 10], 1677),
]


def list_terms(coefficients):
    return [term for term in zip(coefficients, NAMES, strict=True) if term[0]]


def test_dropped_lattice_stalls_wide_integers(directory, is_control):
    denominator = 1 if is_control else 3
    costs = list_terms([numerator / denominator for numerator in COST_NUMERATORS])
    rows = [(list_terms(coefficients), ">=", side) for coefficients, side in ROWS]
    bounds = [f"0 <= {name} <= 100000000" for name in NAMES]
    path = write_model(directory / "model.lp", costs, rows, bounds, generals=NAMES)
    job, _ = solve_within_cpu_limit(directory, 5, path, "--threads", 1)
    assert job["status"] == "optimal", [job[key] for key in ("status", "objective", "bound")]
