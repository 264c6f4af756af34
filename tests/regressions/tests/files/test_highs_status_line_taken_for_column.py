"""A HiGHS solution with the status "Time limit reached" is refused if a column is named Time."""

from support.base import IS_CONTROL, describe_result
from support.readers import solve_model

MODEL = "Minimize\n Time\nSubject To\n c: Time >= 1\nEnd\n"
SOLUTION = """Model status
{status}

# Primal solution values
Feasible
Objective 3
# Columns 1
Time 3
# Rows 1
c 3
"""


def test_highs_status_line_taken_for_column(directory):
    status = "Optimal" if IS_CONTROL else "Time limit reached"
    (directory / "model.lp").write_text(MODEL)
    (directory / "highs.sol").write_text(SOLUTION.format(status=status))
    outcome, messages = solve_model(
        directory, directory / "model.lp", "--fix", directory / "highs.sol"
    )
    assert outcome == 3, describe_result(3, (outcome, messages))
