"""--relax-rows with the default penalty violates a row of a feasible model."""

from support.base import IS_CONTROL, describe_result, require
from support.exact_models import Model, describe_status, solve_model


def test_default_penalty_avoidable_violation(directory):
    litres_per_service = 900_000 if IS_CONTROL else 1_200_000
    model = Model()
    model.add_column("diesel_litres", 1)
    model.add_column("service_count", 0, 0, 10, True)
    model.add_row("fuel", {"diesel_litres": 1, "service_count": -litres_per_service}, ">=", 0)
    model.add_row("demand", {"service_count": 1}, ">=", 3)
    point = {"service_count": 3, "diesel_litres": 3 * litres_per_service}
    require(model.compute_violation(point) == 0, "the model is infeasible")
    status = solve_model(model.write_lp(directory / "model.lp"), "--relax-rows", "demand")
    violation = (status.get("plan") or {}).get("total_violation", 0)
    assert not (violation > 1e-6), describe_result(
        "total_violation 0", f"{describe_status(status)}, total_violation {violation}"
    )
