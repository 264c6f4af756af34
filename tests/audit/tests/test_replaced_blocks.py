"""The checkers of replaced blocks confirm real exports, and refute each change of them."""

import copy
import itertools
import json
import os
import subprocess

import pytest

from auditcheck.export import AuditError
from auditcheck.model import read_model, read_presolved_model
from auditcheck.reformulation import STEP_CHECKERS

# The slot c can follow a only through b, and d excludes all three.
TRACK_MODEL = """Minimize
 - 3 xa + xb - 3 xc - 4 xd
Subject To
 sa + sb + sc + sd + st = 1
 sa - ya = 0
 ya - ab - at = 0
 sb + ab - yb = 0
 yb - bc - bt = 0
 sc + bc - yc = 0
 yc - ct = 0
 sd - yd = 0
 yd - dt = 0
 xa - ya = 0
 xb - yb = 0
 xc - yc = 0
 xd - yd = 0
Binary
 xa xb xc xd ya yb yc yd sa sb sc sd st ab bc at bt ct dt
End
"""


EVENT_MODEL = """Minimize
 - 2 a + b + c + 20 p + 10 q
Subject To
 2 <= b - a + 10 p <= 6
 3 <= c - b + 10 q <= 9
 1 <= a - c + 10 r <= 4
 5 <= c - a + 10 s <= 8
Bounds
 a <= 9
 b <= 9
 c <= 9
Binary
 p q r s
End
"""

CYCLE_MODEL = """Minimize
 3 a + b + 2 c + 5 d
Subject To
 a + b + c - 10 p = 3
 a - d + c - 10 q = 6
Bounds
 a <= 9
 b <= 4
 c <= 5
 d <= 3
 -1 <= p <= 2
 -1 <= q <= 2
General
 p q
End
"""


def format_model(costs, rows):
    objective = " ".join(f"{cost:+} {name}" for name, cost in costs.items())
    return "\n".join(["Minimize", objective, "Subject To", *rows, "Binary", *costs, "End\n"])


def list_network_rows(prefix, sink):
    def format_balance(node):
        outgoing = (f"+ {prefix}{node}{head}" for head in range(node + 1, sink + 1))
        return " ".join([*outgoing, *(f"- {prefix}{tail}{node}" for tail in range(node))])

    return [f"{format_balance(node)} = {int(node == 0)}" for node in range(sink)]


def list_arcs(prefixes, sink):
    pairs = itertools.combinations(range(sink + 1), 2)
    return [(prefix, tail, head) for tail, head in pairs for prefix in prefixes]


def format_trains():
    costs = {f"{name}{i}{j}": -(1 + ord(name) * (i + j) % 5) for name, i, j in list_arcs("abc", 3)}
    rows = [row for name in "abc" for row in list_network_rows(name, 3)]
    rows += ["a01 + b01 + c12 <= 1", "a23 + c23 <= 1", "a02 + b12 - c01 <= 1", "a12 + a23 <= 1"]
    return format_model(costs, [*rows, "2 a13 + 3 b13 + 4 c13 <= 5"])


def format_crew():
    """Two persons work together on two to three of five duties."""

    def format_duties(names, get_coefficient):
        arcs = [arc for arc in list_arcs(names, 6) if arc[2] < 6 and get_coefficient(arc[2])]
        return " ".join(f"{get_coefficient(j):+} {name}{i}{j}" for name, i, j in arcs)

    costs = {f"{name}{i}{j}": 0.5 + (j - i == 2) for name, i, j in list_arcs("ab", 6)}
    costs |= {f"v{duty}": -2 - duty % 3 for duty in range(1, 6)} | {"excess": 1}
    rows = [row for name in "ab" for row in list_network_rows(name, 6)]
    rows += [f"{format_duties('ab', lambda j, d=d: int(j == d))} - 2 v{d} = 0" for d in range(1, 6)]
    rows += [
        f"{format_duties('a', lambda j: 8)} <= 26.4",
        f"{format_duties('b', lambda j: 1)} >= 2",
    ]
    rows += [f"{format_duties('ab', lambda j, k=k: j % k - 1.5)} - excess <= 0" for k in (3, 4, 5)]
    return format_model(costs, rows)


MODEL_TEXTS = {"projection": TRACK_MODEL, "paths": format_trains(), "diagrams": format_crew()}
MODEL_TEXTS |= {"tensions": EVENT_MODEL, "cycles": CYCLE_MODEL}


