"""A mapping is a valid start or fixing if it is empty, or if its first name is a file header."""

import pulp
import pytest
import shunter
import shunter.pulp


@pytest.mark.parametrize("option", ["start", "fix"])
def test_all_zero_values_are_accepted(directory, is_control, option):
    model_path, optimum = directory / "model.lp", int(is_control)
    model_path.write_text(f"Minimize\n duty\nSubject To\n cover: duty >= {optimum}\nEnd\n")
    values = shunter.solve(model_path, threads=1).values
    assert len(values) == optimum
    job = shunter.solve(model_path, threads=1, **{option: values}).job
    assert (job.status, job.objective) == ("optimal", optimum)


@pytest.mark.parametrize("name", ["=obj=", "=OBJ="])
def test_variable_named_like_header_keeps_fix(is_control, name):
    problem = pulp.LpProblem("duties")
    duty = problem.add_variable("duty" if is_control else name, 0, 5)
    problem += duty
    problem += duty >= 1
    problem.solve(shunter.pulp.Shunter(msg=False, threads=1, fix={duty.name: 3}))
    assert duty.varValue == 3
