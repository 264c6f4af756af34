"""A shortage of 0.003 keeps its charge, although unrelated fixings of 0.333333 sum to 0.999999."""

import pytest

from support.solves import solve_model

# The capacity is 500 and the demand 500.003, whatever the values of `a`, `b` and `c`.
MODEL = """\
Minimize
 100 open + flow {shortage_cost}
Subject To
 sum: a + b + c = 1
 demand: flow {shortage} >= 500.003
 link: flow - 5000 share <= 0
 cap: share - 0.1 open <= 0
 blend: flow - a >= 0
Binaries
 open
End
"""


@pytest.mark.parametrize("is_relaxed", [False, True])
def test_rounded_fixing_erases_real_shortage(directory, is_control, is_relaxed):
    model_path, fix_path = directory / "model.lp", directory / "fix.sol"
    cost, term = ("", "") if is_relaxed else ("+ 10000 shortage", "+ shortage")
    model_path.write_text(MODEL.format(shortage_cost=cost, shortage=term))
    values = [0.25, 0.25, 0.5] if is_control else [0.333333] * 3
    fix_path.write_text(
        "".join(f"{name} {value}\n" for name, value in zip("abc", values, strict=True))
    )
    options = ["--relax-rows", "demand=10000"] if is_relaxed else []
    job = solve_model(directory, model_path, "--fix", fix_path, *options)
    assert job["objective"] == pytest.approx(630, abs=0.01), job["plan"]
