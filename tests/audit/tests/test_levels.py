"""The export of a job with objective levels proves each level, and how they are connected."""

import copy
import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

CHECKER = Path(__file__).parents[1] / "check_audit.py"
MODEL = """{objective}
Subject To
 demand: own + hired + spare >= {demand}
 fleet: 2 own + 3 hired + 2 spare <= 13
Bounds
 spare <= 2
Generals
 own hired spare
End
"""
COST = "Minimize\n 5 own + 7 hired + 3 spare"
PROFIT = "Maximize\n 20 - 5 own - 7 hired - 3 spare"
PRIORITIES = "Maximize multi-objectives\n a: Priority=1 AbsTol=1\n hired + 4\n b:\n own + 0.5 spare"
XPRESS_PRIORITIES = "\\FICO Xpress\n" + PRIORITIES.replace("AbsTol=1", "AbsTol=1 RelTol=0.25")


def export_job(directory, objective, demand, *options):
    (directory / "start.sol").write_text("=obj= 0\nown 3\n")
    text = MODEL.format(objective=objective, demand=demand)
    return export_model(directory, text, "--relax-rows", "demand", *options)


def export_model(directory, text, *options):
    (directory / "model.lp").write_text(text)
    for command in [
        ["solve", "model.lp", "--audit", "--threads", "1", *options],
        ["audit", "1", "--output", "audit.jsonl"],
    ]:
        arguments = [os.environ["SHUNTER_BINARY"], *command, "--data-dir", "state"]
        subprocess.run(arguments, cwd=directory, check=True, capture_output=True, timeout=300)
    return [json.loads(line) for line in (directory / "audit.jsonl").read_text().splitlines()]


def run_checker(directory, records):
    path = directory / "checked.jsonl"
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    command = [sys.executable, CHECKER, "--time-limit", "300", path]
    return subprocess.run(command, capture_output=True, text=True)


def list_headers(records):
    return [record for record in records if record["type"] == "header"]


@pytest.mark.parametrize(
    "objective, demand, options, section_count",
    [
        (COST, 8, "", 2),
        (PROFIT, 8.25, "", 2),
        (COST, 3, "--start start.sol", 2),
        (COST, 8, "--cutoff 1", 2),
        (PROFIT, 8, "--gap 0.5", 2),
        (COST, 8, "--start start.sol --time-limit 0", 1),
        (PRIORITIES, 4, "", 3),
        (XPRESS_PRIORITIES, 4, "", 3),
    ],
)
def test_each_level_is_confirmed(tmp_path, objective, demand, options, section_count):
    result = run_checker(tmp_path, export_job(tmp_path, objective, demand, *options.split()))
    assert result.returncode == 0, result.stdout + result.stderr
    assert f"exports: {section_count}" in result.stdout


@pytest.mark.parametrize("tolerance", ["AbsTol=1e30", "RelTol=1e30"])
def test_infinite_limit_needs_its_tolerance(tmp_path, tolerance):
    records = export_job(tmp_path, PRIORITIES.replace("AbsTol=1", tolerance), 4)
    result = run_checker(tmp_path, records)
    assert result.returncode == 0, result.stderr
    list_headers(records)[1]["level"]["tolerances"] = [1e19, 0]
    assert "beyond its tolerance" in run_checker(tmp_path, records).stderr


def test_tiny_violation_is_no_counterexample(tmp_path):
    text = (
        "Minimize multi-objectives\n a: Priority=1\n 3e-13 x\n b:\n - 3 x + 5 y\n"
        "Subject To\n 7e-14 x + 5 y <= 3\nBounds\n x <= 10\nGenerals\n y\nEnd\n"
    )
    result = run_checker(tmp_path, export_model(tmp_path, text))
    assert result.returncode in (0, 3), result.stderr


def test_leaf_closed_without_presolve_is_not_refuted(tmp_path):
    text = """Minimize multi-objectives
 a: Priority=3
 7 x0 + x1 - 3 x2 - 2 x3 + 3 x4
 b: Priority=2 RelTol=0.1
 0.5 x0 - 2 x1 - x2 + 7 x3 - 3 x4
Subject To
 tiny: 5e-12 x1 + 5e-13 x2 - 3e-13 x3 - 5e-15 x4 = 3
Bounds
 x0 <= 1
 x1 <= 1e6
 x2 <= 10
 x3 <= 1e6
 x4 <= 1
End
"""
    result = run_checker(tmp_path, export_model(tmp_path, text, "--relax-rows", "tiny"))
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("options", [[], ["--count"]], ids=["cutoff", "count"])
def test_cutoff_beside_lattice_point_is_not_refuted(tmp_path, options):
    costs = " ".join(f"- {1 / 3} {name}" for name in "wxyz")
    rows = "Subject To\n 2 w + 3 x + 4 y + 5 z <= 10\n"
    text = f"Minimize\n {costs}\n{rows}Binaries\n w x y z\nEnd\n"
    records = export_model(tmp_path, text, "--cutoff=-1", *options)
    result = run_checker(tmp_path, records)
    assert result.returncode == 0, result.stderr
    # With this cost, the optimum is within the cutoff.
    header = records[0]
    header["original_mps"] = header["original_mps"].replace(str(1 / 3), "0.3333333333333334")
    assert run_checker(tmp_path, records).returncode == 1


