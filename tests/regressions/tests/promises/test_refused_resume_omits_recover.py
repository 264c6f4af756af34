"""A refused local resume does not say how to get the stored solution."""

import re
import shlex

from support.commands import run_shunter
from support.solves import solve_model


def test_refused_resume_omits_recover(directory):
    model_path, solution_path = directory / "model.lp", directory / "plan.sol"
    model_path.write_text("Minimize\n obj: x\nSubject To\n c: x >= 3\nGeneral x\nEnd\n")
    options = ["--data-dir", directory / "job data"]
    assert solve_model(directory, model_path, *options)["objective"] == 3
    error = solve_model(directory, model_path, *options, "--cutoff", 9)
    command = re.search(r"`shunter (recover .*) FILE`", error["message"])
    assert command, error
    run_shunter(
        *shlex.split(command[1]), solution_path, timeout_seconds=50, temporary_directory=directory
    )
    assert run_shunter("check", model_path, solution_path, timeout_seconds=50)["objective"] == 3
