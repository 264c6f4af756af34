"""The model of perturbed seed 44681 ends as optimal although an exactly feasible point is much better."""

from support.base import IS_CONTROL, describe_result, require
from support.exact_models import (
    Model,
    describe_status,
    excludes_objective,
    run_command,
    solve_model,
    write_solution,
)


def test_k1_wrong_optimum_huge_value(directory):
    model = Model()
    # Some modelling tools write a missing bound as -9.2e18.
    model.add_column("x0", 0, -1 if IS_CONTROL else "-9.2e18")
    model.add_column("x1", 19, None)
    model.add_column("x2", 0, None)
    model.add_column("x3", 0, 0, "1.33")
    model.add_binary("x4", -27)
    model.add_binary("x5", -37)
    model.add_column("x6")
    model.add_column("x7", -47, 4, 6, True)
    model.add_column("x8", 9)
    model.add_column("x9", -14, 5, 6, True)
    model.add_row("r0", {"x0": 1400, "x1": "-9.3"}, ">=", -1860)
    model.add_row("r1", {"x0": -1400, "x1": "9.3"}, "=", 1860)
    model.add_row("r2", {"x0": -63000}, ">=", 0)
    model.add_row("r3", {"x0": 92, "x3": 5200, "x5": "-0.0007", "x6": 5900}, ">=", 3936)
    model.add_row("r4", {"x1": "-0.057", "x2": "1.3", "x6": "0.00071"}, ">=", "-9.618858")
    model.add_row("r5", {"x1": "-0.057", "x2": "1.300000039", "x6": "0.00071"}, "<=", "-8.618858")
    model.add_row("r6", {"x1": -92, "x6": 210}, ">=", -18358)
    model.add_row(
        "r7", {"x1": -660, "x2": "0.00075", "x4": "0.84", "x8": "0.00013"}, "<=", "-131979.1589725"
    )
    model.add_row("r8", {"x3": -66000, "x4": -100, "x7": "-0.066"}, ">=", "-35100.33")
    point = {
        "x0": "-0.0093",
        "x1": "198.6",
        "x2": -1420000,
        "x4": 1,
        "x5": 1,
        "x6": 2600003000,
        "x7": 6,
        "x9": 6,
    }
    require(model.compute_violation(point) == 0, "the reference point is not exactly feasible")
    path = model.write_lp(directory / "model.lp")
    verdict = run_command("check", path, write_solution(directory / "point.sol", point))
    require(verdict["feasible"], "check refuses the reference point")
    objective, status = float(model.compute_objective(point)), solve_model(path)
    assert not (excludes_objective(status, objective)), describe_result(
        f"a bound of at most {objective}", describe_status(status)
    )
