"""A handwritten proof passes, and each way of tampering with it is refuted.

The model minimizes -5 c0 - 4 c1 - 3 c2 over binaries with 2 c0 + 3 c1 + c2 <= 4. Its optimum is -8
at (1, 0, 1), and it has 6 feasible points. The column c3 is continuous and fixed.
"""

import gzip
import json
from contextlib import nullcontext

import pytest

from auditcheck.conclusions import check_solution
from auditcheck.export import AuditError, read_export
from auditcheck.main import Options, check_export
from auditcheck.model import read_model

MPS = """NAME example
ROWS
 N obj
 L capacity
COLUMNS
 MARKER 'MARKER' 'INTORG'
 c0 obj -5 capacity 2
 c1 obj -4 capacity 3
 c2 obj -3 capacity 1
 MARKER 'MARKER' 'INTEND'
 c3 capacity 1
RHS
 rhs capacity 4
BOUNDS
 UP bound c0 1
 UP bound c1 1
 UP bound c2 1
 FX bound c3 0
ENDATA
"""
PURE_INTEGER_MPS = "".join(line for line in MPS.splitlines(True) if "c3" not in line)


def create_branch(column, value=0):
    return {"kind": "branch", "column": column, "value": value}


def create_closed(count=0):
    return {"kind": "closed", "solution_count": count}


def create_open(leaf_id, bound):
    return {"kind": "open", "leaf_id": leaf_id, "bound": bound}


class Proof:
    """The parts of an export. `write` keeps the redundant fields consistent with the changes."""

    def __init__(self, kind):
        is_counting = kind == "counted"
        self.options = {"count": is_counting, "gap": 0.0, "cutoff": None}
        self.status, self.solution_count = kind, 6 if is_counting else None
        self.objective, self.bound, self.solution = -8, -8, "=obj= -8\nc0 1\nc2 1\n"
        self.original_mps = self.presolved_mps = PURE_INTEGER_MPS if is_counting else MPS
        self.lattice, self.open_leaves = {"step": 1.0, "offset": 0.0}, []
        self.decompositions, self.dual_certificates, self.version = [], [], 1
        cutoff, counts = ("inf", (4, 2, 0)) if is_counting else (-8, (0, 0, 0))
        first_nodes = [create_branch(0), create_closed(counts[0]), create_open("up", -10.5)]
        second_nodes = [create_branch(1), create_closed(counts[1]), create_closed(counts[2])]
        self.refinements = [
            {"leaf_id": "root", "cutoff": cutoff, "nodes": first_nodes},
            {"leaf_id": "up", "cutoff": cutoff, "nodes": second_nodes},
        ]
        if is_counting:
            self.objective = self.bound = self.solution = None
        if kind == "running":
            self.refinements.pop()
            self.bound, self.open_leaves = -10, [{"leaf_id": "up", "bound": -10.5}]

    def write(self, path):
        values = {"objective": self.objective, "bound": self.bound}
        job = {"status": self.status, "solution_count": self.solution_count, **values}
        header = {"type": "header", "format_version": self.version}
        header["job"] = {**job, "options": self.options}
        header |= {**values, "objective_limit": self.options["cutoff"], "root_leaf_id": "root"}
        header |= {"objective_lattice": self.lattice, "solution": self.solution}
        header |= {"original_mps": self.original_mps, "presolved_mps": self.presolved_mps}
        end = {"refinement_count": len(self.refinements), "open_leaf_count": len(self.open_leaves)}
        if self.decompositions:
            header["format_version"], end["decomposition_count"] = 2, len(self.decompositions)
        if self.version == 3:
            end["dual_certificate_count"] = len(self.dual_certificates)
        records = [
            header,
            *({"type": "refinement", **refinement} for refinement in self.refinements),
            *({"type": "open_leaf", **leaf} for leaf in self.open_leaves),
            *({"type": "decomposition", **record} for record in self.decompositions),
            *({"type": "dual_certificate", **record} for record in self.dual_certificates),
            {"type": "end", **end},
        ]
        path.write_text("".join(json.dumps(record) + "\n" for record in records))
        return path

    def get_nodes(self, index):
        return self.refinements[index]["nodes"]

    def set_fields(self, **fields):
        vars(self).update(fields)

    def set_cutoffs(self, cutoff):
        for refinement in self.refinements:
            refinement["cutoff"] = cutoff


def hide_optimum(proof):
    """Reports the second best point, with a tree that is consistent with it."""
    proof.set_fields(objective=-7, bound=-7, solution="c1 1\nc2 1\n")
    proof.set_cutoffs(-7)


def hide_optimum_in_presolve(proof):
    hide_optimum(proof)
    proof.presolved_mps = MPS.replace("UP bound c0 1", "UP bound c0 0")


