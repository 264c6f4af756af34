"""Each solution of a scenario model costs one rational solve for each scenario.

--control gives each scenario 101 continuous columns instead of 100.
"""

import random
import resource

from support.base import describe_result
from support.solves import solve_model

SCENARIO_COUNT = 200
RESOURCE_COUNT = 60
MAX_CPU_TIME_RATIO = 15


def build_model(product_count: int) -> str:
    """Returns a two-stage production model with 4 integer capacities and data with 2 decimal places."""
    generator = random.Random(1)
    costs = [f"+ {generator.uniform(20, 60) * SCENARIO_COUNT:.2f} y{index}" for index in range(4)]
    rows, bounds = [], [f"y{index} <= 3" for index in range(4)]
    for scenario in range(SCENARIO_COUNT):
        columns = [f"x{scenario}_{product}" for product in range(product_count)]
        for column in columns:
            costs.append(f"- {generator.uniform(5, 9):.2f} {column}")
            bounds.append(f"{column} <= {generator.uniform(5, 30):.2f}")
        for row in range(RESOURCE_COUNT):
            sample = generator.sample(columns, 20)
            terms = " + ".join(f"{generator.uniform(0.1, 3):.2f} {column}" for column in sample)
            rows.append(f"{terms} - 10 y{row % 4} <= {generator.uniform(20, 40):.2f}")
    lines = ["Minimize", *costs, "Subject To", *rows, "Bounds", *bounds]
    return "\n".join([*lines, "General", "y0 y1 y2 y3", "End", ""])


def measure_cpu_seconds(directory, product_count):
    model_path = directory / f"model_{product_count}.lp"
    model_path.write_text(build_model(product_count))
    start_seconds = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    job = solve_model(directory, model_path)
    assert job["status"] == "optimal", describe_result("optimal", job["status"])
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - start_seconds


def test_rational_completion_stalls_scenario_model(directory, is_control):
    reference_seconds = measure_cpu_seconds(directory, 102)
    cpu_seconds = measure_cpu_seconds(directory, 101 if is_control else 100)
    assert cpu_seconds <= MAX_CPU_TIME_RATIO * reference_seconds, describe_result(
        f"about {reference_seconds:.1f} s of CPU time, as with 102 columns", f"{cpu_seconds:.1f} s"
    )
