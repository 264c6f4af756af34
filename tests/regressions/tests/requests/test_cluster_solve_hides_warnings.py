"""J22: a fixing whose name the model lacks draws a warning, on a cluster as in a local solve."""

import warnings

import pyomo.environ as pyomo
import shunter.pyomo  # noqa: F401

from support.base import describe_result, require
from support.up import UpCluster


def test_ignored_fixing_draws_a_warning(directory, is_control, capfd, caplog):
    model = pyomo.ConcreteModel()
    model.duty = pyomo.Var(["A", "B"], domain=pyomo.Binary)
    model.lease = pyomo.Var(domain=pyomo.Binary)
    model.cost = pyomo.Objective(expr=12 * model.duty["A"] + 10 * model.duty["B"] + model.lease)
    model.cover = pyomo.Constraint(expr=model.duty["A"] + model.duty["B"] == 1)
    with (
        UpCluster(
            directory / "cluster",
            *("--replicas", 1, "--workers", 1, "--threads", 1),
            startup_timeout_seconds=30,
        ) as cluster,
        warnings.catch_warnings(record=True) as caught,
    ):
        location = {"threads": 1} if is_control else {"cluster": cluster.config_path}
        # The name is `duty[A]`, but the label is `duty(A)`.
        fixings = {model.duty["A"].name: 1, model.lease.name: 0}
        pyomo.SolverFactory("shunter").solve(model, options={**location, "fix": fixings})
    require(model.duty["A"].value == 0, "the fixing of duty A was applied")
    output = "".join([*capfd.readouterr(), caplog.text, *(str(item.message) for item in caught)])
    assert "duty[A]" in output, describe_result("a warning that names duty[A]", repr(output))
