"""An L1 regression with 300 free columns ends as `failed` without a bound.

--control gives the free columns the bounds -1000 and 1000, which the optimum does not reach.
"""

import random

from support.solves import run_shunter

SEED, FREE_COLUMN_COUNT, ROW_COUNT = 1, 300, 600


def write_model(path, is_bounded):
    rng = random.Random(SEED)
    costs = [f"over{row} + under{row}" for row in range(ROW_COUNT)]
    lines = ["Minimize", " error: " + "\n + ".join(costs), "Subject To"]
    for row in range(ROW_COUNT):
        columns = rng.sample(range(FREE_COLUMN_COUNT), 6)
        terms = " ".join(f"{rng.uniform(-1, 1):+.6f} x{column}" for column in columns)
        lines.append(f" r{row}: {terms} + over{row} - under{row} = {rng.uniform(-10, 10):.5f}")
    bound_format = " -1000 <= x{} <= 1000" if is_bounded else " x{} free"
    bounds = map(bound_format.format, range(FREE_COLUMN_COUNT))
    path.write_text("\n".join([*lines, "Bounds", *bounds, "End\n"]))
    return path


def test_lp_with_free_columns_fails(directory, is_control):
    model_path = write_model(directory / "model.lp", is_control)
    status = run_shunter(directory, "solve", model_path, "--threads", 1, timeout_seconds=600)
    assert status["status"] == "optimal", (
        f"expected optimal; actual {status['status']}, objective={status.get('objective')}, "
        f"bound={status.get('bound')}"
    )
