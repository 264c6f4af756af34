"""A21, A22: a full-size shortage of electric locomotives takes three times as long since 91cbf6a.

--control reduces the diesel fleets instead.
"""

import re

from support.commands import run_shunter
from support.work_counts import solve_with_correction_work

#: One LP over the rows of the elastic columns takes over 1e8 cycles.
MAX_CYCLE_COUNT = 10**8


def test_dual_correction_stalls_conflict_search(directory, is_control):
    model_path, fix_path = directory / "week.mps", directory / "no-leases.csv"
    options = ["--variables", 400000, "--seed", 1, "--output", model_path]
    run_shunter("generate", "rail", *options, timeout_seconds=50)
    row_prefix = "fleet_D" if is_control else "fleet_E"
    head, tail = model_path.read_text().split("\nRHS\n")
    tail = re.sub(
        rf"({row_prefix}\w+\s+)(\S+)", lambda row: f"{row[1]}{int(float(row[2]) * 0.3)}", tail
    )
    model_path.write_text(f"{head}\nRHS\n{tail}")
    fix_path.write_text("".join(f"lease_{name},0\n" for name in ("E42", "E64", "D22", "D33")))

    options = ["--threads", 2, "--fix", fix_path]
    status, work = solve_with_correction_work(
        directory, lambda work: work["cycle_count"] > MAX_CYCLE_COUNT, model_path, *options
    )

    assert status == "infeasible", work
