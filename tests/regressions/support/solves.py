"""Runs `shunter solve` and `shunter check` on model files."""

from pathlib import Path

from support.base import SetupError
from support.commands import run_shunter

TIMEOUT_SECONDS = 50


def solve_model(
    directory: Path, model_path: Path, *arguments: object, thread_count: int = 1
) -> dict:
    command = ["solve", model_path, "--threads", thread_count, *arguments]
    return run_shunter(*command, timeout_seconds=TIMEOUT_SECONDS, temporary_directory=directory)


def write_solution(path: Path, values: dict[str, object]) -> Path:
    path.write_text("".join(f"{name} {value}\n" for name, value in values.items()))
    return path


def check_witness(directory: Path, model_path: Path, values: dict[str, object]) -> float:
    """Returns the objective of `values`, which `shunter check` must accept."""
    solution_path = write_solution(directory / "witness.sol", values)
    result = run_shunter("check", model_path, solution_path, timeout_seconds=TIMEOUT_SECONDS)
    if not result.get("feasible"):
        raise SetupError(f"check refuses the witness: {result}")
    return result["objective"]
