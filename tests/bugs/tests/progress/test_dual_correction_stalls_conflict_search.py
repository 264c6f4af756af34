"""A21, A22: a full-size shortage of electric locomotives takes three times as long since 91cbf6a.

--control reduces the diesel fleets instead.
"""

import re

from support.cpu_time import solve_within_cpu_limit
from support.solves import run_shunter

CPU_SECONDS = 110


def test_dual_correction_stalls_conflict_search(directory, is_control):
    model_path, fix_path = directory / "week.mps", directory / "no-leases.csv"
    options = ["--variables", 400000, "--seed", 1, "--output", model_path]
    run_shunter(directory, "generate", "rail", *options)
    row_prefix = "fleet_D" if is_control else "fleet_E"
    head, tail = model_path.read_text().split("\nRHS\n")
    tail = re.sub(
        rf"({row_prefix}\w+\s+)(\S+)", lambda row: f"{row[1]}{int(float(row[2]) * 0.3)}", tail
    )
    model_path.write_text(f"{head}\nRHS\n{tail}")
    fix_path.write_text("".join(f"lease_{name},0\n" for name in ("E42", "E64", "D22", "D33")))

    options = ["--threads", 2, "--fix", fix_path]
    job, cpu_seconds = solve_within_cpu_limit(directory, CPU_SECONDS, model_path, *options)

    print(f"status is {job['status']} after {cpu_seconds} s of CPU time")
    assert job["status"] == "infeasible"
