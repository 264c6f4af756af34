"""An independent block that takes a model past 5,000 nonzeros makes it infeasible."""

from fractions import Fraction

from support.base import IS_CONTROL, describe_result, require
from support.exact_models import (
    Model,
    add_assignment_block,
    describe_status,
    run_command,
    solve_model,
    write_solution,
)


def test_k3_large_model_loses_tolerance(directory):
    model = Model()
    model.add_column("wagons", 41, 0, 100, True)
    model.add_binary("charter", -33)
    model.add_column("share", 16, 0, 1)
    model.add_column("hours", 0, 0, 100)
    model.add_row("limit", {"wagons": -1000, "charter": "-0.5", "hours": 900}, "<=", "-21700.00009")
    model.add_row("demand", {"share": 400, "charter": -4, "hours": -2000}, "<=", "-173599.99996")
    model.add_row("balance", {"wagons": 100, "share": -1, "charter": 3000}, "=", 9999)
    point = {"wagons": 100, "share": "0.9999996", "hours": "86.9999999"}
    point |= add_assignment_block(model, 49 if IS_CONTROL else 51)
    require(
        model.compute_violation(point) <= Fraction("4e-7"),
        "the reference point violates by over 4e-7",
    )
    path = model.write_lp(directory / "model.lp")
    verdict = run_command("check", path, write_solution(directory / "point.sol", point))
    status = solve_model(path)
    expected = f"solve agrees with check (feasible={verdict['feasible']}, {model.count_nonzeros()} nonzeros)"
    assert not (verdict["feasible"] and status.get("status") == "infeasible"), describe_result(
        expected, describe_status(status)
    )
