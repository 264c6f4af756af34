"""An optimal solution has a suboptimal assignment in a block that shares no column with the rest."""

from support.base import IS_CONTROL, describe_result, require
from support.exact_models import (
    Model,
    add_assignment_block,
    describe_status,
    excludes_objective,
    run_command,
    solve_model,
    write_solution,
)


def test_k6_optimal_with_suboptimal_block(directory):
    model = Model()
    model.add_binary("order", -35)
    model.add_column("reserve", 32, 0, 1)
    model.add_row("capacity", {"order": 3, "reserve": 50}, "<=", "3" if IS_CONTROL else "2.99999")
    best_assignment = add_assignment_block(model, 49)
    path = model.write_lp(directory / "model.lp")
    status = solve_model(path)
    require(status.get("point") is not None, f"no solution: {describe_status(status)}")
    # Only the assignment changes, so this point has the same violation as the reported one.
    point = {
        name: value for name, value in status["point"].items() if not name.startswith("assign")
    } | best_assignment
    verdict = run_command("check", path, write_solution(directory / "point.sol", point))
    require(verdict["feasible"], "check refuses the improved point")
    objective = float(model.compute_objective(point))
    expected = f"a bound of at most {objective}, the reported solution with the best assignment"
    assert not (excludes_objective(status, objective + 0.5)), describe_result(
        expected, describe_status(status)
    )