def test_optimum_at_cutoff_is_not_refuted(tmp_path):
    """Another point at the lattice point of the optimum misses the cutoff."""
    text = """Maximize
 0.08333333333333333 x0 + 0.016666666666666666 x1 + 0.03333333333333333 x2
 + 0.016666666666666666 x3 + 0.06666666666666667 x4 + 0.05 x5 + 0.016666666666666666 x6
 + 0.06666666666666667 x7 + 0.05 x8 + 0.05 x9 + 0.016666666666666666 x10
 + 0.08333333333333333 x11 + 0.7
Subject To
 17 x0 + 3 x1 + 6 x2 + 4 x3 + 13 x4 + 11 x5 + 3 x6 + 12 x7 + 11 x8 + 9 x9 + 3 x10 + 16 x11
 <= 54
 x0 - x2 = 0
Binaries
 x0 x1 x2 x3 x4 x5 x6 x7 x8 x9 x10 x11
End
"""
    records = export_model(tmp_path, text, "--cutoff=0.9833333333333334")
    assert records[0]["job"]["status"] == "optimal"
    result = run_checker(tmp_path, records)
    assert result.returncode == 0, result.stderr


def test_ordinary_proof_is_not_marked(tmp_path):
    headers = list_headers(export_job(tmp_path, COST, 8))
    assert [header["has_unreduced_proof"] for header in headers] == [False, False]


def test_tampered_levels_are_refuted(tmp_path):
    def assert_refuted(records, expected):
        result = run_checker(tmp_path, records)
        assert result.returncode == 1 and expected in result.stderr, result.stderr

    records = export_job(tmp_path, COST, 8)
    first, second = list_headers(records)
    assert_refuted(records[: records.index(second)], "has no section")
    model = second["original_mps"]
    for old, new, expected in [
        ("violation_(level_1) 2", "violation_(level_1) 1", "excludes the solution"),
        ("violation_(level_1) 2", "violation_(level_1) 3", "beyond its tolerance"),
        ("fleet 13", "fleet 14", "differ by more"),
    ]:
        lines = (" " * line.startswith(" ") + " ".join(line.split()) for line in model.split("\n"))
        second["original_mps"] = "\n".join(lines).replace(old, new)
        assert_refuted(records, expected)
    second["original_mps"] = model
    for header in first, second:
        header["job"]["levels"][0]["is_proven"] = False
    assert_refuted(records, "unproven")
    for header in first, second:
        header["job"]["levels"][0].update(is_proven=True, bound=1.0)
    first["bound"] = 1.0
    assert_refuted(records, "the status is optimal")


TRAIN_MODEL = """Minimize multi-objectives
 uncovered: Priority=2 AbsTol={}
  5000 skip
 cost: Priority=1
  400 duty_1 + 650 duty_2
Subject To
 train: duty_1 + duty_2 + skip >= 1
Binaries
 duty_1 duty_2 skip
End
"""


@pytest.fixture(scope="module")
def train_exports(tmp_path_factory):
    """Has the true export for each tolerance of the first level."""
    exports = {}
    for tolerance in 0, 5000:
        directory = tmp_path_factory.mktemp("train")
        exports[tolerance] = export_model(directory, TRAIN_MODEL.format(tolerance))
        assert run_checker(directory, exports[tolerance]).returncode == 0
    return exports


def edit_job(records, level_index=None, **fields):
    for header in list_headers(records):
        job = header["job"]
        (job if level_index is None else job["levels"][level_index]).update(fields)


@pytest.mark.parametrize("current_index", [None, 0])
@pytest.mark.parametrize("is_proven", [False, True])
@pytest.mark.parametrize("status", ["infeasible", "cutoff", "unbounded", "infeasible_or_unbounded"])
def test_false_status_of_the_first_level_is_refuted(
    train_exports, tmp_path, status, is_proven, current_index
):
    records = copy.deepcopy(train_exports[0])
    del records[records.index(list_headers(records)[1]) :]
    edit_job(records, status=status, objective=None, bound=None, gap=None)
    edit_job(records, 1, objective=None, bound=None, is_proven=False, is_current=False)
    edit_job(records, 0, is_proven=is_proven, is_current=current_index == 0)
    result = run_checker(tmp_path, records)
    assert result.returncode == 1 and "refuted" in result.stderr, result.stderr


