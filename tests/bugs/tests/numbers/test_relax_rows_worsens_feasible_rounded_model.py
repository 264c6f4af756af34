"""`--relax-rows` returns a costlier plan for a model that is feasible within the tolerance.

--control omits `--relax-rows`.
"""

from pathlib import Path

import pytest

from support.solves import solve_model

MODEL_PATH = Path(__file__).parent / "data/relax_rows_worsens_feasible_rounded_model/model.lp"


@pytest.mark.xfail(
    reason="The default penalty rises to reduce a violation within the tolerance",
    strict=False,
    raises=AssertionError,
)
def test_relax_rows_worsens_feasible_rounded_model(directory, is_control):
    expected = solve_model(directory, MODEL_PATH)
    result = solve_model(directory, MODEL_PATH, *([] if is_control else ["--relax-rows", "d*"]))
    assert expected["status"] == result["status"] == "optimal"
    true_cost = result["plan"]["true_cost"] if result["plan"] else result["objective"]
    assert true_cost == pytest.approx(expected["objective"], rel=1e-5)
