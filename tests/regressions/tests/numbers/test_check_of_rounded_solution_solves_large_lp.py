"""`check` solves the whole LP for a solution with 8 decimal places, if an unrelated row has the
coefficient 100,000.

--control makes that coefficient 1,000.
"""

from support.commands import try_shunter
from support.models import write_covering_model_and_start

TIMEOUT_SECONDS = 40


def test_check_of_rounded_solution_solves_large_lp(directory, is_control):
    model_path, solution_path = write_covering_model_and_start(directory, False)
    rows = f"Subject To\n limit: tons - {1000 if is_control else 100_000} share <= 0\n"
    model_path.write_text(model_path.read_text().replace("Subject To\n", rows))
    result = try_shunter("check", model_path, solution_path, timeout_seconds=TIMEOUT_SECONDS)
    assert result.get("feasible"), result
