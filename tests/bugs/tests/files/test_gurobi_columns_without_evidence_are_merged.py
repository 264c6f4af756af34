"""P1: two continuous variables of gurobipy with one name are not solved as one without a message.

Each row has its own variable `overtime`, so the optimum is 0. With --control, their names differ.
"""

import pytest

from support.readers import REFUSED, solve_model

MODEL = """\\ LP format - for model browsing. Use MPS format to capture full model detail.
Minimize
  agency
Subject To
 early: overtime + agency >= 3
 late: {second_name} <= 1
Bounds
End
"""


@pytest.mark.xfail(reason="Gurobi writes the same file for one variable and for two", strict=True)
def test_gurobi_columns_without_evidence_are_merged(directory, is_control):
    path = directory / "model.lp"
    path.write_text(MODEL.format(second_name="late_overtime" if is_control else "overtime"))
    outcome, messages = solve_model(directory, path)
    assert outcome in (0, REFUSED) or '"overtime"' in messages
