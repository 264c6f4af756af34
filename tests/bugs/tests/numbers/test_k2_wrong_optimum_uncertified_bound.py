"""An uncertified bound closes the root of a model with three columns at 100 instead of 0."""

from support.base import IS_CONTROL, describe_result, require
from support.exact_models import (
    Model,
    describe_status,
    excludes_objective,
    run_command,
    solve_model,
    write_solution,
)


def test_k2_wrong_optimum_uncertified_bound(directory):
    # Both coefficients are 2/3, rounded up.
    ratio = "0.66666667" if IS_CONTROL else "0.6666666667"
    model = Model()
    model.add_column("supply")
    model.add_column("output")
    model.add_binary("purchase", 100)
    model.add_row("surplus", {"supply": 3, "output": -2, "purchase": 1}, ">=", "0.01")
    model.add_row("ratio", {"supply": 1, "output": f"-{ratio}"}, "<=", 0)
    point = {"supply": "66666666.67", "output": "100000000"}
    require(model.compute_violation(point) == 0, "the reference point is not exactly feasible")
    path = model.write_lp(directory / "model.lp")
    verdict = run_command("check", path, write_solution(directory / "point.sol", point))
    require(verdict["feasible"], "check refuses the reference point")
    status = solve_model(path)
    assert not (excludes_objective(status, 0)), describe_result(
        "a bound of at most 0", describe_status(status)
    )