def raise_open_bound(proof):
    proof.set_fields(objective=None, solution=None)
    proof.set_cutoffs("inf")
    proof.get_nodes(0)[1:] = [create_open("down", -7), create_open("up", -7.5)]
    proof.open_leaves.append({"leaf_id": "down", "bound": -7})


def move_count(proof):
    proof.get_nodes(0)[1] = create_closed(3)
    proof.get_nodes(1)[1] = create_closed(3)


def remove_tree(proof):
    proof.set_fields(presolved_mps=None, refinements=[], open_leaves=[])


def widen_lattice(proof):
    proof.set_fields(status="optimal", bound=-8, lattice={"step": 1e13, "offset": -8})


def widen_lattice_with_continuous_cost(proof):
    widen_lattice(proof)
    proof.presolved_mps = MPS.replace("FX bound c3 0", "UP bound c3 1").replace(
        "c3 c", "c3 obj 1 c"
    )


#: The kind of proof, the change, and the expected message.
TAMPERINGS = [
    ("optimal", lambda p: p.refinements.pop(), "neither refined nor open"),
    ("optimal", lambda p: p.refinements.append(p.refinements[1]), "which is not open"),
    ("optimal", lambda p: p.refinements.reverse(), "which is not open"),
    ("optimal", lambda p: p.get_nodes(1).pop(), "without a node"),
    ("optimal", lambda p: p.get_nodes(1).append(create_closed()), "after the end"),
    ("optimal", lambda p: p.get_nodes(1)[0].update(column=3), "no integer column"),
    ("optimal", lambda p: p.get_nodes(1)[0].update(column=-1), "no integer column"),
    ("optimal", lambda p: p.get_nodes(1)[0].update(value=0.5), "non-integer"),
    ("optimal", lambda p: p.get_nodes(0)[2].update(leaf_id="root"), "second region"),
    ("optimal", lambda p: p.set_cutoffs(-9), "is justified"),
    ("optimal", lambda p: p.set_fields(solution="c0 1\nc1 1\n"), "infeasible"),
    ("optimal", lambda p: p.set_fields(solution="c0 0.5\n"), "infeasible"),
    ("optimal", lambda p: p.set_fields(solution="c0 1\n"), "gives -5"),
    ("optimal", lambda p: p.set_fields(solution=None), "is null"),
    ("optimal", lambda p: p.set_fields(bound=-9), "the status is optimal"),
    ("optimal", lambda p: p.set_fields(status="infeasible"), "there is a solution"),
    ("optimal", lambda p: p.set_fields(status="unbounded"), "no tree proves it"),
    (
        "optimal",
        lambda p: p.set_fields(status="unbounded", bound=None),
        "HiGHS proves the bound -8",
    ),
    ("optimal", lambda p: p.lattice.update(step=2.0), "off the lattice"),
    ("optimal", lambda p: p.lattice.update(offset=0.001), "off the lattice"),
    ("optimal", lambda p: p.lattice.update(step=-1.0), "is invalid"),
    ("optimal", remove_tree, "no tree proves it"),
    ("running", remove_tree, "no tree proves it"),
    ("counted", remove_tree, "no tree holds"),
    ("running", widen_lattice, "off the lattice"),
    ("running", widen_lattice_with_continuous_cost, "off the lattice"),
    ("optimal", lambda p: p.options.update(cutoff=-9), "exceeds the limit"),
    ("optimal", hide_optimum, "closed node 1 of refinement 2 .* objective -8"),
    ("optimal", hide_optimum_in_presolve, "the job claims .* objective -8"),
    ("running", lambda p: p.set_fields(bound=-9), "-10.0 is proven"),
    ("running", lambda p: p.set_fields(status="optimal", bound=-8), "-10.0 is proven"),
    ("running", lambda p: p.open_leaves[0].update(bound=-9), "its refinements claim"),
    ("running", lambda p: p.open_leaves.append({"leaf_id": "x", "bound": 0}), "is not open"),
    ("running", lambda p: p.open_leaves.append(p.open_leaves[0]), "listed twice"),
    ("running", raise_open_bound, "open node 2 of refinement 1 .* objective -8"),
    ("counted", lambda p: p.set_fields(solution_count=7), "the leaves hold 6"),
    ("counted", move_count, "claims 3 points"),
    ("counted", lambda p: p.set_cutoffs(-3), "is justified"),
    ("counted", lambda p: p.options.update(cutoff=-5), "beyond the limit"),
]


@pytest.mark.parametrize("kind", ["optimal", "running", "counted"])
def test_valid_proof_is_fully_confirmed(tmp_path, kind):
    counts = check_export(read_export(Proof(kind).write(tmp_path / "audit.jsonl")), Options())
    assert counts["closed regions confirmed"] and counts["original models confirmed"]
    assert not any(name.endswith(("undecided", "not sampled")) for name in counts)


