"""The big-M of an indicator must not round its side, which would lower the optimum and change the plan.

--control states the upper bound 1000 instead of 2e9.
"""

import pytest

from support.solves import solve_model

# Durations are minutes / 60. Lateness costs 5000 * (283 / 60 - 4.7) = 83.33333, and outsourcing 83.332.
MODEL = """Minimize
 cost: 5000 late_a + 5000 late_b + 83.332 outsourced
Subject To
 a_first: order = 1 -> {constraint}
 b_first: order = 0 -> a - b >= 6.416666666666667
 due_a: a - late_a <= 0
 due_b: b - late_b - 10 outsourced <= 4.7
Bounds
 a <= {upper_bound}
 b <= {upper_bound}
Binaries
 order outsourced
End
"""
CONSTRAINTS = [
    "b - a >= 4.716666666666667",
    "a - b <= -4.716666666666667",
    "b - a = 4.716666666666667",
    "b - a - 4.716666666666667 order >= 0",
]


@pytest.mark.parametrize("constraint", CONSTRAINTS)
def test_indicator_big_m_gains_from_rounding(directory, is_control, constraint):
    model_path, solution_path = directory / "model.lp", directory / "plan.sol"
    upper_bound = 1000 if is_control else 2e9
    model_path.write_text(MODEL.format(constraint=constraint, upper_bound=upper_bound))
    job = solve_model(directory, model_path, "--solution", solution_path)
    lines = map(str.split, solution_path.read_text().splitlines())
    values = {name: float(value) for name, value in lines}
    assert (job["status"], values.get("outsourced")) == ("optimal", 1)
    assert job["objective"] == pytest.approx(83.332, abs=1e-6)
    assert values["b"] - values.get("a", 0) >= 4.716666666666667 - 1e-9

    restarted = solve_model(directory, model_path, "--start", solution_path)
    assert restarted["objective"] == pytest.approx(83.332, abs=1e-6)
    assert solve_model(directory, model_path, "--cutoff", 83.3319)["status"] == "cutoff"
