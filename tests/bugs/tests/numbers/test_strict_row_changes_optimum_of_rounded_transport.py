"""An unrelated strict inequality makes a transport model end `optimal` above a point that `check` accepts.

--control replaces 0.150001 by 0.15.
"""

from pathlib import Path

import pytest

from support.base import require
from support.solves import run_shunter, solve_model

DATA_DIRECTORY = Path(__file__).parent / "data" / "strict_row_changes_optimum_of_rounded_transport"


@pytest.mark.parametrize("index", [1, 2, 3])
def test_strict_row_changes_optimum_of_rounded_transport(directory, is_control, index):
    model_path = DATA_DIRECTORY / f"transport_{index}.lp"
    control_path, witness_path = directory / "control.lp", model_path.with_suffix(".sol")
    control_path.write_text(model_path.read_text().replace("0.150001", "0.15"))
    witness = run_shunter(directory, "check", model_path, witness_path)
    require(witness["feasible"], f"check refuses the witness: {witness}")
    job = solve_model(directory, control_path if is_control else model_path)
    assert job["status"] == "optimal"
    assert job["objective"] <= witness["objective"] * (1 + 2e-9)
