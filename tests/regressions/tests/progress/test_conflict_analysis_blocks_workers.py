"""A cycle of rows moves wide bounds in steps of 1, and the analysis of its conflict was quadratic."""

import random

from support.progress import start_job, write_model

MAX_AMOUNT = 200_000


def write_amounts(path):
    """An amount pays unless it is above (or below) the mean of two others. A cover prolongs the job."""
    generator, objective, rows, amounts = random.Random(1), [], [], []
    for group in range(2):
        members = [f"amount_{group}_{index}" for index in range(6)]
        amounts += members
        for member in members:
            for sign, side, costs in ((1, "above", (5, 9)), (-1, "below", (1, 3))):
                penalty = f"not_{side}_{member}"
                objective.append((generator.randint(*costs), penalty))
                others = generator.sample([other for other in members if other != member], 2)
                terms = [(2 * sign, member), *((-sign, other) for other in others)]
                terms.append((2 * MAX_AMOUNT + 2, penalty))
                rows.append((terms, ">=", generator.randint(1, 2)))
    sets = [f"set_{index}" for index in range(110)]
    objective += [(generator.randint(20, 30), name) for name in sets]
    rows += [([(1, name) for name in generator.sample(sets, 4)], ">=", 1) for _ in range(330)]
    bounds = [f"{name} <= {MAX_AMOUNT}" for name in amounts]
    return write_model(path, objective, rows, bounds, [name for _, name in objective], amounts)


def test_conflict_analysis_blocks_workers(directory):
    with start_job(directory, write_amounts(directory / "model.lp"), thread_count=3) as job:
        job.assert_progress(cpu_seconds=25, max_stall_cpu_seconds=10)
        job.assert_stop()
