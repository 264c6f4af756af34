"""Runs `shunter solve` and `shunter check` on model files."""

import json
import os
import subprocess
from pathlib import Path

from support.base import (
    SetupError,
    get_binary,
)


def run_shunter(directory: Path, *arguments: object, timeout_seconds: float = 50) -> dict:
    """Returns the JSON object that the command prints."""
    environment = {**os.environ, "TMPDIR": str(directory)}
    command = [get_binary(), *map(str, arguments), "--json", "--quiet"]
    process = subprocess.run(
        command, capture_output=True, text=True, timeout=timeout_seconds, env=environment
    )
    try:
        return json.loads(process.stdout)
    except ValueError:
        return {"status": f"exit code {process.returncode}", "detail": process.stderr[-300:]}


def solve_model(
    directory: Path, model_path: Path, *arguments: object, thread_count: int = 1
) -> dict:
    return run_shunter(directory, "solve", model_path, "--threads", thread_count, *arguments)


def write_solution(path: Path, values: dict[str, object]) -> Path:
    path.write_text("".join(f"{name} {value}\n" for name, value in values.items()))
    return path


def check_witness(directory: Path, model_path: Path, values: dict[str, object]) -> float:
    """Returns the objective of `values`, which `shunter check` must accept."""
    solution_path = write_solution(directory / "witness.sol", values)
    result = run_shunter(directory, "check", model_path, solution_path)
    if not result.get("feasible"):
        raise SetupError(f"check refuses the witness: {result}")
    return result["objective"]
