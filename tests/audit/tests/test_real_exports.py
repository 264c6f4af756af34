"""Exports of real solves are confirmed in full."""

import json
import os
import random
import subprocess
import sys
import time
from pathlib import Path

import pytest
from random_models import create_block_model, create_job

from auditcheck.export import AuditError, read_export
from auditcheck.main import Options, check_export
from auditcheck.model import read_presolved_model

CHECKER = Path(__file__).parents[1] / "check_audit.py"
KNAPSACK = "knapsack --rows 3 --items 30"
#: The arguments of `generate`, the job options, and the expected status.
JOBS = [
    (KNAPSACK, "", {"optimal"}),
    (KNAPSACK, "--gap 0.02", {"gap_limit", "optimal"}),
    (KNAPSACK, "--cutoff 1000000", {"cutoff"}),
    ("knapsack --rows 2 --items 22 --max-weight 30 --tightness 0.5", "--count", {"counted"}),
    ("knapsack --rows 1 --items 22 --max-weight 30", "--count --cutoff 100", {"counted"}),
    ("set-cover --rows 40 --columns 100 --density 0.1", "", {"optimal"}),
    ("crew --duties 300", "", {"optimal"}),
]


@pytest.fixture(scope="module")
def run_command(tmp_path_factory):
    binary, directory = os.environ["SHUNTER_BINARY"], tmp_path_factory.mktemp("cluster")
    environment = {**os.environ, "SHUNTER_CLUSTER": str(directory / "cluster.toml")}

    def run(*arguments):
        command = [binary, *arguments, "--json", "--quiet"]
        return json.loads(subprocess.check_output(command, env=environment, timeout=300))

    command = [binary, "up", "--data-dir", directory, "--workers", "2", "--threads", "2"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            while not (directory / "processes.json").exists():
                assert process.poll() is None
                time.sleep(0.05)
            yield run
        finally:
            process.terminate()


@pytest.mark.parametrize("generator, options, statuses", JOBS)
def test_export_is_confirmed(run_command, tmp_path, generator, options, statuses):
    model_path, export_path = tmp_path / "model.mps", tmp_path / "audit.jsonl"
    run_command("generate", *generator.split(), "--seed", "1", "--output", model_path)
    job = run_command("solve", model_path, "--audit", *options.split())
    assert job["status"] in statuses
    run_command("audit", job["job_id"], "--output", export_path)
    limits = ["--strict", "--sample", "100000", "--time-limit", "300"]
    result = subprocess.run(
        [sys.executable, CHECKER, *limits, export_path], capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout + result.stderr
    assert "original models confirmed: 1" in result.stdout


@pytest.mark.parametrize("seed", range(60))
def test_random_model_is_confirmed(run_command, tmp_path, seed):
    model_path, export_path = tmp_path / "model.mps", tmp_path / "audit.jsonl"
    text, options = create_job(seed)
    model_path.write_text(text)
    job = run_command("solve", model_path, "--audit", *options)
    run_command("audit", job["job_id"], "--output", export_path)
    counts = check_export(read_export(export_path), Options(time_limit_seconds=300))
    assert counts["original models confirmed"] == 1


def test_solution_has_the_names_of_the_exported_model(run_command, tmp_path):
    """MPS cannot hold the first two names, and the third collides with that of the slack."""
    model_path, export_path = tmp_path / "model.lp", tmp_path / "audit.jsonl"
    model_path.write_text(
        "Minimize\n name + 2 objsense + 3 demand_(shortfall)\nSubject To\n"
        " demand: name + objsense + demand_(shortfall) >= 9\n"
        "Bounds\n name <= 1\n objsense <= 2\n demand_(shortfall) <= 1\nEnd\n"
    )
    job = run_command("solve", model_path, "--audit", "--relax-rows", "demand=10")
    assert job["objective"] == 58
    run_command("audit", job["job_id"], "--output", export_path)
    assert check_export(read_export(export_path), Options())["original models confirmed"] == 1


@pytest.mark.parametrize("is_linked", [False, True])
def test_block_bound_is_confirmed(run_command, tmp_path, is_linked):
    model_path, blocks_path = tmp_path / "model.lp", tmp_path / "model.dec"
    for path, text in zip([model_path, blocks_path], create_block_model(is_linked), strict=True):
        path.write_text(text)
    options = ["--audit", "--decomposition", blocks_path, "--gap", "0.01" if is_linked else "0"]
    job = run_command("solve", model_path, *options)
    assert job["status"] in ("optimal", "gap_limit")
    run_command("audit", job["job_id"], "--output", tmp_path / "audit.jsonl")
    limits = Options(sample_size=30, time_limit_seconds=60, is_original_skipped=True)
    counts = check_export(read_export(tmp_path / "audit.jsonl"), limits)
    assert counts["block bounds confirmed"] and not counts["block bounds undecided"]
    assert counts["results implied by certificates"] == 1


def test_root_bound_is_confirmed_in_exact_arithmetic(run_command, tmp_path):
    model_path, export_path = tmp_path / "model.mps", tmp_path / "audit.jsonl"
    run_command("generate", "rail", "--variables", "40000", "--output", model_path)
    job_id = run_command("submit", model_path, "--audit")["job_id"]
    deadline = time.monotonic() + 300
    while True:
        run_command("audit", job_id, "--output", export_path)
        export = read_export(export_path)
        if any(certificate["cuts"] for certificate in export.dual_certificates):
            break
        assert time.monotonic() < deadline, "no export has a dual certificate with cuts"
        time.sleep(0.5)
    run_command("cancel", job_id)
    limits = Options(sample_size=0, is_original_skipped=True)
    assert check_export(export, limits)["certificate sums confirmed"] == 1
    export.dual_certificates[0]["bound"] += 0.01
    with pytest.raises(AuditError, match="sums to"):
        check_export(export, limits)


def test_branches_on_sums_are_confirmed(run_command, tmp_path):
    """The export appends a column and an equation for each sum."""
    model_path, export_path = tmp_path / "model.mps", tmp_path / "audit.jsonl"
    deadline, seed, is_finished = time.monotonic() + 300, -1, True
    while True:
        # A tree that closes between two checkpoints exports no branch, so the next model follows.
        if is_finished:
            seed += 1
            options = ["--variables", str(4000 + 1000 * seed), "--seed", str(seed)]
            run_command("generate", "rail", *options, "--output", model_path)
            job_id = run_command("submit", model_path, "--audit")["job_id"]
        time.sleep(0.5)
        is_finished = run_command("status", job_id)["phase"] == "finished"
        run_command("audit", job_id, "--output", export_path)
        export = read_export(export_path)
        if export.refinements and has_branch_on_sum(export):
            break
        assert time.monotonic() < deadline, "no export has a branch on a sum"
    run_command("cancel", job_id)
    limits = Options(sample_size=2, time_limit_seconds=1, is_original_skipped=True)
    assert check_export(export, limits)["refinements"] == len(export.refinements)


def has_branch_on_sum(export):
    model = read_presolved_model(export.header["presolved_mps"])
    columns = {node.get("column") for entry in export.refinements for node in entry["nodes"]}
    is_sum = model.columns[-1] == [(len(model.row_names) - 1, -1)] and model.costs[-1] == 0
    return is_sum and len(model.columns) - 1 in columns


def format_clause_model(variable_count):
    """Charges for violating random clauses, all of which the relaxation satisfies."""
    generator, lines = random.Random(1), ["Minimize", "5 z + 7", "Subject To"]
    for _ in range(5 * variable_count):
        columns = generator.sample(range(variable_count), 3)
        terms = " ".join(f"{generator.choice('+-')} x{column}" for column in columns)
        lines.append(f"z {terms} >= {1 - terms.count('-')}")
    lines += ["Binary", "z", *(f"x{column}" for column in range(variable_count)), "End", ""]
    return "\n".join(lines)


def test_clause_proof_is_exported_as_one_block(run_command, tmp_path):
    model_path, export_path = tmp_path / "model.lp", tmp_path / "audit.jsonl"
    model_path.write_text(format_clause_model(270))
    job_id = run_command("submit", model_path, "--audit")["job_id"]
    deadline = time.monotonic() + 120
    while True:
        run_command("audit", job_id, "--output", export_path)
        export = read_export(export_path)
        if any(len(record["blocks"]) == 1 for record in export.decompositions):
            break
        assert time.monotonic() < deadline, "no export has a clause proof"
        time.sleep(0.5)
    run_command("cancel", job_id)
    limits = Options(sample_size=0, is_original_skipped=True)
    assert check_export(export, limits)["certificate sums confirmed"] == 1
    export.decompositions[0]["bound"] += 0.01
    with pytest.raises(AuditError, match="sums to"):
        check_export(export, limits)
