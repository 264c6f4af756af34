"""A feasible start with 8 decimals gives a large model no incumbent until a cold LP solve ends.

--control rounds the start up instead of down, so that it violates no row.
"""

from support.base import require
from support.commands import run_shunter
from support.cpu_time import solve_within_cpu_limit
from support.models import write_covering_model_and_start

#: For both threads together.
CPU_SECONDS = 10


def test_inexact_start_stays_pending(directory, is_control):
    model_path, start_path = write_covering_model_and_start(directory, is_control)
    result = run_shunter("check", model_path, start_path, timeout_seconds=50)
    require(result.get("feasible"), f"check refuses the start: {result}")
    options = ["--start", start_path, "--threads", 2]
    status, _ = solve_within_cpu_limit(directory, CPU_SECONDS, model_path, *options)
    # The end of the job turns a pending start into an ignored one.
    outcome = status["start"]["outcome"]
    assert outcome in ("accepted", "repaired"), (
        f"expected an accepted or repaired start within {CPU_SECONDS} s of processor time; "
        f"actual {outcome}"
    )
