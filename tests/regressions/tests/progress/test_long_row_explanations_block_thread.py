"""A conflict analysis scanned a long row once for each of the literals that it had implied."""

import random

from support.base import require
from support.progress import start_job, write_model

COLUMN_COUNT = 200_000


def write_selection(path, split_row_count=0):
    """Items with a budget, a minimum yield, and pairs that exclude or require each other.

    The rows of an independent market split keep the job from finding a solution.
    """
    generator, names, rows = random.Random(1), [f"x{index}" for index in range(COLUMN_COUNT)], []
    objective = [(-generator.randint(1, 100), name) for name in names]
    for _ in range(COLUMN_COUNT // 6):
        first, second = generator.sample(names, 2)
        sign, side = (-1, 0) if generator.random() < 0.5 else (1, 1)
        rows.append(([(1, first), (sign, second)], "<=", side))
    for relation, divisor in (("<=", 4), (">=", 3)):
        terms = [(generator.randint(1, 100), name) for name in names]
        rows.append((terms, relation, sum(weight for weight, _ in terms) // divisor))
    shares = [f"y{index}" for index in range(60 if split_row_count else 0)]
    for _ in range(split_row_count):
        terms = [(generator.randint(1, 100), name) for name in shares]
        rows.append((terms, "=", sum(weight for weight, _ in terms) // 2))
    return write_model(path, objective, rows, binaries=names + shares)


def test_long_row_explanations_block_thread(directory):
    # The search for the last unit of an objective of 5.6 million can run long without a new result.
    model_path = write_selection(directory / "model.lp")
    with start_job(directory, model_path, "--gap", 1e-6, thread_count=1) as job:
        job.assert_progress(cpu_seconds=30, max_stall_cpu_seconds=15)
        job.assert_stop()


def test_long_row_explanations_outlast_job(directory):
    # In the job above, a good incumbent can prevent the slow conflict, or end the job before it.
    model_path = write_selection(directory / "model.lp", split_row_count=7)
    with start_job(directory, model_path, thread_count=1) as job:
        status = job.wait_for_status(lambda _: False, cpu_seconds=30)
        require(status["status"] == "running", status)
        job.assert_stop()
