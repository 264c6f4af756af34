"""The audit checker accepts `optimal` for a job whose tree proves a much weaker bound.

The export of a job that ended with `gap_limit` is edited to claim `optimal`. With --control, only the
status and the bound are edited. Needs `highspy`.
"""

import json

from support.audits import export_audit, run_audit_checker
from support.base import SetupError
from support.commands import require_success, run_shunter


def claim_optimum(records):
    header = records[0]
    header["bound"] = header["objective"]
    header["job"].update(status="optimal", bound=header["job"]["objective"], gap=0.0)
    return records


def remove_tree(records):
    header = {**records[0], "presolved_mps": None, "root_leaf_id": None}
    return [
        header,
        {"type": "end", "refinement_count": 0, "open_leaf_count": 0, "decomposition_count": 0},
    ]


def widen_lattice(records):
    lattice = {"step": 1e13, "offset": records[0]["objective"]}
    return [{**records[0], "objective_lattice": lattice}, *records[1:]]


def test_audit_accepts_unproven_optimum(directory, is_control):
    model = directory / "model.mps"
    require_success(run_shunter("generate", "knapsack", "--preset", "hour", "--output", model))
    job, path = export_audit(directory, model, "--gap", 0.02)
    if job["status"] != "gap_limit":
        raise SetupError(f"the status is {job['status']}, expected gap_limit")
    print(f"the job has the objective {job['objective']} and the bound {job['bound']}")
    records = claim_optimum([json.loads(line) for line in path.read_text().splitlines()])
    cases = {
        "no tree": (remove_tree(records), "--strict", "--skip-original"),
        "lattice step 1e13": (widen_lattice(records), "--sample", 0, "--skip-original"),
    }
    if is_control:
        cases = {"status only": (records, "--sample", 0, "--skip-original")}
    accepted = []
    for name, (edited_records, *options) in cases.items():
        path.write_text("".join(json.dumps(record) + "\n" for record in edited_records))
        exit_code, message = run_audit_checker(path, *options)
        print(f"{name}, with {options}: exit code {exit_code} {message}")
        accepted += [name] * (exit_code == 0)
    assert not accepted, f"expected no edited export to pass steps 1 to 4, actual {accepted}"
