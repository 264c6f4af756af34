"""K8: a start gives `x[ICE-1]` no value that may have been that of `x[ICE 1]`."""

import gzip

import pyomo.environ as pyomo
import pytest
import shunter.pyomo


def solve_week(costs, **options):
    """Selects one duty of `costs`. Returns its index, and the result."""
    model = pyomo.ConcreteModel()
    model.duty = pyomo.Var(list(costs), domain=pyomo.Binary)
    model.cost = pyomo.Objective(expr=sum(cost * model.duty[key] for key, cost in costs.items()))
    model.cover = pyomo.Constraint(expr=sum(model.duty.values()) == 1)
    solver = shunter.pyomo.Shunter(threads=1, **options)
    solver.solve(model)
    return next(key for key in costs if model.duty[key].value == 1), solver.result


@pytest.mark.parametrize("index", ["ICE 1", "ICE-1"])
def test_copy_of_values_matches_by_name(index):
    values = solve_week({"ICE 1": 10, "RE7": 20})[1].values
    start = {label: round(value) for label, value in values.items()} | {"duty(RE7)": 0}
    duty, result = solve_week({index: 10, "RE7": 9}, start=start, change_penalty=100)
    assert result.job.fields["start"]["match"]["unknown_name_count"] == (index == "ICE-1")
    assert duty == index


@pytest.mark.parametrize("name", ["start.sol", "start.sol.gz"])
@pytest.mark.parametrize("other_lines", ["", "duty(RE7) 0\n"])
def test_plain_start_file_gives_no_value(directory, name, other_lines):
    path, content = directory / name, f"=obj= 10\nduty(ICE_1) 1\n{other_lines}".encode()
    path.write_bytes(gzip.compress(content) if name.endswith(".gz") else content)
    costs = {"ICE-1": 10, "RE7": 9}
    with pytest.warns(UserWarning, match="match_labels"):
        start = solve_week(costs, start=path)[1].job.fields["start"]
    assert start["match"]["unknown_name_count"] == 1
    start = solve_week(costs, start=path, match_labels=True)[1].job.fields["start"]
    assert (start["outcome"], start["match"]["unknown_name_count"]) == ("accepted", 0)
