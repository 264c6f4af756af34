"""An LP ends as `failed` if `--cutoff` is below its optimum by less than the optimality tolerance.

--control uses a cutoff that is 0.01 below the optimum.
"""

import random

from support.base import require
from support.solves import run_shunter, solve_model

SEED, COLUMN_COUNT = 1, 600


def write_model(path):
    rng = random.Random(SEED)
    costs = [f"{rng.randint(100, 999)} x{column}" for column in range(COLUMN_COUNT)]
    lines = ["Minimize", " cost: " + "\n + ".join(costs), "Subject To"]
    for row in range(COLUMN_COUNT):
        columns = rng.sample(range(COLUMN_COUNT), 8)
        terms = " + ".join(f"{rng.uniform(0.1, 9):.2f} x{column}" for column in columns)
        lines.append(f" r{row}: {terms} >= {rng.randint(50, 99)}")
    path.write_text("\n".join([*lines, "End\n"]))
    return path


def test_cutoff_just_below_lp_optimum_fails(directory, is_control):
    model_path = write_model(directory / "model.lp")
    reference = solve_model(directory, model_path)
    require(reference["status"] == "optimal", f"the solve without a cutoff gave {reference}")
    cutoff = f"{reference['objective'] - (0.01 if is_control else 1e-4):.5f}"
    arguments = ["solve", model_path, "--threads", 1, "--cutoff", cutoff]
    status = run_shunter(directory, *arguments, timeout_seconds=600)
    assert status["status"] == "cutoff", (
        f"expected cutoff, since the optimum {reference['objective']} exceeds {cutoff}; actual "
        f"{status['status']}, objective={status.get('objective')}, bound={status.get('bound')}"
    )
