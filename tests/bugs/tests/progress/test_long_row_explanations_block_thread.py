"""A conflict analysis scanned a long row once for each of the literals that it had implied."""

import random

from support.progress import start_job, write_model

COLUMN_COUNT = 200_000


def write_selection(path):
    """Items with a budget, a minimum yield, and pairs that exclude or require each other."""
    generator, names, rows = random.Random(1), [f"x{index}" for index in range(COLUMN_COUNT)], []
    objective = [(-generator.randint(1, 100), name) for name in names]
    for _ in range(COLUMN_COUNT // 6):
        first, second = generator.sample(names, 2)
        sign, side = (-1, 0) if generator.random() < 0.5 else (1, 1)
        rows.append(([(1, first), (sign, second)], "<=", side))
    for relation, divisor in (("<=", 4), (">=", 3)):
        terms = [(generator.randint(1, 100), name) for name in names]
        rows.append((terms, relation, sum(weight for weight, _ in terms) // divisor))
    return write_model(path, objective, rows, binaries=names)


def test_long_row_explanations_block_thread(directory):
    # The search for the last unit of an objective of 5.6 million can run long without a new result.
    model_path = write_selection(directory / "model.lp")
    with start_job(directory, model_path, "--gap", 1e-6, thread_count=1) as job:
        job.assert_progress(cpu_seconds=30, max_stall_cpu_seconds=15)
        job.assert_stop()
