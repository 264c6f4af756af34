"""With `--relax-rows`, the bound stays far below the LP bound, so that `--gap` never ends the job.

--control solves the same feasible model without `--relax-rows`.
"""

import random

from support.cpu_time import solve_within_cpu_limit

CPU_SECONDS = 20
SEED, ROW_COUNT, COLUMN_COUNT = 1, 40, 200


def write_model(path):
    """Writes a feasible covering problem with 2 decimals, whose root gap is below 5%."""
    rng = random.Random(SEED)
    names = [f"x{column}" for column in range(COLUMN_COUNT)]
    costs = [f"{rng.uniform(1, 2):.2f} {name}" for name in names]
    lines = ["Minimize", " cost: " + "\n + ".join(costs), "Subject To"]
    for row in range(ROW_COUNT):
        terms = "\n + ".join(f"{rng.uniform(0.1, 9):.2f} {name}" for name in names)
        lines.append(f" demand{row}: {terms} >= {rng.randint(280, 300)}")
    path.write_text("\n".join([*lines, "Binary", *names, "End\n"]))
    return path


def test_relaxed_rows_never_reach_gap(directory, is_control):
    arguments = [] if is_control else ["--relax-rows", "demand*"]
    model_path = write_model(directory / "model.lp")
    arguments += ["--gap", 0.05, "--threads", 1]
    status, _ = solve_within_cpu_limit(directory, CPU_SECONDS, model_path, *arguments)
    assert status["status"] in ("gap_limit", "optimal"), (
        f"expected gap_limit; actual {status['status']}, objective={status.get('objective')}, "
        f"bound={status.get('bound')}"
    )
