"""A10, P1: a PuLP facility model with 10 binaries and the capacity `sum(demands) / 7` ends as `failed`.

PuLP writes 12 digits, and rounds that capacity down. --control uses a total that it rounds up.
"""

import random

import pulp
import pytest

from support.cpu_time import solve_within_cpu_limit

DEPOT_COUNT, OPEN_COUNT = 10, 7


def build_facility_model(seed, customer_count, has_load_variables, remainder):
    generator, model = random.Random(seed), pulp.LpProblem("facility")
    create_variable = getattr(model, "add_variable", pulp.LpVariable)
    demands = [generator.randint(10_000, 100_000) for _ in range(customer_count)]
    demands[0] += (remainder - sum(demands)) % OPEN_COUNT
    costs, shares = [], []
    for i in range(DEPOT_COUNT):
        is_open = create_variable(f"open_{i}", 0, 1, "Integer")
        shares.append([create_variable(f"share_{i}_{j}", 0) for j in range(customer_count)])
        costs.append(generator.randint(4_000_000, 8_000_000) * is_open)
        costs.append(pulp.lpDot([generator.randint(x, 5 * x) for x in demands], shares[i]))
        load = pulp.lpDot(demands, shares[i])
        if has_load_variables:
            load_variable = create_variable(f"load_{i}", 0)
            model += load == load_variable
            load = load_variable
        model += load <= sum(demands) / OPEN_COUNT * is_open
    for customer_shares in zip(*shares, strict=True):
        model += pulp.lpSum(customer_shares) == 1
    model += pulp.lpSum(costs)
    return model


@pytest.mark.parametrize(
    ("seed", "customer_count", "has_load_variables"), [(2, 200, True), (6, 500, False)]
)
def test_precise_capacity_fails_facility_job(
    directory, is_control, seed, customer_count, has_load_variables
):
    model_path = directory / "model.lp"
    model = build_facility_model(seed, customer_count, has_load_variables, 1 if is_control else 6)
    model.writeLP(str(model_path))
    job, _ = solve_within_cpu_limit(directory, 60, model_path, "--threads", 1)
    assert job["status"] == "optimal", [job[key] for key in ("status", "objective", "bound")]
