"""After a restart for a smaller gap, the documented `report 1` and `audit 1` show the earlier run."""

import json

from support.base import SetupError
from support.commands import require_success, run_shunter, try_shunter


def test_local_report_shows_replaced_job(directory, is_control):
    model, data_directory = directory / "model.mps", directory / "data"
    require_success(run_shunter("generate", "knapsack", "--seed", 1, "--output", model))
    solve = ["solve", model, "--threads", 1, "--audit", "--data-dir", data_directory]
    if not is_control:
        first = require_success(run_shunter(*solve, "--gap", 0.05))
        if first["status"] != "gap_limit":
            raise SetupError(f"the first run must end at its gap: {first}")
    final = require_success(run_shunter(*solve))
    arguments = [1, "--data-dir", data_directory, "--output"]
    report = try_shunter("report", *arguments, directory / "report.html")
    audit = try_shunter("audit", *arguments, directory / "audit.jsonl")
    assert report["exit_code"] == audit["exit_code"] == 0, (report, audit)
    with open(directory / "audit.jsonl") as export:
        audited = json.loads(export.readline())["job"]
    has_old_status = ">gap_limit<" in (directory / "report.html").read_text()
    assert audited["status"] == final["status"] and not has_old_status, (
        f"expected {final['status']} with the bound {final['bound']}; actual {audited['status']} with "
        f"the bound {audited['bound']} in the audit, and gap_limit in the report: {has_old_status}"
    )
