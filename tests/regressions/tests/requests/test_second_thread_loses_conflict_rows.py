"""With two or more threads, a model whose LP relaxation is infeasible names no conflict.

--control uses one thread.
"""

from support.base import require
from support.commands import run_shunter
from support.solves import solve_model


def test_second_thread_loses_conflict_rows(directory, is_control):
    model_path, fix_path = directory / "week.mps", directory / "no-leases.csv"
    conflict_path = directory / "conflict.txt"
    options = ["--variables", 8000, "--seed", 79, "--output", model_path]
    run_shunter("generate", "rail", *options, timeout_seconds=50)
    fix_path.write_text("".join(f"lease_{name},0\n" for name in ("E42", "E64", "D22", "D33")))

    options = ["--fix", fix_path, "--conflict", conflict_path]
    job = solve_model(directory, model_path, *options, thread_count=1 if is_control else 4)

    require(job["status"] == "infeasible", f"status is {job['status']}")
    conflict_row_count = len(conflict_path.read_text().splitlines())
    assert conflict_row_count < job["model"]["row_count"], job["detail"]
    assert "fleet_" in job["detail"]
