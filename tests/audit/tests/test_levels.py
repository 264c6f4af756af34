"""The export of a job with objective levels proves each level, and how they are connected."""

import json
import os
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
    (directory / "model.lp").write_text(MODEL.format(objective=objective, demand=demand))
    (directory / "start.sol").write_text("=obj= 0\nown 3\n")
    for command in [
        ["solve", "model.lp", "--relax-rows", "demand", "--audit", "--threads", "1", *options],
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
