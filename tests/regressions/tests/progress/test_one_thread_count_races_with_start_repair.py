"""One-thread solves with `--count` and the same partial start end with different solutions.

The outcome depends on thread timing, so half of the runs share one core. --control omits `--start`.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.base import describe_result, require
from support.solves import solve_model

DATA_DIRECTORY = Path(__file__).parent / "data/one_thread_count_races_with_start_repair"
RUN_COUNT = 100


def test_one_thread_count_races_with_start_repair(directory, is_control):
    options = [] if is_control else ["--start", DATA_DIRECTORY / "start.sol"]
    cores = sorted(os.sched_getaffinity(0))

    def compute_result(run_index):
        os.sched_setaffinity(0, cores[:1] if run_index % 2 else cores)
        job = solve_model(directory, DATA_DIRECTORY / "model.lp", "--count", *options)
        require(job["status"] == "counted", f"status is {job['status']}")
        return job["objective"], job["solution_count"]

    with ThreadPoolExecutor(4) as executor:
        results = set(executor.map(compute_result, range(RUN_COUNT)))
    assert len(results) == 1, describe_result("one result", sorted(results))
