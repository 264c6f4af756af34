"""The connected neighbourhood queued the rows of a dense column once for each of its rows."""

import random

from support.memory import read_peak_memory_mib
from support.progress import start_job, write_model

BINARY_COUNT, ROW_COUNT, LIMIT_MIB = 30, 19_000, 400


def write_minimax(path):
    generator, names = random.Random(0), [f"x{index}" for index in range(BINARY_COUNT)]
    objective = [(5, "max_delay"), *((generator.randint(50, 100), name) for name in names)]
    rows = [
        ([(1, name) for name in generator.sample(names, 4)], ">=", 1)
        for _ in range(2 * BINARY_COUNT)
    ]
    for _ in range(ROW_COUNT):
        terms = [(-generator.randint(100, 3000) / 100, name) for name in generator.sample(names, 3)]
        rows.append(([(1, "max_delay"), *terms], ">=", generator.randint(0, 20)))
    return write_model(path, objective, rows, binaries=names)


def test_k24_dense_column_exhausts_memory(directory):
    model_path, limit = write_minimax(directory / "model.lp"), f"{LIMIT_MIB}MiB"
    with start_job(directory, model_path, thread_count=1, memory_limit=limit) as job:

        def is_exceeded():
            return read_peak_memory_mib(job.worker) > 1.5 * LIMIT_MIB

        # The heuristics of the root precede the first nodes.
        status = job.wait_for_status(lambda status: status["node_count"] > 10 or is_exceeded(), 90)
        assert not is_exceeded() and status["node_count"] > 10
        job.assert_stop()
