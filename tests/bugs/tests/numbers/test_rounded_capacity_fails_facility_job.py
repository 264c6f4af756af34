"""A10, P1: a facility location model with 10 binaries ends as `failed` if its capacity is rounded down.

--control rounds the capacity up.
"""

import math
import random

import pytest

from support.cpu_time import solve_within_cpu_limit

DEPOT_COUNT, CUSTOMER_COUNT, OPEN_COUNT = 10, 200, 7


def format_facility_model(seed, round_cents):
    generator, depots = random.Random(seed), range(DEPOT_COUNT)
    demands = [generator.randint(10_000, 100_000) for _ in range(CUSTOMER_COUNT)]
    demands[0] += (1 - sum(demands)) % OPEN_COUNT
    capacity = round_cents(100 * sum(demands) / OPEN_COUNT) / 100
    costs, rows = [], []
    for i in depots:
        costs.append(f"{generator.randint(4_000_000, 8_000_000)} open_{i}")
        costs += [
            f"{generator.randint(demand, 5 * demand)} share_{i}_{j}"
            for j, demand in enumerate(demands)
        ]
        terms = " + ".join(f"{demand} share_{i}_{j}" for j, demand in enumerate(demands))
        rows.append(f"sum_{i}: {terms} - load_{i} = 0")
        rows.append(f"capacity_{i}: load_{i} - {capacity} open_{i} <= 0")
    for j in range(CUSTOMER_COUNT):
        rows.append(f"demand_{j}: {' + '.join(f'share_{i}_{j}' for i in depots)} = 1")
    binaries = [f"open_{i}" for i in depots]
    return "\n".join(["min", " + ".join(costs), "st", *rows, "bin", *binaries, "end\n"])


@pytest.mark.parametrize("seed", range(4))
def test_rounded_capacity_fails_facility_job(directory, is_control, seed):
    model_path = directory / "model.lp"
    model_path.write_text(format_facility_model(seed, math.ceil if is_control else math.floor))
    job, _ = solve_within_cpu_limit(directory, 60, model_path, "--threads", 1)
    assert job["status"] == "optimal", [job[key] for key in ("status", "objective", "bound")]
