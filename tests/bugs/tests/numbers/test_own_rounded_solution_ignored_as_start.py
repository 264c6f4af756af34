"""J21, A8: a job's own solution, which `check` accepts, is ignored as a start of the same model.

Six shifts of 7.666667 hours are 46 hours only within the tolerance. With --control, a shift has 7.5.
"""

import random

from support.base import describe_result, require
from support.solves import run_shunter, solve_model

ITEM_COUNT, CAPACITY_COUNT = 250, 15


def write_model(path, shift_hours):
    """Writes a hard knapsack, and one row for the working hours."""
    generator, items = random.Random(1), range(ITEM_COUNT)
    weights = [[generator.randint(1, 1000) for _ in items] for _ in range(CAPACITY_COUNT)]
    profits = [sum(row[j] for row in weights) // 15 + generator.randint(0, 500) for j in items]

    def format_terms(coefficients):
        return " + ".join(f"{value} item_{j}" for j, value in enumerate(coefficients))

    rows = [f"{format_terms(row)} <= {sum(row) // 4}" for row in weights]
    rows.append(f"{shift_hours} shifts + 8 standby = 46")
    costs = "- 35 shifts - 0.5 standby"
    lines = ["Maximize", f"profit: {format_terms(profits)} {costs}", "Subject To"]
    lines += [f"row_{index}: {row}" for index, row in enumerate(rows)]
    lines += ["Bounds", "standby <= 0.5", "General", "shifts"]
    lines += ["Binary", *(f"item_{j}" for j in items), "End", ""]
    path.write_text("\n".join(lines))


def test_own_rounded_solution_ignored_as_start(directory, is_control):
    model, solution = directory / "model.lp", directory / "first.sol"
    write_model(model, 7.5 if is_control else 7.666667)
    first = solve_model(directory, model, "--time-limit", 3, "--solution", solution)
    require(run_shunter(directory, "check", model, solution).get("feasible"), "check refuses it")
    second = solve_model(directory, model, "--time-limit", 0.5, "--start", solution)
    assert second["start"]["outcome"] != "ignored", describe_result(
        first["objective"], (second["objective"], second["start"]["message"])
    )
    assert second["objective"] >= first["objective"] - 1e-3
