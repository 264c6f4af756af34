"""One thread runs no tasks below 20,000 rows, and so finds no schedule of a weekly model.

The tasks must not cost the reproducibility, so solves that share one core have to write one plan.
--control uses a model that the tree alone solves.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from support.base import describe_result
from support.commands import run_shunter

RUN_COUNT = 2


def test_one_thread_finds_no_schedule(directory, is_control):
    model_path, core = directory / "rail.mps", min(os.sched_getaffinity(0))
    variable_count = 1000 if is_control else 10_000
    run_shunter("generate", "rail", "--variables", variable_count, "--output", model_path)

    def compute_plan(run_index):
        os.sched_setaffinity(0, [core])
        path = directory / f"{run_index}.sol"
        options = ["--threads", 1, "--gap", 0.08, "--time-limit", 240, "--solution", path]
        job = run_shunter(
            "solve", model_path, *options, timeout_seconds=300, temporary_directory=directory
        )
        assert job["status"] == "gap_limit", describe_result("gap_limit", job["status"])
        return path.read_text()

    with ThreadPoolExecutor(RUN_COUNT) as executor:
        plan_count = len(set(executor.map(compute_plan, range(RUN_COUNT))))
    assert plan_count == 1, describe_result("one plan", plan_count)
