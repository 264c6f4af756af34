"""F25: Xpress omits a column without coefficients from COLUMNS if the model has several objectives."""

from pathlib import Path

from support.readers import solve_model

INPUT_DIRECTORY = Path(__file__).parent / "data/xpress_objectives"


def test_unused_binary(directory):
    outcome, warnings = solve_model(directory, INPUT_DIRECTORY / "duties.mps")
    assert outcome == 4 and '"reserve"' in warnings


def test_set_members_and_other_kinds_of_columns(directory):
    text = (INPUT_DIRECTORY / "unused_logic.mps").read_text()
    bounds = "".join(f" UP BND00001  v{index}  9\n" for index in range(4))
    (directory / "model.mps").write_text(text.replace("BOUNDS\n", f"BOUNDS\n{bounds}"))
    assert solve_model(directory, directory / "model.mps")[0] == 0.999
