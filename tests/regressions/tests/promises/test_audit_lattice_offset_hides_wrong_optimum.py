"""U8, U9: `check_audit.py --strict` refutes an export whose optimum is false."""

import json

from support.audits import export_audit, run_audit_checker
from support.base import describe_result, require

MODEL = """Minimize
 cost: 1000 a + 2000 b + 30000 c
Subject To
 cover: a + b + c >= 1
Binary
 a b c
End
"""
# The result of a wrong presolve, which has fixed c = 1.
PRESOLVED_MPS = """NAME presolved
ROWS
 N obj
COLUMNS
 c0 obj 30000
RHS
BOUNDS
 FX bound c0 1
ENDATA
"""


def test_audit_lattice_offset_hides_wrong_optimum(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL)
    job, path = export_audit(directory, model_path)
    require(job["objective"] == 1000, f"the objective is {job['objective']}; expected 1000")
    header = json.loads(path.read_text().splitlines()[0])
    header["job"] |= {"objective": 30000, "bound": 30000}
    header |= {
        "objective": 30000,
        "bound": 30000,
        "solution": "=obj= 30000\nc 1\n",
        "presolved_mps": PRESOLVED_MPS,
        "root_leaf_id": "root",
        "objective_lattice": None if is_control else {"step": 1e20, "offset": 1e20},
    }
    nodes = [{"kind": "closed", "solution_count": 0}]
    lines = [
        header,
        {"type": "refinement", "leaf_id": "root", "cutoff": 30000, "nodes": nodes},
        {"type": "end", "refinement_count": 1, "open_leaf_count": 0, "decomposition_count": 0},
    ]
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    exit_code, message = run_audit_checker(path, "--strict")
    assert exit_code == 1 and "refuted" in message, describe_result(
        "a refutation of the optimum 30000, since a = 1 costs 1000", f"exit code {exit_code}"
    )
