"""The audit checker refutes a correct optimum if a coefficient is at most 1e-9, or at least 1e15.

With --control, the coefficients are 1e-8 and 1e14.
"""

import pytest

from support.audits import assert_not_refuted, export_audit, run_audit_checker
from support.base import require

# The model, the triggering coefficient, that of the control, and the optimum for a coefficient.
CASES = {
    "unit_conversion": (
        "Minimize\n obj: g + 5 z\nSubject To\n d: {} x - g = 0\n e: x + 100000 z >= 3500000\n",
        1e-9,
        1e-8,
        lambda coefficient: 3.5e6 * coefficient,
    ),
    "capacity": (
        "Maximize\n obj: x + 5 z\nSubject To\n d: {} x + z <= 2.5\nBounds\n x <= 1e10\n",
        1e-9,
        1e-8,
        lambda coefficient: 2.5 / coefficient,
    ),
    "dropped_by_highs": (
        "Minimize\n obj: g + 5 z\nSubject To\n d: {} x - g = 0\n e: x + 100000 z >= 3.5e10\n",
        1e-13,
        1e-8,
        lambda coefficient: 3.5e10 * coefficient,
    ),
    "big_m": (
        "Minimize\n obj: 100 z + 2 x + 5 y\nSubject To\n d: x + y >= 70\n m: x - {} z <= 0\n"
        "Bounds\n z <= 1\n",
        1e15,
        1e14,
        lambda _: 240,
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_audit_refutes_extreme_coefficients(directory, is_control, name):
    text, coefficient, control_coefficient, compute_optimum = CASES[name]
    coefficient = control_coefficient if is_control else coefficient
    model_path = directory / "model.lp"
    model_path.write_text(text.format(coefficient) + "General\n z\nEnd\n")
    job, export_path = export_audit(directory, model_path, "--feasibility-tolerance", 0)
    require(job["objective"] == pytest.approx(compute_optimum(coefficient)), f"wrong result: {job}")
    # The allowance of a small coefficient moves the optimum of the default solve.
    for path in export_path, export_audit(directory, model_path)[1]:
        if name == "dropped_by_highs":
            assert_not_refuted(path)
        else:
            assert run_audit_checker(path) == (0, "")
