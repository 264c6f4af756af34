"""docs/user/objectives.md: a smaller gap repeats only the search of the last level.

A new job would take the plan, which has used the first level's tolerance, and add that tolerance
again. With --control, the second run has the same gap.
"""

import random

from support.base import require
from support.level_jobs import MarketSplit, read_plan, write_levels, write_plan
from support.models import format_terms
from support.solves import solve_model

GAP = 0.003


def write_model(path):
    """Only the start avoids `agency`. A knapsack gives the cost a tree to prune."""
    generator, split = random.Random(1), MarketSplit("demand", 7, seed=1)
    rows = split.format_rows(lambda _, side: f"+ {side} agency")
    items = [f"item_{index}" for index in range(40)]
    weight_rows = [[generator.randint(1, 1000) for _ in items] for _ in range(5)]
    rows += [
        f"capacity_{row}: {format_terms(weights, items)} <= {sum(weights) // 4}"
        for row, weights in enumerate(weight_rows)
    ]
    profits = [
        sum(weights) // 5 + generator.randrange(500) for weights in zip(*weight_rows, strict=True)
    ]
    gains = " ".join(f"- {profit} {name}" for profit, name in zip(profits, items, strict=True))
    cost = f"{format_terms([1000] * len(split.names), split.names)} {gains} - 5000 skip"
    names = ["agency", "skip", *split.names, *items]
    objectives = {"uncovered": "agency + skip", "cost": cost}
    write_levels(path, objectives, rows, names, absolute_tolerances={"uncovered": 1})
    return split.point


def test_local_restart_forgets_earlier_level(directory, is_control):
    model_path, plan_path = directory / "model.lp", directory / "plan.sol"
    write_plan(plan_path, write_model(model_path))
    options = ["--data-dir", directory / "state", "--start", plan_path, "--solution", plan_path]
    first = solve_model(directory, model_path, *options, "--gap", GAP)
    require(first["levels"][0]["objective"] == 0 and "agency" in read_plan(plan_path), first)
    gap = GAP if is_control else 0
    job = solve_model(directory, model_path, *options, "--gap", gap, "--time-limit", 3)
    assert (job["levels"][0]["objective"], job["levels"][0]["is_proven"]) == (0, True)
    assert "skip" not in read_plan(plan_path)
    assert job["objective"] <= first["objective"] and job["bound"] >= first["bound"]
