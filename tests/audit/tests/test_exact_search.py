"""The exact search decides the claims that the tolerances of HiGHS cannot."""

import contextlib
import math
import random

import pytest
from random_models import create_job
from test_tampering import Proof, create_closed

from auditcheck import main
from auditcheck.block_claims import NO_LATTICE
from auditcheck.claims import check_empty_region
from auditcheck.exact_search import ExactSearch
from auditcheck.export import AuditError, DisputedClaimError, read_export
from auditcheck.model import read_model
from auditcheck.replay import Claim

#: Minimizes -c0 up to 10. The row `limit` restricts it to `side / coefficient`.
MPS = """NAME example
ROWS
 N obj
 L limit
COLUMNS
 c0 obj -1
 c0 limit {coefficient}
 c1 limit 1
RHS
 rhs limit {side}
BOUNDS
 UP bound c0 10
ENDATA
"""


def create_proof(exponent, optimum, reported):
    proof, text = (
        Proof("optimal"),
        MPS.format(coefficient=f"1e{exponent}", side=f"{optimum}e{exponent}"),
    )
    proof.set_fields(original_mps=text, presolved_mps=text, lattice=None, version=3)
    proof.set_fields(objective=-reported, bound=-reported, solution=f"c0 {reported}\n")
    proof.refinements = [{"leaf_id": "root", "cutoff": -reported, "nodes": [create_closed()]}]
    return proof


@pytest.mark.parametrize("exponent", [-7, -10, -11, -13, -15])
def test_tiny_coefficient_is_decided(tmp_path, exponent):
    def check_proof(reported):
        path = create_proof(exponent, 4, reported).write(tmp_path / "audit.jsonl")
        return main.check_export(read_export(path), main.Options(time_limit_seconds=300))

    counts = check_proof(4)
    assert counts["closed regions confirmed"] == counts["original models confirmed"] == 1
    with pytest.raises(AuditError, match=r"claims no point below -3\b"):
        check_proof(3)


def raise_timeout(*arguments):
    raise TimeoutError


@pytest.mark.parametrize("exponent, timeout_exit_code", [(0, 1), (-13, main.UNCONFIRMED_EXIT_CODE)])
def test_confirmed_tree_passes_no_false_presolve(
    tmp_path, monkeypatch, exponent, timeout_exit_code
):
    proof = create_proof(exponent, 4, 3)
    proof.presolved_mps = MPS.format(coefficient=1, side=3)
    monkeypatch.setattr("sys.argv", ["check_audit.py", str(proof.write(tmp_path / "audit.jsonl"))])
    assert main.main() == 1
    monkeypatch.setattr(ExactSearch, "find_objective", raise_timeout)
    assert main.main() == timeout_exit_code


#: With `share` at 0.571427950310559, `extra` = 0 violates the row `cover` by 1e-17.
FIXED_COLUMN_MPS = """NAME fixed
ROWS
 N obj
 {kind} cover
COLUMNS
 MARKER 'MARKER' 'INTORG'
 extra obj 783
 extra cover {sign}0.92
 MARKER 'MARKER' 'INTEND'
 share cover {sign}1.61
RHS
 rhs cover {sign}0.919999
BOUNDS
 UP bound extra 1
 FX bound share {share}
ENDATA
"""


@pytest.mark.parametrize("kind, sign", [("G", ""), ("L", "-")])
def test_violation_beside_fixed_column_is_no_counterexample(monkeypatch, kind, sign):
    def check_bound(share, bound):
        model = read_model(FIXED_COLUMN_MPS.format(kind=kind, sign=sign, share=share))
        return check_empty_region(NO_LATTICE, model, Claim("the job", None, bound), 300)

    monkeypatch.setattr(ExactSearch, "find_objective", raise_timeout)
    assert check_bound("0.571427950310559", 783)
    with pytest.raises(AuditError, match=r"the objective 783\.0"):
        check_bound("0.571427950310559", 784)
    with pytest.raises(AuditError, match=r"the objective 0\.0"):
        check_bound("0.57142795031056", 783)


