"""Solves an LP-format model locally, and reads its duals or its conflict."""

import random

from support.base import require
from support.commands import require_success, run_shunter
from support.solves import solve_model


def solve_text(directory, text, *arguments):
    """Solves `text` as job 1 of the data directory `state`."""
    path = directory / "model.lp"
    path.write_text(text)
    return solve_model(directory, path, "--data-dir", directory / "state", *arguments)


def explain_job(directory, command, *arguments):
    return require_success(run_shunter(command, 1, "--data-dir", directory / "state", *arguments))


def read_duals(directory, *arguments):
    """Returns the objective, and the duals and the reduced costs by name."""
    result = explain_job(directory, "duals", *arguments)
    require(result["is_optimal"], result)
    duals, reduced_costs = (
        {entry["name"]: entry["value"] for entry in result[key]}
        for key in ("duals", "reduced_costs")
    )
    return result["objective"], duals, reduced_costs


def format_infeasible_split(bounds_section=""):
    """Returns a market split that has no solution with the integer `lease` up to 2. Only the tree search proves that."""
    generator, names, rows = random.Random(1), [f"duty_{column}" for column in range(14)], ""
    for row in range(3):
        weights = [generator.randrange(100) for _ in names]
        terms = " + ".join(map("{} {}".format, weights, names))
        rows += f" demand_{row}: {terms} + lease = {sum(weights) // 2}\n"
    types = f"Generals\n lease\nBinaries\n {' '.join(names)}\n"
    return f"Minimize\n 40 lease\nSubject To\n{rows}{bounds_section}{types}End\n"
