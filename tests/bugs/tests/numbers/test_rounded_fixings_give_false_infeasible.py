"""A model whose first periods are fixed at an optimal plan, rounded to 6 decimals, is `infeasible`.

--control gives the first test its witness as a start, and the second the unrounded fixings.
"""

from pathlib import Path

import pytest

from support.base import require
from support.solves import run_shunter, solve_model, write_solution

DATA_DIRECTORY = Path(__file__).parent / "data" / "rounded_fixings_give_false_infeasible"


def read_values(path):
    return {name: float(value) for name, value in map(str.split, path.read_text().splitlines())}


def require_feasible(directory, model_path, solution_path):
    result = run_shunter(directory, "check", model_path, solution_path)
    require(result["feasible"], f"check refuses the witness: {result}")


def test_rounded_bounds_give_false_infeasible(directory, is_control):
    model_path, witness_path = DATA_DIRECTORY / "network.lp", DATA_DIRECTORY / "network.sol"
    require_feasible(directory, model_path, witness_path)
    job = solve_model(directory, model_path, *(["--start", witness_path] if is_control else []))
    assert job["status"] == "optimal"


def test_rounded_fixings_give_false_infeasible(directory, is_control):
    model_path, witness_path = DATA_DIRECTORY / "blend.lp", DATA_DIRECTORY / "blend.sol"
    require_feasible(directory, model_path, witness_path)
    witness, names = read_values(witness_path), read_values(DATA_DIRECTORY / "blend.fix")
    fixings = {name: round(witness.get(name, 0), 13 if is_control else 6) for name in names}
    job = solve_model(
        directory, model_path, "--fix", write_solution(directory / "fix.sol", fixings)
    )
    assert job["status"] == "optimal"


@pytest.mark.xfail(
    reason="A fixed value with 3 places is exact", strict=True, raises=AssertionError
)
def test_fixing_rounded_to_short_value_is_infeasible(directory):
    """The fixings are an optimal plan, rounded to 6 places. That turns 0.03800036 into 0.038."""
    model_path = DATA_DIRECTORY / "power_flow.lp"
    job = solve_model(directory, model_path, "--fix", model_path.with_suffix(".fix"))
    assert job["status"] == "optimal"
