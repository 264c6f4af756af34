"""The conflict search discards a certified ray, so a full-size fleet shortage names no rows.

--control keeps the generated fleet sizes, a milder shortage.
"""

import re

from support.base import require
from support.commands import run_shunter


def test_certified_conflict_is_discarded(directory, is_control):
    model_path, fix_path = directory / "week.mps", directory / "no-leases.csv"
    conflict_path = directory / "conflict.txt"
    options = ["--variables", 400000, "--seed", 1, "--output", model_path]
    run_shunter("generate", "rail", *options, timeout_seconds=50)
    fleet_factor = 1 if is_control else 0.6
    head, tail = model_path.read_text().split("\nRHS\n")
    tail = re.sub(
        r"(fleet_\w+\s+)(\S+)", lambda row: f"{row[1]}{int(float(row[2]) * fleet_factor)}", tail
    )
    model_path.write_text(f"{head}\nRHS\n{tail}")
    fix_path.write_text("".join(f"lease_{name},0\n" for name in ("E42", "E64", "D22", "D33")))

    options = ["--threads", 4, "--fix", fix_path, "--conflict", conflict_path]
    job = run_shunter(
        "solve", model_path, *options, timeout_seconds=400, temporary_directory=directory
    )

    require(job["status"] == "infeasible", f"status is {job['status']}")
    conflict_row_count = len(conflict_path.read_text().splitlines())
    assert conflict_row_count < job["model"]["row_count"], f"detail is {job['detail']}"
    assert "fleet_" in job["detail"]
