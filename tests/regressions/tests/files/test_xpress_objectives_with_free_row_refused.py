"""F6, F25: a row with infinite sides is dropped from a multi-objective MPS file of Xpress."""

from pathlib import Path

from support.readers import REFUSED, solve_model

MODEL_PATH = Path(__file__).parent / "data/xpress_objectives/no_budget.mps"


def test_free_row_is_dropped(directory):
    outcome, warnings = solve_model(directory, MODEL_PATH)
    assert outcome == 5 and '"budget": an N row' in warnings


def test_typed_row_may_be_an_objective_without_attributes(directory):
    (directory / "typed.mps").write_text(MODEL_PATH.read_text().partition("\n")[2])
    assert solve_model(directory, directory / "typed.mps")[0] == REFUSED
