"""A small rounded model with the penalty 1e15 stalls far from its optimum.

With --control, the penalty is 1e6.
"""

from pathlib import Path

from support.cpu_time import solve_within_cpu_limit

CPU_SECONDS = 30
MODEL_PATH = Path(__file__).parent / "data/large_penalty_stalls_rounded_model/model.mps"


def test_large_penalty_stalls_rounded_model(directory, is_control):
    options = ["--relax-rows", "*=1e6" if is_control else "*=1e15", "--relax-rows", "*1=10"]
    options += ["--threads", 1, "--seed", 1]
    job, _ = solve_within_cpu_limit(directory, CPU_SECONDS, MODEL_PATH, *options)
    assert job["status"] == "optimal", [job[key] for key in ("objective", "bound", "node_count")]
