"""P1: two variables that SCIP wrote with one name are not merged silently.

The file is the output of SCIP 10. With --control, the variables have distinct names.
"""

import pytest

from support.readers import REFUSED, solve_model

MODEL = """\
\\ SCIP STATISTICS
\\   Problem name     : model
\\   Variables        : 2 (0 binary, 0 integer, 0 implicit integer, 2 continuous)
\\   Constraints      : 2
Minimize
 Obj: +5 spare
Subject to
 north: +1 spare >= +1
 south: +1 {second_name} >= +4
Bounds
End
"""
SCIP_OPTIMUM = 5


@pytest.mark.xfail(
    reason="The header's variable count is compared only for a column that is listed twice",
    raises=AssertionError,
    strict=True,
)
def test_scip_columns_with_one_name_are_merged(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL.format(second_name="reserve" if is_control else "spare"))
    outcome, messages = solve_model(directory, model_path)
    assert outcome in (SCIP_OPTIMUM, REFUSED) or "warning" in messages, outcome