def check_bound_beside_equation(kind, sign, share, bound):
    """The row `quota` fixes `share`, so HiGHS gets the row `cover` with its own side."""
    text = FIXED_COLUMN_MPS.format(kind=kind, sign=sign, share=share)
    text = text.replace("COLUMNS\n", " E quota\nCOLUMNS\n")
    text = text.replace("RHS\n", f" share quota 1\nRHS\n rhs quota {share}\n")
    model = read_model(text.replace(f" FX bound share {share}\n", ""))
    return check_empty_region(NO_LATTICE, model, Claim("the job", None, bound), 300)


@pytest.mark.parametrize("kind, sign", [("G", ""), ("L", "-")])
def test_exactly_excluded_point_is_no_counterexample(monkeypatch, kind, sign):
    monkeypatch.setattr(ExactSearch, "find_objective", raise_timeout)
    with pytest.raises(DisputedClaimError, match="an exact LP excludes"):
        check_bound_beside_equation(kind, sign, "0.571427950310559", 783)
    for share, bound in ("0.571427950310559", 784), ("0.57142795031056", 783):
        with pytest.raises(AuditError, match="HiGHS found one") as error:
            check_bound_beside_equation(kind, sign, share, bound)
        assert error.type is AuditError


@pytest.mark.xfail(
    reason="After a timeout, the point of HiGHS decides", raises=AuditError, strict=True
)
def test_inexact_point_of_highs_refutes_after_timeout(monkeypatch):
    monkeypatch.setattr(ExactSearch, "solve_relaxation", raise_timeout)
    with contextlib.suppress(DisputedClaimError):
        check_bound_beside_equation("G", "", "0.571427950310559", 783)


def test_parts_without_the_hint_keep_the_optimum():
    generator, part_count = random.Random(1), 0
    for seed in range(200):
        model = read_model(create_job(seed)[0].replace("RANGES\nBOUNDS", "BOUNDS"))
        if len(model.names) > 12:
            continue
        result = model.solve_box(model.box, math.inf, 300)
        if result.values is None or not math.isfinite(result.bound):
            continue
        cutoff = result.bound + 1e-5
        assert ExactSearch(model, result.values, 300).exclude_hint(model.box, cutoff) is None
        hint = [value + generator.choice([-1, 0, 0, 0, 1]) for value in result.values]
        hint = list(map(min, map(max, hint, model.box.lower), model.box.upper))
        if (parts := ExactSearch(model, hint, 300).exclude_hint(model.box, cutoff)) is not None:
            integers = [j for j in range(len(hint)) if model.is_integer[j]]
            counts = [
                sum(all(p.lower[j] <= point[j] <= p.upper[j] for j in integers) for p in parts)
                for point in (hint, result.values)
            ]
            assert counts == [0, 1], seed
            part_count += len(parts)
    assert part_count > 20


def test_search_has_a_time_limit():
    model = read_model(MPS.format(coefficient=1, side=4))
    with pytest.raises(TimeoutError):
        ExactSearch(model, None, -1).find_objective(model.box, -3)


def test_optimum_equals_that_of_highs():
    models = [
        read_model(create_job(seed)[0].replace("RANGES\nBOUNDS", "BOUNDS")) for seed in range(200)
    ]
    optimum_count = 0
    for model in (model for model in models if len(model.names) <= 12):
        result, search = model.solve_box(model.box, math.inf, 300), ExactSearch(model, None, 300)
        assert search.find_objective(model.box, result.bound - 1e-5) is None
        if math.isfinite(result.bound):
            objective = search.find_objective(model.box, result.bound + 1e-5)
            assert objective == pytest.approx(result.bound, abs=2e-5)
            optimum_count += 1
    assert optimum_count > 50


