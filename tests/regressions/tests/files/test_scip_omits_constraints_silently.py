"""P1: a file in which SCIP has omitted a constraint is refused.

With --control, the constraint is linear.
"""

import pyscipopt
import pytest

from support.readers import REFUSED, solve_model


@pytest.mark.parametrize(("extension", "cause"), [("lp", '"xor"'), ("mps", "states 2 constraints")])
def test_scip_omits_constraints_silently(directory, is_control, extension, cause):
    model, path = pyscipopt.Model(), directory / f"model.{extension}"
    model.hideOutput()
    duties = [model.addVar(f"duty{index}", vtype="B", obj=3 + index) for index in range(3)]
    model.addCons(sum(duties) <= 2, "capacity")
    if is_control:
        model.addCons(sum(duties) == 1, "parity")
    else:
        model.addConsXor(duties, True, "parity")
    model.writeProblem(str(path), verbose=False)
    outcome, message = solve_model(directory, path)
    assert outcome == 3 or (outcome == REFUSED and cause in message), outcome
