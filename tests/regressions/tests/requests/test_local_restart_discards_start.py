"""A repeated local solve with a smaller gap ignores --start, and overwrites the better plan."""

import shutil
from pathlib import Path

from support.base import SetupError
from support.commands import require_success, run_shunter, try_shunter


def read_objective(path):
    return float(path.read_text().split()[1])


def test_local_restart_discards_start(directory, is_control):
    model, plan = directory / "model.mps", directory / "plan.sol"
    require_success(
        run_shunter("generate", "knapsack", "--preset", "minute", "--seed", 1, "--output", model)
    )
    shutil.copy(
        Path(__file__).parent.joinpath("data/local_restart_discards_start", "plan.sol"), plan
    )
    start_objective = require_success(run_shunter("check", model, plan))["objective"]
    solve = ["solve", model, "--threads", 1, "--data-dir"]
    first = require_success(run_shunter(*solve, directory / "data", "--gap", 0.05))
    if first["status"] != "gap_limit" or first["objective"] >= start_objective:
        raise SetupError(f"the first run must end at its gap below {start_objective}: {first}")
    data_directory = directory / ("other-data" if is_control else "data")
    second = try_shunter(*solve, data_directory, "--gap", 0.02, "--start", plan, "--solution", plan)
    file_objective = read_objective(plan)
    is_refused = second["exit_code"] == 2
    is_kept = file_objective >= start_objective and (
        is_refused or second["objective"] >= start_objective
    )
    assert is_kept, (
        f"expected a maximum of at least {start_objective}; actual {second.get('objective')}, with "
        f"{file_objective} in plan.sol and the start outcome {(second.get('start') or {}).get('outcome')}"
    )
