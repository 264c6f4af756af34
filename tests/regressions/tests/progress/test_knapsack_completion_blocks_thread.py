"""The dynamic program submitted each of 100,000 improving flips, and the job had no bound meanwhile."""

from support.commands import require_success, run_shunter
from support.cpu_time import solve_within_cpu_limit


def test_knapsack_completion_blocks_thread(directory):
    path = directory / "knapsack.mps"
    options = ["--rows", 1, "--items", 100_000, "--max-weight", 100_000, "--correlation", "strong"]
    require_success(run_shunter("generate", "knapsack", *options, "--seed", 1, "--output", path))
    status, _ = solve_within_cpu_limit(directory, 30, path, "--threads", 1)
    assert status["status"] == "optimal"