@pytest.mark.parametrize(
    "level_index, fields",
    [
        *((None, {"status": name}) for name in ("infeasible", "cutoff", "unbounded", "counted")),
        *((None, {name: 399.0}) for name in ("objective", "bound")),
        *(
            (index, {name: 1.0})
            for index in (0, 1)
            for name in ("objective", "bound", "plan_objective")
        ),
        *((index, {"is_proven": False}) for index in (0, 1)),
        *((index, {"is_maximization": True}) for index in (0, 1)),
        (0, {"is_current": True}),
        (1, {"is_current": False}),
    ],
)
def test_each_edited_claim_is_refuted(train_exports, tmp_path, level_index, fields):
    records = copy.deepcopy(train_exports[0])
    edit_job(records, level_index, **fields)
    result = run_checker(tmp_path, records)
    assert result.returncode == 1 and "refuted" in result.stderr, result.stderr


def test_unchecked_lattice_proves_no_level(train_exports, tmp_path):
    records = copy.deepcopy(train_exports[5000])
    edit_job(records, 0, objective=5000.0)
    records[0].update(objective=5000.0, solution="=obj= 5000\nskip 1\n")
    records[0]["objective_lattice"] = {"step": 1e6, "offset": 1e20}
    records[0]["level"]["tolerances"] = [0.0, 0.0]
    assert "refuted: the status is optimal" in run_checker(tmp_path, records).stderr


@pytest.mark.parametrize("tolerance, is_refuted", [(5000, True), (4999.999, False)])
def test_limit_must_admit_the_tolerance(train_exports, tmp_path, tolerance, is_refuted):
    records = copy.deepcopy(train_exports[0])
    records[0]["level"]["tolerances"] = [tolerance, 0.0]
    result = run_checker(tmp_path, records)
    assert (result.returncode, "may worsen by only" in result.stderr) == (is_refuted, is_refuted)


def test_only_current_level_must_be_unbounded(tmp_path):
    """Edits an export into that of a job that resumed its first level after the last had begun."""
    text = (
        "Maximize multi-objectives\n a: Priority=1\n x\n b:\n y\n"
        "Subject To\n x - y >= 1\nBounds\n x <= 5\n y <= 3\nEnd\n"
    )
    headers = list_headers(export_model(tmp_path, text))
    edit_job(headers, status="unbounded", bound=None, gap=None)
    counts = (
        "decomposition_count",
        "dual_certificate_count",
        "refinement_count",
        "open_leaf_count",
    )
    records = []
    for index, header in enumerate(headers):
        edit_job(headers, index, bound=None, is_proven=False, is_current=index == 0)
        header.update(bound="-inf", presolved_mps=None)
        records += [header, {"type": "end", **dict.fromkeys(counts, 0)}]
    assert "HiGHS proves the bound -5" in run_checker(tmp_path, records).stderr
    for header in headers:
        header["original_mps"] = re.sub(r"(?m)^ +UP +\S+ +x +5\n", "", header["original_mps"])
    result = run_checker(tmp_path, records)
    assert result.returncode == 0, result.stderr


#: Each plan has 32.666668 hours in these numbers, and up to 2e-6 less with the allowances.
ROUNDED_MODEL = """Minimize multi-objectives
 hours: Priority=2
  hours_a + hours_b + hours_c + hours_d
 cost: Priority=1
  300 a + 700 b + 900 c + 1200 d
Subject To
 time_a: 8.166667 a - hours_a <= 0
 time_b: 8.166667 b - hours_b <= 0
 time_c: 8.166667 c - hours_c <= 0
 time_d: 8.166667 d - hours_d <= 0
 duties: a + b + c + d = 4
Generals
 a b c d
End
"""


@pytest.fixture(scope="module")
def rounded_export(tmp_path_factory):
    directory = tmp_path_factory.mktemp("rounded")
    records = export_model(directory, ROUNDED_MODEL)
    assert records[0]["job"]["objective"] == 1200
    result = run_checker(directory, records)
    assert result.returncode == 0, result.stderr
    return records


@pytest.mark.parametrize(
    "limit, expected", [("32.6666691", "beyond its tolerance"), ("32.6666679", "has gained")]
)
def test_limit_must_follow_the_completion(rounded_export, tmp_path, limit, expected):
    records = copy.deepcopy(rounded_export)
    header = list_headers(records)[1]
    pattern = r"(hours_\(level_1\) +)32\.\d+"
    header["original_mps"], count = re.subn(pattern, rf"\g<1>{limit}", header["original_mps"])
    result = run_checker(tmp_path, records)
    assert (count, result.returncode) == (1, 1) and expected in result.stderr, result.stderr


def test_completion_may_remove_only_allowances(rounded_export, tmp_path):
    records = copy.deepcopy(rounded_export)
    records[0]["level"]["completion"]["rows"][0][2] = -1e-3
    assert "no allowance away" in run_checker(tmp_path, records).stderr
    records[0]["level"]["completion"] = None
    assert "beyond its tolerance" in run_checker(tmp_path, records).stderr
