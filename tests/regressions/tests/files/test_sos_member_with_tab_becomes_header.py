"""An MPS member line of a set named s1 or s2 that is indented with a tab is silently read as a set
header, which gives a wrong optimum."""

import pytest

from support.base import IS_CONTROL, describe_result
from support.readers import REFUSED, solve_model

MODEL = """NAME
ROWS
 N cost
 L fleet
COLUMNS
    x cost -1 fleet 1
    y cost -2 fleet 1
    z cost -3 fleet 1
RHS
    rhs fleet 3
BOUNDS
 UP bnd x 1
 UP bnd y 1
 UP bnd z 1
SOS
 S1 SOS       s1        1
    s1        x         1
    s1        z         3
{indentation}s1        y         2
ENDATA
"""


@pytest.mark.parametrize("indentation", ["\t", " ", ""])
def test_sos_member_with_tab_becomes_header(directory, indentation):
    path = directory / "model.mps"
    path.write_text(MODEL.format(indentation="    " if IS_CONTROL else indentation))
    outcome, messages = solve_model(directory, path)
    assert outcome in (-3, REFUSED), describe_result(-3, (outcome, messages))
