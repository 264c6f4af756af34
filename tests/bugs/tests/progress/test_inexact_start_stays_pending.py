"""A feasible start with 8 decimals gives a large model no incumbent until a cold LP solve ends.

--control rounds the start up instead of down, so that it violates no row.
"""

from support.base import require
from support.models import write_covering_model_and_start
from support.solves import run_shunter, solve_model

TIME_LIMIT_SECONDS = 10


def test_inexact_start_stays_pending(directory, is_control):
    model_path, start_path = write_covering_model_and_start(directory, is_control)
    result = run_shunter(directory, "check", model_path, start_path)
    require(result.get("feasible"), f"check refuses the start: {result}")
    options = ["--start", start_path, "--time-limit", TIME_LIMIT_SECONDS]
    status = solve_model(directory, model_path, *options, thread_count=2)
    # The end of the job turns a pending start into an ignored one.
    outcome = status["start"]["outcome"]
    assert outcome in ("accepted", "repaired"), (
        f"expected an accepted or repaired start within {TIME_LIMIT_SECONDS} s; actual {outcome}"
    )
