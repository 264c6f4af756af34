"""A handwritten dual certificate passes, and each way of tampering with it is refuted.

The model is that of `test_decomposition`. Its rows r0 and r2 and the cut c1 + c2 >= 1 prove 3.5.
"""

import pytest
from test_decomposition import MPS
from test_tampering import Proof, create_closed

from auditcheck.export import AuditError, read_export
from auditcheck.main import SUPPORT_KEY, Options, check_export

CUT = {"lower": 1, "upper": "inf", "columns": [1, 2], "coefficients": [1, 1], "multiplier": 1.5}
NO_SOLVES = Options(sample_size=0, is_original_skipped=True)


def list_rows(*multipliers):
    return [{"row": row, "multiplier": value} for row, value in enumerate(multipliers)]


def create_proof(text=MPS, **fields):
    certificate = {"bound": 3.5, "objective_limit": 10, "implied_integers": [], "cuts": [CUT]}
    certificate |= {"column_bounds": [], "rows": list_rows(1.5, 0, 0.5), "relaxed_mps": None}
    certificate |= {"is_ray": False, "may_need_correction": False, **fields}
    proof = Proof("running")
    proof.set_fields(original_mps=text, presolved_mps=text, lattice=None, bound=3.5, version=3)
    proof.set_fields(objective=None, solution=None, dual_certificates=[certificate])
    proof.set_fields(refinements=[], open_leaves=[{"leaf_id": "root", "bound": "-inf"}])
    return proof


def check_proof(proof, directory, options=NO_SOLVES):
    return check_export(read_export(proof.write(directory / "audit.jsonl")), options)


def test_certificate_confirms_the_bound_without_a_solve(tmp_path):
    counts = check_proof(create_proof(), tmp_path)
    assert counts[SUPPORT_KEY] == counts["cuts not sampled"] == 1
    assert check_proof(create_proof(), tmp_path, Options())["cuts confirmed"] == 1


@pytest.mark.parametrize(
    "fields, message",
    [
        ({"bound": 3.5000000000000004}, "sums to 3.5"),
        ({"bound": 3.4}, "the bound is 3.5, but 3.4 is proven"),
        ({"objective_limit": 3}, "sums to 3.0"),
        ({"cuts": []}, "sums to 2.0"),
        ({"cuts": [CUT | {"lower": 2}]}, "cut 0 claims"),
        ({"rows": list_rows(-1.5, 0, 0.5)}, "sums to -inf"),
        ({"rows": list_rows(1.5, 0, 6)}, "sums to -inf"),
        ({"rows": list_rows(1.5), "may_need_correction": True}, "sums to 3.0"),
        ({"column_bounds": [{"column": 3, "lower": 0, "upper": 0.5}]}, "column 3 claims"),
        ({"is_ray": True}, "sums to -inf"),
        ({"relaxed_mps": MPS.replace("c1 obj 3", "c1 obj 2")}, "sums to 2.5"),
    ],
)
def test_tampered_certificate_is_refuted(tmp_path, fields, message):
    with pytest.raises(AuditError, match=message):
        check_proof(create_proof(**fields), tmp_path, Options())


def test_certificate_that_needs_a_correction_confirms_nothing(tmp_path):
    proof = create_proof(rows=list_rows(1.5, 0, 6), may_need_correction=True)
    counts = check_proof(proof, tmp_path)
    assert (counts["certificate sums undecided"], counts[SUPPORT_KEY]) == (1, 0)


def test_ray_confirms_infeasibility(tmp_path):
    ray = {"is_ray": True, "bound": "inf", "objective_limit": "inf", "rows": list_rows(0, 1)}
    proof = create_proof(MPS.replace("r0 1 r1 1", "r0 1 r1 5"), cuts=[], **ray)
    proof.set_fields(status="infeasible", bound=None, open_leaves=[])
    proof.refinements = [{"leaf_id": "root", "cutoff": "inf", "nodes": [create_closed()]}]
    counts = check_proof(proof, tmp_path)
    assert counts[SUPPORT_KEY] == counts["closed regions implied by certificates"] == 1
