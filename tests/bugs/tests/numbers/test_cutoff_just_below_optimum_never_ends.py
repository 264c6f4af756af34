"""With `--cutoff` 1e-6 below an integral optimum, the search enumerates every optimal solution.

--control uses a cutoff that is 1e-5 below the optimum.
"""

import random

from support.solves import solve_model

SIZE = 14


def write_model(path):
    """Writes an assignment problem with the optimum SIZE, which many assignments attain."""
    rng, indices = random.Random(1), range(SIZE)
    names = [f"x{row}_{column}" for row in indices for column in indices]
    costs = [f"{rng.choice([1, 1, 1, 2, 3])} {name}" for name in names]
    lines = ["Minimize", " cost: " + "\n + ".join(costs), "Subject To"]
    for index in indices:
        lines.append(f" crew{index}: " + " + ".join(f"x{index}_{j}" for j in indices) + " = 1")
        lines.append(f" duty{index}: " + " + ".join(f"x{j}_{index}" for j in indices) + " = 1")
    path.write_text("\n".join([*lines, "Binary", *names, "End\n"]))
    return path


def test_cutoff_just_below_optimum_never_ends(directory, is_control):
    cutoff = "13.99999" if is_control else "13.999999"
    model_path = write_model(directory / "model.lp")
    status = solve_model(directory, model_path, "--cutoff", cutoff, "--time-limit", 20)
    assert status["status"] == "cutoff", (
        f"expected cutoff, since every plan costs at least {SIZE} > {cutoff}; actual "
        f"{status['status']}, objective={status.get('objective')}, bound={status.get('bound')}"
    )
