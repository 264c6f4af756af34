"""The growth of a region scanned a long row once for each column that it visited."""

import random

from support.progress import start_job, write_model

CHOICE_COUNT, OPTION_COUNT, RESOURCE_COUNT = 5, 82_500, 3


def write_choices(path):
    generator, objective, rows = random.Random(1), [], []
    resources = [[] for _ in range(RESOURCE_COUNT)]
    for choice in range(CHOICE_COUNT):
        options = [f"option{choice}_{index}" for index in range(OPTION_COUNT)]
        for name in options:
            uses = [generator.randint(1, 10_000) for _ in resources]
            objective.append((30_000 - sum(uses) + generator.randint(0, 500), name))
            for terms, use in zip(resources, uses, strict=True):
                terms.append((use, name))
        rows.append(([(1, name) for name in options], "=", 1))
    rows += [(terms, "<=", 25_000) for terms in resources]
    return write_model(path, objective, rows, binaries=[name for _, name in objective])


def test_long_choice_rows_block_region_growth(directory):
    with start_job(directory, write_choices(directory / "model.lp")) as job:
        status = job.wait_for_status(lambda status: status["node_count"] >= 8, 120)
        assert status["node_count"] >= 8 or status["status"] == "optimal"
        job.assert_stop()
