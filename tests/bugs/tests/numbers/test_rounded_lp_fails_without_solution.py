"""An LP with 6 decimals ends as `failed` without a solution, although `check` accepts a point.

--control gives each inequality a slack of 0.05 at that point.
"""

import random

from support.cpu_time import solve_within_cpu_limit
from support.solves import check_witness

SEED, COLUMN_COUNT, DIGIT_COUNT = 1, 300, 6


def write_model(path, slack):
    """Writes an LP whose inequalities have `slack` at a planted point, and returns that point."""
    rng = random.Random(SEED)
    point = [rng.choice([0, rng.uniform(0, 1)]) for _ in range(COLUMN_COUNT)]
    costs = [f"{rng.randint(1, 9)} x{column}" for column in range(COLUMN_COUNT)]
    lines = ["Minimize", " cost: " + "\n + ".join(costs), "Subject To"]
    for row in range(int(1.1 * COLUMN_COUNT)):
        columns = rng.sample(range(COLUMN_COUNT), 4)
        terms = {
            column: round(rng.uniform(0.001, 1) * rng.choice([1, 1, 100]), DIGIT_COUNT)
            for column in columns
        }
        side = sum(value * point[column] for column, value in terms.items())
        sense = rng.choice(["=", ">=", "<="])
        side += {"=": 0, ">=": -slack, "<=": slack}[sense]
        text = " + ".join(f"{value:.{DIGIT_COUNT}f} x{column}" for column, value in terms.items())
        lines.append(f" r{row}: {text} {sense} {side:.{DIGIT_COUNT}f}")
    path.write_text("\n".join([*lines, "End\n"]))
    return {f"x{column}": value for column, value in enumerate(point)}


def test_rounded_lp_fails_without_solution(directory, is_control):
    point = write_model(directory / "model.lp", 0.05 if is_control else 0)
    witness_objective = check_witness(directory, directory / "model.lp", point)
    status, _ = solve_within_cpu_limit(directory, 50, directory / "model.lp", "--threads", 1)
    assert status["status"] == "optimal", (
        f"expected optimal, since check accepts a point with objective {witness_objective}; actual "
        f"{status['status']}, objective={status.get('objective')}, bound={status.get('bound')}"
    )
