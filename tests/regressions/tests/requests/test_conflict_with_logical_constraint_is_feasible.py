"""The rows that --conflict lists must have no common solution within the column bounds."""

from support.base import IS_CONTROL, SetupError, describe_result
from support.commands import run_shunter

ROWS = {
    "night_limit": "is_night = 1 -> tonnes <= 40",
    "line_capacity": "tonnes + other_tonnes <= 100",
    "demand": "tonnes >= 150",
}


def write_model(path, row_names):
    rows = "".join(f" {name}: {row}\n" for name, row in ROWS.items() if name in row_names)
    # In the control, the indicator's coefficient comes from a stated bound.
    bounds = "Bounds\n tonnes <= 100\n" if IS_CONTROL else ""
    objective = "Minimize\n cost: tonnes + other_tonnes + is_night\n"
    path.write_text(f"{objective}Subject To\n{rows}{bounds}Binaries\n is_night\nEnd\n")


def test_conflict_with_logical_constraint_is_feasible(directory):
    model, conflict, point = (directory / name for name in ["m.lp", "conflict.txt", "point.sol"])
    write_model(model, ROWS)
    if (
        run_shunter("solve", model, "--threads", 1, "--conflict", conflict)["status"]
        != "infeasible"
    ):
        raise SetupError("the model is not infeasible")
    row_names = conflict.read_text().splitlines()
    write_model(model, row_names)
    point.write_text("tonnes 150\nother_tonnes 0\nis_night 0\n")
    is_feasible = run_shunter("check", model, point)["feasible"]
    actual = f"{row_names}, which tonnes = 150 {'satisfies' if is_feasible else 'violates'}"
    assert not is_feasible, describe_result("rows without a common solution", actual)
