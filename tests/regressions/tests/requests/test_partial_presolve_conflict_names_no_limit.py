"""A22: if presolve leaves thousands of rows of a fleet shortage, `detail` names no fleet row.

--control keeps the generated fleet sizes, a milder shortage.
"""

import re

import pytest

from support.base import require
from support.commands import run_shunter
from support.solves import solve_model


@pytest.mark.parametrize(
    ("variable_count", "seed", "row_prefix", "fleet_factor"),
    [(20000, 62, "fleet_", 0.5), (20000, 88, "fleet_", 0.6), (8000, 73, "fleet_D", 0.3)],
)
def test_partial_presolve_conflict_names_no_limit(
    directory, is_control, variable_count, seed, row_prefix, fleet_factor
):
    model_path, fix_path = directory / "week.mps", directory / "no-leases.csv"
    options = ["--variables", variable_count, "--seed", seed, "--output", model_path]
    run_shunter("generate", "rail", *options, timeout_seconds=50)
    factor = 1 if is_control else fleet_factor
    head, tail = model_path.read_text().split("\nRHS\n")
    tail = re.sub(
        rf"({row_prefix}\w+\s+)(\S+)", lambda row: f"{row[1]}{int(float(row[2]) * factor)}", tail
    )
    model_path.write_text(f"{head}\nRHS\n{tail}")
    fix_path.write_text("".join(f"lease_{name},0\n" for name in ("E42", "E64", "D22", "D33")))

    job = solve_model(directory, model_path, "--fix", fix_path)

    require(job["status"] == "infeasible", f"status is {job['status']}")
    assert "fleet_" in job["detail"], job["detail"]
