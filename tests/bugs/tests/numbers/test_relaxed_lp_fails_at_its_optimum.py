"""An LP of 100 columns with 6 decimals ends as `failed` under `--relax-rows '*'`.

--control rounds the same data to 3 decimals.
"""

import random

from support.solves import solve_model

SEED, COLUMN_COUNT, SHORTAGE = 2, 100, 1


def write_model(path, digit_count):
    """Writes an LP with data of `digit_count` decimals around a planted point, and returns that point."""
    rng = random.Random(SEED)
    point = [rng.choice([0, rng.uniform(0, 1)]) for _ in range(COLUMN_COUNT)]
    costs = [f"{rng.randint(1, 9)} x{column}" for column in range(COLUMN_COUNT)]
    lines = ["Minimize", " cost: " + "\n + ".join(costs), "Subject To"]
    for row in range(int(1.1 * COLUMN_COUNT)):
        columns = rng.sample(range(COLUMN_COUNT), 4)
        terms = {
            column: round(rng.uniform(0.001, 1) * rng.choice([1, 1, 100]), digit_count)
            for column in columns
        }
        side = sum(value * point[column] for column, value in terms.items())
        sense = rng.choice(["=", ">=", "<="])
        side += SHORTAGE * (rng.random() < 0.02)
        text = " + ".join(f"{value:.{digit_count}f} x{column}" for column, value in terms.items())
        lines.append(f" r{row}: {text} {sense} {side:.{digit_count}f}")
    path.write_text("\n".join([*lines, "End\n"]))
    return {f"x{column}": value for column, value in enumerate(point)}


def test_relaxed_lp_fails_at_its_optimum(directory, is_control):
    write_model(directory / "model.lp", 3 if is_control else 6)
    status = solve_model(directory, directory / "model.lp", "--relax-rows", "*")
    assert status["status"] == "optimal", (
        f"expected optimal; actual {status['status']}, objective={status.get('objective')}, "
        f"bound={status.get('bound')}, detail={status.get('detail')}"
    )
