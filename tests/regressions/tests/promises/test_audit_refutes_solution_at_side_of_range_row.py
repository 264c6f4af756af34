"""U6: the checker accepts a solution at a decimal side of a range row, and none beyond it."""

import pytest

from support.audits import export_audit, run_audit_checker


@pytest.mark.parametrize(
    "row",
    [
        "6.1 <= 4.7 long + 3.7 short + 2.9 late <= 8.4",
        "-8.4 <= -4.7 long - 3.7 short - 2.9 late <= -6.1",
    ],
)
def test_audit_refutes_solution_at_side_of_range_row(directory, row):
    model_path = directory / "model.lp"
    model_path.write_text(
        f"Maximize\n 5 long + 3 short + 2 late\nSubject To\n hours: {row}\n"
        "Binaries\n long short late\nEnd\n"
    )
    job, path = export_audit(directory, model_path)
    assert job["objective"] == 8
    assert run_audit_checker(path, "--strict") == (0, "")
    path.write_text(path.read_text().replace(" 2.3\\n", " 2.29999999999999\\n"))
    exit_code, message = run_audit_checker(path)
    assert exit_code == 1 and "row hours has activity" in message
