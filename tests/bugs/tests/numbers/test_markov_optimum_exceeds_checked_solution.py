"""The optimum of a Markov model with 9-digit probabilities exceeds a point that `check` accepts."""

from pathlib import Path

import pytest

from support.solves import run_shunter

DATA_DIRECTORY = Path(__file__).parent / "data" / "markov_optimum_exceeds_checked_solution"


@pytest.mark.xfail(reason="`check` and `solve` disagree on the point", raises=AssertionError)
@pytest.mark.parametrize("name", ["markov-200030", "markov-100025"])
def test_markov_optimum_exceeds_checked_solution(directory, name):
    model_path, witness_path = DATA_DIRECTORY / f"{name}.lp", DATA_DIRECTORY / f"{name}.sol"
    witness = run_shunter(directory, "check", model_path, witness_path, timeout_seconds=600)
    job = run_shunter(directory, "solve", model_path, "--threads", 1, timeout_seconds=900)
    assert job["status"] == "optimal"
    assert not witness["feasible"] or job["objective"] <= 1.0001 * witness["objective"]
