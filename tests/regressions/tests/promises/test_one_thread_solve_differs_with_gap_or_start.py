"""One-thread solves with the same seed write different plans with `--gap` or `--start`.

The outcome depends on thread timing, so half of the runs share one core. --control omits both options.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.base import require
from support.commands import run_shunter
from support.solves import solve_model

RUN_COUNT = 24
MODELS = {
    "gap": ["rail", "--variables", 1000, "--seed", 20],
    "start": ["set-cover", "--rows", 200, "--columns", 1500, "--seed", 144],
}


@pytest.mark.parametrize("option", MODELS)
def test_one_thread_solve_differs_with_gap_or_start(directory, is_control, option):
    model_path, start_path = directory / "model.mps", directory / "start.sol"
    run_shunter("generate", *MODELS[option], "--output", model_path, timeout_seconds=50)
    solve_model(directory, model_path, "--gap", 0.3, "--solution", start_path)
    start_path.write_text("".join(start_path.read_text().splitlines(keepends=True)[:-3]))
    options = [] if is_control else [f"--{option}", 0.03 if option == "gap" else start_path]
    cores = sorted(os.sched_getaffinity(0))

    def compute_plan(run_index):
        os.sched_setaffinity(0, cores[:1] if run_index % 2 else cores)
        path = directory / f"run-{run_index}.sol"
        job = solve_model(directory, model_path, "--seed", 7, "--solution", path, *options)
        require(job["status"] in ("optimal", "gap_limit"), f"status is {job['status']}")
        return job["objective"], job["status"], job["bound"], job["node_count"], path.read_text()

    with ThreadPoolExecutor(4) as executor:
        plans = set(executor.map(compute_plan, range(RUN_COUNT)))
    assert len(plans) == 1, f"expected one result; actual {sorted(plan[:-1] for plan in plans)}"
