"""Each sweep of message passing was quadratic in the continuous columns of a budget row."""

import random

from support.progress import start_job, write_model

ITEM_COUNT, PERIOD_COUNT, PURCHASE_COUNT = 400, 24, 30_000


def write_lot_sizing(path):
    generator, objective, rows, bounds, setups, generals = random.Random(1), [], [], [], [], []
    for item in range(ITEM_COUNT):
        for period in range(PERIOD_COUNT):
            made, setup, stock = (f"{name}{item}_{period}" for name in ("made", "setup", "stock"))
            objective += [(1, made), (generator.randint(5, 30), setup)]
            objective.append((generator.randint(1, 3), stock))
            previous = [(1, f"stock{item}_{period - 1}")] if period else []
            rows.append(([(1, made), (-1, stock), *previous], "=", generator.randint(0, 3)))
            rows.append(([(1, made), (-8, setup)], "<=", 0))
            bounds.append(f"{made} <= 8")
            setups.append(setup)
            generals += [made, stock]
    budget = [(generator.randint(5, 20), setup) for setup in setups]
    for name in (f"purchase{index}" for index in range(PURCHASE_COUNT)):
        objective.append((-round(generator.uniform(0.1, 2), 3), name))
        budget.append((round(generator.uniform(0.5, 3), 3), name))
        bounds.append(f"{name} <= 5")
    rows.append((budget, "<=", 8 * len(setups)))
    return write_model(path, objective, rows, bounds, setups, generals)


def test_row_with_many_slacks_blocks_message_passing(directory):
    with start_job(directory, write_lot_sizing(directory / "model.lp"), thread_count=1) as job:
        job.assert_progress(cpu_seconds=25, max_stall_cpu_seconds=15)
        job.assert_stop()