#: HiGHS calls this model infeasible. Its optimum is -5000, at x0 = 1000.
NARROW_MPS = """NAME narrow
ROWS
 N obj
 G r0
 L r1
COLUMNS
 MARKER 'MARKER' 'INTORG'
 x0 obj -5
 x0 r0 1e-11
 x0 r1 -7e-11
 x2 obj -7
 x2 r1 1
 MARKER 'MARKER' 'INTEND'
 x3 obj -7
 x3 r0 -5e-14
 x3 r1 1
 MARKER 'MARKER' 'INTORG'
 x1 obj 5
 x1 r0 1e-11
 MARKER 'MARKER' 'INTEND'
RHS
 rhs r0 -1e-8
 rhs r1 -7e-8
RANGES
 range r0 2e-8
BOUNDS
 UP bound x0 1000000
 UP bound x2 1
 UP bound x3 10
 UP bound x1 1
ENDATA
"""
#: HiGHS proves a bound above -4.99998. The optimum is -5.0000005.
TINY_COST_MPS = """NAME tiny_cost
ROWS
 N obj
 L r0
 L r1
COLUMNS
 x0 obj 5 r0 1
 x0 r1 -0.5
 MARKER 'MARKER' 'INTORG'
 x1 obj -5e-8 r0 0.5
 MARKER 'MARKER' 'INTEND'
 x2 obj 3e-8 r0 -3
 x2 r1 -5
 MARKER 'MARKER' 'INTORG'
 x3 obj -5 r0 -5
 x3 r1 3
 MARKER 'MARKER' 'INTEND'
 x4 obj 1 r1 -2
 x5 obj 1e-10 r0 -1
 x5 r1 -7
RHS
 rhs r0 3 r1 1.0001e-8
BOUNDS
 UP bound x0 1000000
 UP bound x1 10
 UP bound x2 1000000
 UP bound x3 1
 UP bound x4 1000000
 UP bound x5 1000000
ENDATA
"""
#: HiGHS proves the bound 4.6. The optimum is -1e-8.
NARROW_RANGE_MPS = """NAME narrow_range
ROWS
 N obj
 G r0
 L r1
COLUMNS
 x0 obj 3
 x0 r1 -0.5
 x1 obj 3
 x1 r0 -0.5
 x2 obj 1
 x2 r1 -5
 MARKER 'MARKER' 'INTORG'
 x3 obj -7
 x3 r0 -3
 MARKER 'MARKER' 'INTEND'
 MARKER 'MARKER' 'INTORG'
 x4 obj 5
 x4 r0 0.5
 x4 r1 0.5
 MARKER 'MARKER' 'INTEND'
 x5 obj -1
 x5 r0 -1
RHS
 rhs r0 -1e-08
 rhs r1 1e-08
RANGES
 range r0 2e-8
BOUNDS
 UP bound x0 1000000
 UP bound x1 1
 UP bound x2 1000000
 UP bound x3 1000000
 UP bound x4 10
 UP bound x5 1000000
ENDATA
"""


@pytest.mark.parametrize(
    "text, true_bound, false_bound",
    [
        (NARROW_MPS, -5000, -4950),
        (TINY_COST_MPS, -5.0000005, -4.99998),
        (NARROW_RANGE_MPS, -1e-8, 4),
    ],
    ids=["coefficient", "cost", "range"],
)
def test_false_bound_of_highs_confirms_no_claim(text, true_bound, false_bound):
    model = read_model(text)
    assert check_empty_region(NO_LATTICE, model, Claim("the job", None, true_bound), 300)
    with pytest.raises(AuditError, match="an exact search found one"):
        check_empty_region(NO_LATTICE, model, Claim("the job", None, false_bound), 300)


@pytest.mark.xfail(
    reason="After a timeout, the bound of HiGHS decides", raises=AssertionError, strict=True
)
def test_false_bound_of_highs_passes_after_timeout(monkeypatch):
    monkeypatch.setattr(ExactSearch, "find_objective", raise_timeout)
    model = read_model(NARROW_RANGE_MPS)
    assert not check_empty_region(NO_LATTICE, model, Claim("the job", None, 4), 300)


def test_false_bound_of_highs_confirms_no_claim_with_inexact_point(monkeypatch):
    """HiGHS finds 4.6 at the inexact `extra` = 0, and proves 787.6 at 1. The optimum is 783."""
    monkeypatch.setattr(ExactSearch, "find_objective", raise_timeout)
    columns = FIXED_COLUMN_MPS.format(kind="G", sign="", share=0).split("COLUMNS\n")[1]
    columns = columns.split("RHS\n")[0] + " share quota 1\n"
    text = NARROW_RANGE_MPS.replace("COLUMNS\n", " G cover\n E quota\nCOLUMNS\n")
    text = text.replace("RHS\n", f"{columns}RHS\n rhs cover 0.919999 quota 0.571427950310559\n")
    model = read_model(text.replace("ENDATA", " UP bound extra 1\nENDATA"))
    with pytest.raises(AuditError, match="HiGHS found one"):
        check_empty_region(NO_LATTICE, model, Claim("the job", None, 787), 300)