@pytest.mark.parametrize("kind, tamper, message", TAMPERINGS)
def test_tampered_proof_is_refuted(tmp_path, kind, tamper, message):
    proof = Proof(kind)
    tamper(proof)
    with pytest.raises(AuditError, match=message):
        check_export(read_export(proof.write(tmp_path / "audit.jsonl")), Options())


@pytest.mark.parametrize(
    "edit, message",
    [
        (lambda lines: lines[:-1], "truncated"),
        (lambda lines: lines[1:], "not a header"),
        (lambda lines: lines[:2] + lines[3:], "refinement_count"),
        (lambda lines: [lines[0].replace('version": 1', 'version": 5'), *lines[1:]], "version"),
        (lambda lines: [lines[0].replace('"bound": -8', '"bound": -7', 1), *lines[1:]], "header's"),
    ],
)
def test_damaged_file_is_refused(tmp_path, edit, message):
    path = Proof("optimal").write(tmp_path / "audit.jsonl")
    path.write_text("".join(edit(path.read_text().splitlines(True))))
    with pytest.raises(AuditError, match=message):
        check_export(read_export(path), Options())


def test_compressed_export_is_read(tmp_path):
    path = Proof("optimal").write(tmp_path / "audit.jsonl")
    compressed_path = tmp_path / "audit.jsonl.gz"
    compressed_path.write_bytes(gzip.compress(path.read_bytes()))
    assert read_export(compressed_path) == read_export(path)


def test_infeasibility_without_a_tree_is_undecided_without_the_original(tmp_path):
    proof = Proof("optimal")
    remove_tree(proof)
    proof.set_fields(status="infeasible", objective=None, bound=None, solution=None)
    export = read_export(proof.write(tmp_path / "audit.jsonl"))
    assert check_export(export, Options(is_original_skipped=True))["original models undecided"] == 1
    with pytest.raises(AuditError, match="HiGHS found one"):
        check_export(export, Options())


def test_header_of_an_earlier_version_is_confirmed(tmp_path):
    """Its solution has spaces in names, and its bound is not capped at the objective."""
    proof = Proof("optimal")
    proof.original_mps = MPS.replace("c0", "c0_(excess)")
    proof.solution = proof.solution.replace("c0", "c0 (excess)")
    export = read_export(proof.write(tmp_path / "audit.jsonl"))
    export.header["bound"] = -7.999999999999999
    assert check_export(export, Options())["original models confirmed"] == 1


@pytest.mark.parametrize("step, offset", [(0.01, 3e10), (0.01, 4e12), (1.0, 8e15)])
def test_one_step_is_detected_in_a_large_objective(tmp_path, step, offset):
    proof = Proof("optimal")
    text = MPS.replace("rhs capacity 4", f"rhs capacity 4 obj {-offset}")
    for cost in (5, 4, 3):
        text = text.replace(f"obj -{cost} ", f"obj {-cost * step} ")
    optimum = offset - 8 * step
    proof.set_fields(original_mps=text, presolved_mps=text, objective=optimum, bound=optimum)
    proof.lattice, proof.get_nodes(0)[2]["bound"] = {"step": step, "offset": offset}, "-inf"
    options = Options(sample_size=0, is_original_skipped=True)
    proof.set_cutoffs(optimum)
    check_export(read_export(proof.write(tmp_path / "audit.jsonl")), options)
    proof.set_cutoffs(optimum - step)
    with pytest.raises(AuditError, match="is justified"):
        check_export(read_export(proof.write(tmp_path / "audit.jsonl")), options)


def test_overflowed_count_is_undecided_only_in_a_failed_job(tmp_path):
    proof = Proof("counted")
    proof.get_nodes(0)[1] = create_closed(2**128 - 1)
    proof.solution_count = 2**128 - 1
    with pytest.raises(AuditError, match="the leaves hold"):
        check_export(read_export(proof.write(tmp_path / "audit.jsonl")), Options())
    proof.status = "failed"
    counts = check_export(read_export(proof.write(tmp_path / "audit.jsonl")), Options())
    assert counts["closed regions undecided"] == 1


@pytest.mark.parametrize("status", ["optimal", "gap_limit", "cutoff"])
@pytest.mark.parametrize("step", [1e19, 1e16])
def test_forged_lattice_does_not_weaken_the_check_of_the_original(tmp_path, status, step):
    """The lattice holds for the false presolved model, whose large constants cancel."""
    proof = Proof("optimal")
    hide_optimum(proof)
    proof.presolved_mps = (
        f"NAME\nROWS\n N obj\nCOLUMNS\n c0 obj {step}\n c1 obj {-step}\nRHS\n rhs obj 7\n"
        "BOUNDS\n FX bound c0 1\n FX bound c1 1\nENDATA\n"
    )
    proof.refinements = [{"leaf_id": "root", "cutoff": -7, "nodes": [create_closed()]}]
    proof.set_fields(status=status, lattice={"step": step, "offset": step - 7}, bound=-9)
    if status == "cutoff":
        proof.set_fields(objective=None, solution=None)
        proof.options["cutoff"] = -8
        proof.set_cutoffs("inf")
    with pytest.raises(AuditError, match=r"the job claims .* objective -8"):
        check_export(read_export(proof.write(tmp_path / "audit.jsonl")), Options(sample_size=0))


