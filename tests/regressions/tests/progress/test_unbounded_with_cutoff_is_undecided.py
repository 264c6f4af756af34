"""With `--cutoff`, a small unbounded model ends as `infeasible_or_unbounded`, without a solution.

--control leaves out `--cutoff`.
"""

from support.base import require
from support.solves import check_witness, solve_model

CUTOFF = 5.7
MODEL = """Minimize
 cost: 0 x0 + 0 x1 + 3.4 x2 - 4 x3 + 2.5 x4
Subject To
 r0: - 1.2 x0 + 2.7 x2 + 3.5 x3 <= 18.3
 r1: - 2.8 x1 - 1.4 x0 = -11.2
Bounds
 -inf <= x1 <= 3
 x2 free
 x3 free
 x4 <= 4
General
 x1 x2 x4
End
"""


def test_unbounded_with_cutoff_is_undecided(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL)
    witness_objective = check_witness(
        directory, model_path, {"x0": 8, "x1": 0, "x2": 0, "x3": 0, "x4": 0}
    )
    require(witness_objective <= CUTOFF, f"the witness has the objective {witness_objective}")
    status = solve_model(directory, model_path, *([] if is_control else ["--cutoff", CUTOFF]))
    assert status["status"] == "unbounded", f"expected unbounded; actual {status['status']}"
