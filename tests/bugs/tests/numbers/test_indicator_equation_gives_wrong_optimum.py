"""Presolve excludes the optimum of an indicator equation with decimal coefficients and a wide integer column.

--control states the upper bound 1e6 instead of 1e8.
"""

import pytest

from support.solves import check_witness, solve_model

MODEL = """Minimize
 cost: y + w - 10 z
Subject To
 ratio: z = 1 -> 0.811 y - 2.19 w = 0
{further_rows}Bounds
 y <= {upper_bound}
 x <= 5
Generals
 y x
Binaries
 z w
End
"""
CASES = {
    "wrong_optimum": " spare: x <= 3\n",
    "false_infeasible": " low: z = 0 -> x <= 0\n high: z = 0 -> x >= 1\n",
}


@pytest.mark.parametrize("case", CASES)
def test_indicator_equation_gives_wrong_optimum(directory, is_control, case):
    model_path = directory / "model.lp"
    model_path.write_text(
        MODEL.format(further_rows=CASES[case], upper_bound=10**6 if is_control else 10**8)
    )
    witness_objective = check_witness(directory, model_path, {"x": 0, "y": 0, "w": 0, "z": 1})
    status = solve_model(directory, model_path)
    assert (status["status"], status["objective"]) == ("optimal", witness_objective), (
        f"expected optimal at {witness_objective}; actual {status['status']}, "
        f"objective={status['objective']}, bound={status['bound']}"
    )
