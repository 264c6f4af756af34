"""One-thread solves with the same seed and `--gap` end with different plans on a loaded machine.

The solves share one core, so their checkpoints occur at different nodes. --control uses a gap that
the root reaches, so that the ledger prunes no leaf.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.base import describe_result, require
from support.commands import run_shunter

MODEL_PATH = Path(__file__).parent / "data/checkpoint_timing_changes_one_thread_plan/model.mps.gz"
RUN_COUNT = 8


def test_checkpoint_timing_changes_one_thread_plan(directory, is_control):
    core = min(os.sched_getaffinity(0))

    def compute_result(run_index):
        os.sched_setaffinity(0, [core])
        options = ["--gap", 0.2 if is_control else 0.02, "--data-dir", directory / str(run_index)]
        job = run_shunter(
            "solve",
            MODEL_PATH,
            "--threads",
            1,
            *options,
            timeout_seconds=600,
            temporary_directory=directory,
        )
        require(job["status"] == "gap_limit", f"status is {job['status']}")
        return job["objective"], job["bound"], job["node_count"]

    with ThreadPoolExecutor(RUN_COUNT) as executor:
        results = set(executor.map(compute_result, range(RUN_COUNT)))
    assert len(results) == 1, describe_result("one result", sorted(results))
