"""The checker confirms the reformulation of a real export, and refutes each false step in it."""

import json
import os
import re
import subprocess

import pytest

from auditcheck.export import AuditError, read_export
from auditcheck.main import SUPPORT_KEY, Options, check_export

CONNECTION_MODEL = """Minimize
 x + y + 30 s + 10 gx + 40 gy
Subject To
 3 x + 7 y >= 6
 fx + gx - x = 0
 fy + gy - y = 0
 fx + fy - 3 s <= 0
 gx + gy - 3 t <= 0
 s + t = 1
General
 x y fx fy gx gy
Binary
 s t
End
"""


def format_line_plan():
    def format_sum(first, get_coefficient):
        return " + ".join(f"{get_coefficient(j)} x{j}" for j in range(first, first + 52))

    rows = [f" {format_sum(i, lambda j: 1 + j % 2)} >= 3" for i in (0, 4)]
    rows += [f" {format_sum(i, lambda j: 0.3 + j % 2)} >= 2.1" for i in (0, 4)]
    costs = " + ".join(f"{1 + j * 7 % 11} x{j}" for j in range(56))
    names = " ".join(f"x{j}" for j in range(56))
    return "\n".join(["Minimize", costs, "Subject To", *rows, "Binary", names, "End\n"])


def format_line_cars():
    lines = range(30)
    loads = " + ".join(f"4 x{j} + y{j}" for j in lines)
    costs = " + ".join(f"{9 + j * 7 % 11} x{j} + 1.5 y{j}" for j in lines)
    rows = [f" y{j} - 2 x{j} <= 0" for j in lines] + [f" {loads} >= 11"]
    names = ["General", *(f" y{j}" for j in lines), "Binary", *(f" x{j}" for j in lines)]
    return "\n".join(["Minimize", costs, "Subject To", *rows, *names, "End\n"])


MODELS = {
    "hulls": CONNECTION_MODEL,
    "line_counts": format_line_plan(),
    "line_options": format_line_cars(),
}


@pytest.fixture(scope="module")
def export_texts(tmp_path_factory):
    texts = {}
    for step, model_text in MODELS.items():
        directory = tmp_path_factory.mktemp(step)
        (directory / "model.lp").write_text(model_text)
        for arguments in "solve model.lp --audit --threads 1", "audit 1 --output audit.jsonl":
            command = [os.environ["SHUNTER_BINARY"], *arguments.split(), "--data-dir", "job", "-q"]
            subprocess.run(command, cwd=directory, check=True)
        texts[step] = (directory / "audit.jsonl").read_text()
    return texts


@pytest.fixture
def check_step(export_texts, tmp_path):
    def check(step, change_record=lambda record: None):
        records = [json.loads(line) for line in export_texts[step].splitlines()]
        (record,) = (record for record in records if record.get("step") == step)
        change_record(record)
        path = tmp_path / "audit.jsonl"
        path.write_text("".join(json.dumps(record) + "\n" for record in records))
        return check_export(read_export(path), Options(is_original_skipped=True))

    return check


def replace_text(pattern, replacement):
    def change_record(record):
        record["mps"], count = re.subn(pattern, replacement, record["mps"], count=1)
        assert count == 1, record["mps"]

    return change_record


def change_last_operation(kind, change_operation):
    def change_record(record):
        operations = record["proof"]["operations"]
        change_operation([operation for operation in operations if operation["kind"] == kind][-1])

    return change_record


@pytest.mark.parametrize("step", MODELS)
def test_real_step_is_confirmed(check_step, step):
    counts = check_step(step)
    assert counts["reformulations confirmed"] and counts[SUPPORT_KEY]


FALSE_STEPS = [
    ("line_options", replace_text(r"(c2 +r0 +)6\n", r"\g<1>5\n"), "with 2 cars is not their sum"),
    (
        "line_options",
        replace_text(r"(c1 +\w+ +)10.5\n", r"\g<1>10.6\n"),
        "with 1 cars is not their sum",
    ),
    ("line_options", replace_text(r"(c0 +r1 +)1\n", r"\g<1>2\n"), "the new row 0 does not follow"),
    ("hulls", replace_text(r"(c2 +r7 +)-2\n", r"\1-3\n"), "the implied row 7 claims"),
    ("hulls", replace_text(r"(c0 +r0 +)3\n", r"\g<1>2\n"), "row 0 differs"),
    ("hulls", replace_text(r"(c2 +\w+ +)30\n", r"\g<1>31\n"), "costs, bounds or types"),
    (
        "hulls",
        change_last_operation("implied_rows", lambda entry: entry["premises"].remove(5)),
        "the implied row 8 claims",
    ),
    (
        "hulls",
        change_last_operation("implied_rows", lambda entry: entry.update(premises=[8])),
        "does not precede it",
    ),
    ("hulls", lambda record: record["proof"]["operations"].pop(), "no operation appends row 8"),
    ("hulls", lambda record: record["proof"].update(method="other"), "method other is unknown"),
    ("line_counts", replace_text(r"(UP +\w+ +c56 +)26\n", r"\g<1>25\n"), "restricts its sum"),
    ("line_counts", replace_text(r"(c56 +r4 +)-1\n", r"\1-2\n"), "row 4 differs"),
    (
        "line_counts",
        change_last_operation("defined_column", lambda entry: entry.update(terms=[[0, 0.5]])),
        "not a free integral sum",
    ),
    (
        "line_counts",
        change_last_operation("substitution", lambda entry: entry.update(multiple=1.5)),
        "differs from the result",
    ),
]


@pytest.mark.parametrize("step, change_record, message", FALSE_STEPS)
def test_false_step_is_refuted(check_step, step, change_record, message):
    with pytest.raises(AuditError, match=message):
        check_step(step, change_record)


def test_undecided_step_confirms_no_result(check_step, monkeypatch):
    monkeypatch.setattr("auditcheck.extension.check_empty_region", lambda *arguments: False)
    counts = check_step("hulls")
    assert counts["reformulations undecided"] == 1 and not counts[SUPPORT_KEY]
