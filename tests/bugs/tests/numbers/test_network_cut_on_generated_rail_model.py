"""`solve --fix` on the model of `generate rail` is `optimal` 2% above a point that satisfies the fixings.

--control also fixes the nonzero columns of that point.
"""

from pathlib import Path

from support.base import require
from support.solves import check_witness, run_shunter, solve_model, write_solution

DATA_DIRECTORY = Path(__file__).parent / "data/network_cut_on_generated_rail_model"


def read_values(name):
    lines = (DATA_DIRECTORY / name).read_text().splitlines()
    return {key: float(value) for key, value in map(str.split, lines) if key != "=obj="}


def test_network_cut_on_generated_rail_model(directory, is_control):
    model_path = directory / "rail.mps"
    run_shunter(directory, "generate", "rail", "--variables", 6000, "--output", model_path)
    fixings, witness = read_values("rail_fixings.sol"), read_values("rail_witness.sol")
    require(
        all(witness.get(name, 0) == value for name, value in fixings.items()),
        "the witness violates a fixing",
    )
    witness_objective = check_witness(directory, model_path, witness)
    fix_path = write_solution(directory / "fix.sol", fixings | witness if is_control else fixings)
    status = solve_model(directory, model_path, "--fix", fix_path)
    assert status["status"] == "optimal" and status["bound"] <= witness_objective + 1e-3, (
        f"expected optimal with a bound of at most {witness_objective}; "
        f"actual {status['status']}, bound={status.get('bound')}"
    )