def test_integral_objective_is_exact_without_a_lattice(tmp_path):
    proof = Proof("optimal")
    hide_optimum_in_presolve(proof)
    for name in ("original_mps", "presolved_mps"):
        vars(proof)[name] = vars(proof)[name].replace("rhs capacity 4", "rhs capacity 4 obj -1e12")
    proof.set_fields(objective=1e12 - 7, bound=1e12 - 7, lattice=None)
    proof.set_cutoffs(1e12 - 7)
    with pytest.raises(AuditError, match="the job claims"):
        check_export(read_export(proof.write(tmp_path / "audit.jsonl")), Options())


def test_lowered_constant_is_undecided_only_within_its_rounding_error(tmp_path):
    def check_with_shift(shift):
        proof = Proof("optimal")
        proof.set_fields(lattice=None, original_mps=MPS.replace("c3 c", "c3 obj 7e9 c"))
        proof.presolved_mps = MPS.replace("rhs capacity 4", f"rhs capacity 4 obj {shift}")
        return check_export(read_export(proof.write(tmp_path / "audit.jsonl")), Options())

    counts = check_with_shift(2e-5)
    assert counts["closed regions undecided"] == counts["original models confirmed"] == 1
    with pytest.raises(AuditError, match="closed node"):
        check_with_shift(1e-3)


@pytest.mark.parametrize("is_removed", [False, True])
@pytest.mark.parametrize("status", ["optimal", "cutoff"])
@pytest.mark.parametrize("cost, upper", [(1e5, 1e9), (1, 1e15), (1e15, 1)])
def test_term_outside_the_constant_excuses_no_claim(tmp_path, cost, upper, status, is_removed):
    """The column c3 stays in the presolved model, or is fixed at 0."""
    proof = Proof("optimal")
    hide_optimum(proof)
    text = MPS.replace("c3 c", f"c3 obj {cost} c").replace("FX bound c3 0", f"UP bound c3 {upper}")
    presolved_text = PURE_INTEGER_MPS if is_removed else text
    proof.set_fields(status=status, lattice=None, original_mps=text, presolved_mps=presolved_text)
    if status == "cutoff":
        proof.set_fields(objective=None, solution=None, bound=-7.5)
        proof.options["cutoff"] = -7.5
    export = read_export(proof.write(tmp_path / "audit.jsonl"))
    with pytest.raises(AuditError, match=r"closed node .* objective -8"):
        check_export(export, Options(is_original_skipped=True))


@pytest.mark.parametrize(
    "side, valid_entry, invalid_entry",
    [
        # The values are 1 and 4 ulps above the side.
        ("1e11", "c3 100000000000.00002", "c3 100000000000.00006"),
        ("4e15", "c2 4000000000000000", "c2 4000000000000001"),
    ],
)
def test_large_row_allows_only_the_rounding_error_of_continuous_terms(
    tmp_path, side, valid_entry, invalid_entry
):
    proof = Proof("optimal")
    proof.original_mps = (
        MPS.replace("capacity 4", f"capacity {side}")
        .replace("c2 obj -3", "c2")
        .replace("UP bound c2 1", "PL bound c2")
        .replace("FX bound c3 0", "PL bound c3")
    )

    def check_entry(entry):
        proof.set_fields(objective=0, solution=f"=obj= 0\n{entry}\n")
        export = read_export(proof.write(tmp_path / "audit.jsonl"))
        check_solution(export, read_model(proof.original_mps))

    check_entry(valid_entry)
    with pytest.raises(AuditError, match="row capacity"):
        check_entry(invalid_entry)


@pytest.mark.parametrize(
    "text, side, is_accepted",
    [
        (MPS, "2.999999999999", True),
        (MPS, "2.9999999999", False),
        (PURE_INTEGER_MPS, "3", True),
        (PURE_INTEGER_MPS, "2.999999999999", False),
    ],
)
def test_canonical_sides_are_not_widened_again(tmp_path, text, side, is_accepted):
    proof, model = Proof("optimal"), read_model(text.replace("capacity 4", f"capacity {side}"))
    check_solution(read_export(proof.write(tmp_path / "audit.jsonl")), model)
    proof.version = 3
    with nullcontext() if is_accepted else pytest.raises(AuditError, match="row capacity"):
        check_solution(read_export(proof.write(tmp_path / "audit.jsonl")), model)
