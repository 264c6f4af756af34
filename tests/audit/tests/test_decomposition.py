"""A handwritten decomposition passes, and each way of tampering with it is refuted.

The model minimizes 2 c0 + 3 c1 + 2 c2 + 5 c3 with the rows c0 + c1 >= 1 and 2 c1 + 2 c2 >= 1 in two
blocks, and the linking row c0 + c2 + c3 >= 1. The column c3 is continuous, and the optimum is 4.
"""

import pytest
from test_tampering import Proof, create_branch, create_closed, create_open

from auditcheck.export import AuditError, read_export
from auditcheck.main import Options, check_export

MPS = """NAME example
ROWS
 N obj
 G r0
 G r1
 G r2
COLUMNS
 c0 obj 2 r0 1
 c0 r2 1
 c1 obj 3 r0 1
 c1 r1 2
 c2 obj 2 r1 2
 c2 r2 1
 c3 obj 5 r2 1
RHS
 rhs r0 1 r1 1
 rhs r2 1
BOUNDS
 BV bound c0
 BV bound c1
 BV bound c2
ENDATA
"""
#: Block 0 with twice its Lagrangian costs.
BLOCK_MPS = """NAME block
ROWS
 N obj
 G r0
COLUMNS
 c0 obj 3 r0 1
 c1 obj 3 r0 1
RHS
 rhs r0 1
BOUNDS
 BV bound c0
 BV bound c1
ENDATA
"""


def create_decomposition():
    nodes = [create_branch(0), create_open("down", 1), create_open("up", 3)]
    refinements = [
        {"leaf_id": "root", "cutoff": "inf", "nodes": nodes},
        {"leaf_id": "down", "cutoff": 3, "nodes": [create_closed()]},
    ]
    tree = {"factor": 2, "offset": 0, "presolved_mps": BLOCK_MPS, "root_leaf_id": "root"}
    tree |= {"refinements": refinements, "open_leaves": [{"leaf_id": "up", "bound": 3}]}
    cut = {"lower": 1, "upper": "inf", "columns": [1, 2], "coefficients": [1, 1], "multiplier": 0}
    return {
        "bound": 3.5,
        "objective_limit": 10,
        "implied_integers": [],
        "cuts": [cut],
        "column_bounds": [{"column": 3, "lower": 0, "upper": 2}],
        "linking_rows": [{"row": 2, "multiplier": 0.5}],
        "copies": [{"column": 1, "block": 1, "multiplier": 1.5}],
        "blocks": [
            {"columns": [0, 1], "rows": [0], "cuts": [], "bound": 1.5, "tree": tree},
            {"columns": [1, 2], "rows": [1], "cuts": [0], "bound": 1.5, "tree": None},
        ],
    }


def create_proof(decomposition):
    proof = Proof("running")
    proof.set_fields(original_mps=MPS, presolved_mps=MPS, lattice=None, bound=3.5)
    proof.set_fields(objective=None, solution=None, decompositions=[decomposition])
    proof.refinements = [{"leaf_id": "root", "cutoff": "inf", "nodes": [create_open("root", 3.5)]}]
    proof.open_leaves = [{"leaf_id": "root", "bound": 3.5}]
    return proof


def check_decomposition(decomposition, directory):
    path = create_proof(decomposition).write(directory / "audit.jsonl")
    return check_export(read_export(path), Options())


#: The path of a field, its new value, and the expected message.
TAMPERINGS = [
    (["bound"], 3.5000000000000004, "sums to 3.5"),
    (["objective_limit"], 3, "sums to 3.0"),
    (["linking_rows", 0, "multiplier"], -0.5, "sums to -inf"),
    (["linking_rows", 0, "multiplier"], 1, "block . claims no point below 1.5"),
    (["linking_rows", 0, "multiplier"], 10, "sums to 3.0"),
    (["copies", 0, "multiplier"], 2, "block 0 claims no point below 1.5"),
    (["copies", 0, "column"], 0, "block 1 has no copy of column 0"),
    (["column_bounds", 0, "upper"], 0.5, "the bound of column 3 claims"),
    (["cuts", 0, "lower"], 2, "cut 0 claims"),
    (["blocks", 1, "bound"], 2, "block 1 claims no point below 2"),
    (["blocks", 1, "rows"], [1, 2], "block 1 lacks a column"),
    (["blocks", 1, "columns"], [1, 2, 4], "unknown column"),
    (["blocks", 0, "tree", "open_leaves"], [], "neither refined nor open"),
    (["blocks", 0, "tree", "offset"], 1, "block 0 needs the tree bound 4"),
    (["blocks", 0, "tree", "refinements", 1, "cutoff"], 4, "refinement 2 of block 0 claims"),
]


def test_valid_decomposition_is_fully_confirmed(tmp_path):
    counts = check_decomposition(create_decomposition(), tmp_path)
    expected = {"block bounds": 2, "block leaves": 3, "cuts": 1, "column bounds": 1}
    assert {kind: counts[f"{kind} confirmed"] for kind in expected} == expected
    assert counts["open bounds implied by certificates"] == 1


def test_cut_may_assume_an_implied_integer(tmp_path):
    decomposition = create_decomposition()
    decomposition["cuts"].append({**decomposition["cuts"][0], "lower": "-inf", "upper": 1})
    decomposition["cuts"][1] |= {"columns": [3], "coefficients": [1]}
    with pytest.raises(AuditError, match="cut 1 claims"):
        check_decomposition(decomposition, tmp_path)
    counts = check_decomposition(decomposition | {"implied_integers": [3]}, tmp_path)
    assert counts["cuts confirmed"] == 2


@pytest.mark.parametrize("path, value, message", TAMPERINGS)
def test_tampered_decomposition_is_refuted(tmp_path, path, value, message):
    decomposition = parent = create_decomposition()
    for key in path[:-1]:
        parent = parent[key]
    parent[path[-1]] = value
    with pytest.raises(AuditError, match=message):
        check_decomposition(decomposition, tmp_path)
