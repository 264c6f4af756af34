"""Six integers of up to 1e8, with costs in sevenths, are solved with their optimum as the cutoff.

With --control, the cutoff is 0.001 higher.
"""

from support.cpu_time import solve_within_cpu_limit
from support.progress import write_model

NAMES = [f"time{index}" for index in range(6)]
COST_NUMERATORS = [-11, 14, -5, 1, 21, -20]
ROWS = [
    ([0, 0, -2, 2, 0, 0], ">=", 176),
    ([-11, 4, -1, 8, 0, 0], ">=", 819),
    ([0, 3, 0, -2, 7, -8], ">=", -1173),
    ([0, 1, -4, -1, 0, 4], ">=", 554),
    ([1, -4, 5, -2, 0, 0], ">=", -241),
    ([0, 0, 1, -1, 0, 0], "=", -92),
]
OPTIMUM = -306.5714285714285


def list_terms(coefficients):
    return [term for term in zip(coefficients, NAMES, strict=True) if term[0]]


def test_cutoff_at_tied_optimum_stalls(directory, is_control):
    costs = list_terms([numerator / 7 for numerator in COST_NUMERATORS])
    rows = [(list_terms(coefficients), relation, side) for coefficients, relation, side in ROWS]
    bounds = [f"0 <= {name} <= 100000000" for name in NAMES]
    path = write_model(directory / "model.lp", costs, rows, bounds, generals=NAMES)
    cutoff = OPTIMUM + 0.001 * is_control
    job, _ = solve_within_cpu_limit(directory, 10, path, "--threads", 1, f"--cutoff={cutoff}")
    assert job["status"] == "optimal", [job[key] for key in ("status", "objective", "bound")]
