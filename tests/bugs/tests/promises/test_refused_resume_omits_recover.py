"""A refused local resume does not say how to get the stored solution."""

import re
import shlex

from support.solves import run_shunter, solve_model


def test_refused_resume_omits_recover(directory):
    model_path, solution_path = directory / "model.lp", directory / "plan.sol"
    model_path.write_text("Minimize\n obj: x\nSubject To\n c: x >= 3\nGeneral x\nEnd\n")
    options = ["--data-dir", directory / "job data"]
    assert solve_model(directory, model_path, *options)["objective"] == 3
    error = solve_model(directory, model_path, *options, "--cutoff", 9)
    command = re.search(r"`shunter (recover .*) FILE`", error["message"])
    assert command, error
    run_shunter(directory, *shlex.split(command[1]), solution_path)
    assert run_shunter(directory, "check", model_path, solution_path)["objective"] == 3
