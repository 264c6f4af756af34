"""A feasible model is reported as infeasible once the rows of an uncertified ray exceed 2,000 nonzeros."""

from support.base import IS_CONTROL, describe_result, require
from support.exact_models import (
    Model,
    describe_status,
    excludes_objective,
    run_command,
    solve_model,
    write_solution,
)


def test_k2_false_infeasible_ray(directory):
    order_count = 900 if IS_CONTROL else 1100
    model = Model()
    model.add_column("supply")
    model.add_column("output")
    orders = [f"order_{index}" for index in range(order_count)]
    for index, name in enumerate(orders):
        model.add_column(name, -1 - index % 7, 0, 1)
    # 0.666666667 is 2/3 with 9 digits, so the two rows are parallel up to 5e-10.
    loads = {name: f"-0.00{1 + index % 5}" for index, name in enumerate(orders)}
    model.add_row("surplus", {"supply": 3, "output": -2, **loads}, ">=", "0.01")
    loads = {name: f"0.00{1 + index % 3}" for index, name in enumerate(orders)}
    model.add_row("ratio", {"supply": 1, "output": "-0.666666667", **loads}, "<=", 0)
    point = {"supply": "6666666.67", "output": "10000000"}
    require(model.compute_violation(point) == 0, "the reference point is not exactly feasible")
    path = model.write_lp(directory / "model.lp")
    verdict = run_command("check", path, write_solution(directory / "point.sol", point))
    require(verdict["feasible"], "check refuses the reference point")
    status = solve_model(path)
    expected = f"no claim of infeasibility ({model.count_nonzeros()} nonzeros; check accepts an exactly feasible point)"
    assert not (excludes_objective(status, 0)), describe_result(expected, describe_status(status))
