"""The selection of a difference tested a dense column once for each of its rows."""

import random

from support.progress import start_job, write_model

SAMPLE_COUNT = 50_000
WEIGHTS = [f"weight{index}" for index in range(6)]


def write_fit(path):
    """Minimizes the largest error of a linear estimate with integer weights."""
    generator, rows = random.Random(0), []
    for _ in range(SAMPLE_COUNT):
        terms = [(generator.randint(-999, 999), name) for name in WEIGHTS]
        estimate = sum(value * (index + 0.37) for index, (value, _) in enumerate(terms))
        side = round(estimate + generator.gauss(0, 500))
        rows += [([*terms, (1, "error")], ">=", side), ([*terms, (-1, "error")], "<=", side)]
    bounds = [f"-100 <= {name} <= 100" for name in WEIGHTS]
    return write_model(path, [(1, "error")], rows, bounds, generals=WEIGHTS)


def test_dense_column_blocks_neighbourhood_selection(directory):
    with start_job(directory, write_fit(directory / "model.lp"), thread_count=1) as job:
        # The neighbourhood search starts at an objective of about 4,900.
        def is_improved(status):
            return (status["objective"] or 1e9) < 3500

        assert is_improved(job.wait_for_status(is_improved, 60))
        job.assert_stop()
