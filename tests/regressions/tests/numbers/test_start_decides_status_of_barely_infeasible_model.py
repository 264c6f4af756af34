"""docs/user/guarantees.md, Tolerances: a file has one status, whatever the start.

The rows conflict by 1e-30. With --control, they conflict by 1e-16.
"""

import pytest

from support.solves import solve_model, write_solution


@pytest.mark.xfail(strict=True, reason="no test of a solution resolves a violation of 1e-30")
def test_start_decides_status_of_barely_infeasible_model(directory, is_control):
    margin = 1e-16 if is_control else 1e-30
    model_path = directory / "model.lp"
    model_path.write_text(
        "Minimize\n a\nSubject To\n a - b + gap <= 0\n b - a <= 0\n"
        f"Bounds\n 1 <= a <= 2\n 1 <= b <= 2\n gap >= {margin}\nEnd\n"
    )
    start_path = write_solution(directory / "start.sol", {"a": 1, "b": 1, "gap": margin})
    statuses = [
        solve_model(directory, model_path, "--feasibility-tolerance", 0, *options)["status"]
        for options in ([], ["--start", start_path])
    ]
    assert statuses == ["infeasible", "infeasible"]