@pytest.fixture(scope="module")
def exports(tmp_path_factory):
    exports = {}
    for step, model_text in MODEL_TEXTS.items():
        directory = tmp_path_factory.mktemp(step)
        (directory / "model.lp").write_text(model_text)
        for arguments in "solve model.lp --audit --threads 1", "audit 1 --output audit.jsonl":
            command = [os.environ["SHUNTER_BINARY"], *arguments.split(), "--data-dir", "job", "-q"]
            subprocess.run(command, cwd=directory, check=True)
        header, *records = map(json.loads, (directory / "audit.jsonl").read_text().splitlines())
        record = next(record for record in records if "proof" in record)
        assert record["step"] == step
        exports[step] = header["original_mps"], record
    return exports


def read_step(exports, step):
    original_mps, record = exports[step]
    proof = copy.deepcopy(record["proof"])
    return read_model(original_mps), read_presolved_model(record["mps"]), proof


def check_step(before, after, proof):
    assert not list(STEP_CHECKERS[proof["method"]](before, after, proof))


def iterate_changes(model):
    """Changes one number of `model` for each iteration."""
    box, row_box = model.box, model.row_box
    for values in model.costs, box.lower, box.upper, row_box.lower, row_box.upper:
        for index, value in enumerate(values):
            step = 1 if values is box.lower else -1
            values[index] = value + step if abs(value) < float("inf") else 0
            yield
            values[index] = value
    for entries in model.columns:
        for index, (row, value) in enumerate(entries):
            entries[index] = row, 2 * value
            yield
            entries[index] = row, value


@pytest.mark.parametrize("step", MODEL_TEXTS)
def test_each_changed_number_of_the_result_is_refuted(exports, step):
    before, after, proof = read_step(exports, step)
    check_step(before, after, proof)
    for _ in iterate_changes(after):
        with pytest.raises(AuditError):
            check_step(before, after, proof)


def remove_row(model, removed_row):
    for values in model.row_names, model.row_box.lower, model.row_box.upper:
        del values[removed_row]
    for entries in model.columns:
        entries[:] = [(row - (row > removed_row), x) for row, x in entries if row != removed_row]


def test_projection_without_the_row_for_an_intermediate_arc_is_refuted(exports):
    before, after, proof = read_step(exports, "projection")
    assert len(proof["details"][0]["indirect_pairs"]) == 1
    proof["details"][0]["indirect_pairs"].clear()
    remove_row(after, 0)
    with pytest.raises(AuditError, match="intermediate arc is missing"):
        check_step(before, after, proof)


def test_projection_without_a_clique_is_refuted(exports):
    before, after, proof = read_step(exports, "projection")
    proof["details"][0]["cliques"].pop()
    remove_row(after, len(after.row_names) - 1)
    with pytest.raises(AuditError, match="no clique has a conflict"):
        check_step(before, after, proof)


def test_paths_without_a_clique_are_refuted(exports):
    before, after, proof = read_step(exports, "paths")
    remove_row(after, len(after.row_names) - 1)
    with pytest.raises(AuditError, match="do not imply a removed row"):
        check_step(before, after, proof)


# Each relaxes a removed row, so that the exported result excludes a point.
@pytest.mark.parametrize(
    ("step", "row", "upper", "message"),
    [
        ("projection", 0, 2, "does not limit the flow to 1"),
        ("projection", 2, 1, "row 2 is no node"),
        ("projection", 9, 1, "row 9 does not couple"),
        ("paths", 10, 2, "excludes a point"),
        ("paths", 12, 2, "excludes a point"),
        ("diagrams", 17, 32, "differs from that of its block"),
        ("tensions", 0, 7, "the tension of the offset 3 differs"),
        ("tensions", 0, 6.5, "column 3 is no offset"),
        ("cycles", 0, 4, "no cycle of the period"),
    ],
)
def test_step_of_a_tighter_model_is_refuted(exports, step, row, upper, message):
    before, after, proof = read_step(exports, step)
    before.row_box.upper[row] = upper
    with pytest.raises(AuditError, match=message):
        check_step(before, after, proof)


def test_projection_of_a_network_with_one_arc_less_is_refuted(exports):
    before, after, proof = read_step(exports, "projection")
    # The arc from b to c now starts at a.
    before.columns[before.names.index("bc")][0] = 2, -1.0
    with pytest.raises(AuditError, match="need no arc between them"):
        check_step(before, after, proof)


@pytest.mark.parametrize("step", ["tensions", "cycles"])
def test_timetable_with_a_restrictive_offset_is_refuted(exports, step):
    before, after, proof = read_step(exports, step)
    before.box.upper[before.names.index("p")] = 0
    with pytest.raises(AuditError, match="are restrictive"):
        check_step(before, after, proof)


def test_cycle_with_another_side_is_refuted(exports):
    before, after, proof = read_step(exports, "cycles")
    after.row_box.lower[0] += 1
    after.row_box.upper[0] += 1
    after.box.lower[4], after.box.upper[4] = -9, 9
    with pytest.raises(AuditError, match="a new cycle is not implied"):
        check_step(before, after, proof)
