"""The default penalty leaves an avoidable violation in a small model that is solved quickly."""

import random

from support.base import describe_result, require
from support.cpu_time import solve_within_cpu_limit


def format_model(item_count):
    """Returns a feasible fixed-charge model with a knapsack of five rows."""
    generator = random.Random(1)
    weights = [[generator.randint(1, 1000) for _ in range(item_count)] for _ in range(5)]
    profits = [sum(item) // 5 + generator.randint(1, 500) for item in zip(*weights, strict=True)]
    lines = ["min", " fee" + "".join(f" - {value} k{index}" for index, value in enumerate(profits))]
    lines += ["st", " rent: fee - 500000 trucks >= 0", " room: load - 99.99999 trucks <= 0"]
    lines += [" demand: load >= 100", " fleet: trucks <= 5"]
    lines.append(" link: k0 - trucks <= 1")
    for row_index, row in enumerate(weights):
        terms = " + ".join(f"{weight} k{index}" for index, weight in enumerate(row))
        lines.append(f" c{row_index}: {terms} <= {sum(row) // 2}")
    lines += ["binaries", *(f" k{index}" for index in range(item_count))]
    return "\n".join([*lines, "generals", " trucks", "end", ""])


def assert_no_violation(directory, item_count, *options):
    model_path = directory / "model.lp"
    model_path.write_text(format_model(item_count))
    options = ["--threads", 1, "--relax-rows", "demand", *options]
    job, _ = solve_within_cpu_limit(directory, 60, model_path, *options)
    require(job["status"] == "optimal", f"the status is {job['status']}")
    rows = job["plan"]["violated_rows"]
    assert not rows, describe_result("no violated row", rows)


def test_penalty_trials_leave_avoidable_violation(directory, is_control):
    assert_no_violation(directory, 3 if is_control else 30)


def test_stated_penalty_below_default_disables_trials(directory, is_control):
    assert_no_violation(directory, 3, "--relax-rows", "fleet=1e5" if is_control else "fleet=1e6")
