"""P1, F25: distinct columns that Gurobi or SCIP wrote with one name are not merged silently."""

from pathlib import Path

import pytest

from support.readers import REFUSED, solve_model

INPUT_DIRECTORY = Path(__file__).parent / "data/repeated_labels_merge_gurobi_columns"
GUROBI_HEADER = "\\ LP format - for model browsing. Use MPS format to capture full model detail.\n"
SCIP_HEADER = "\\ SCIP STATISTICS\n\\   Variables        : {count} (0 binary, {count} continuous)\n"


def solve_text(directory, text):
    (directory / "model.lp").write_text(text)
    return solve_model(directory, directory / "model.lp")


@pytest.mark.parametrize(
    ("name", "column", "optimum"), [("ranges", "Rgstaff", -7), ("loop", "duty[0]", 2)]
)
def test_files_of_gurobi(directory, name, column, optimum):
    assert solve_model(directory, INPUT_DIRECTORY / f"{name}_control.lp")[0] == optimum
    outcome, message = solve_model(directory, INPUT_DIRECTORY / f"{name}.lp")
    assert outcome == REFUSED and f'"{column}" is listed twice' in message


@pytest.mark.parametrize(
    "sections",
    [
        " d: a + a >= 1\n",
        "Bounds\n a <= 3\n a >= 2\n",
        "Binaries\n a\nGenerals\n a\n",
    ],
)
def test_repeated_column_without_repeated_label(directory, sections):
    text = f"Minimize\n a\nSubject To\n c: a >= 1\n{sections}End\n"
    assert solve_text(directory, GUROBI_HEADER + text)[0] == REFUSED
    assert solve_text(directory, SCIP_HEADER.format(count=2) + text)[0] == REFUSED
    assert (
        solve_text(directory, SCIP_HEADER.format(count=1) + text)[0]
        == solve_text(directory, text)[0]
        != REFUSED
    )


def test_column_that_only_rows_list_is_named_in_a_warning(directory):
    rows = " cover: spare + a >= 3\n cover: spare + b >= 4\n"
    outcome, warnings = solve_text(
        directory, f"{GUROBI_HEADER}Minimize\n a + b\nSubject To\n{rows}End\n"
    )
    assert outcome == 0 and '"spare": this name is read as one column' in warnings
