"""P1: two continuous variables of gurobipy with one name are not solved as one without a message.

Each row has its own variable `overtime`, so `agency` is 0 at the optimum. With --control, their names differ.
"""

import pytest

from support.readers import REFUSED, solve_model

MODEL = """\\ LP format - for model browsing. Use MPS format to capture full model detail.
Minimize
  {objective}
Subject To
 early: overtime + agency >= 3
 {second_label}: {second_name} <= 1
Bounds
End
"""


@pytest.mark.xfail(reason="Gurobi writes the same file for one variable and for two", strict=True)
@pytest.mark.parametrize(
    ("objective", "second_label", "optimum"),
    [("agency", "late", 0), ("0.5 overtime + agency", "early", 1.5)],
)
def test_gurobi_columns_without_evidence_are_merged(
    directory, is_control, objective, second_label, optimum
):
    path = directory / "model.lp"
    name = "late_overtime" if is_control else "overtime"
    path.write_text(MODEL.format(objective=objective, second_label=second_label, second_name=name))
    outcome, messages = solve_model(directory, path)
    assert outcome in (optimum, REFUSED) or '"overtime"' in messages
