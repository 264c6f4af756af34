"""The default CSV of a pandas Series (first line ",0") is refused as a start, fix or solution
file."""

import pytest

from support.base import IS_CONTROL, describe_result
from support.readers import solve_model

MODEL = "Minimize\n a + b\nSubject To\n c: a + b >= 0\nEnd\n"


@pytest.mark.parametrize("delimiter", [",", ";", "\t"])
def test_pandas_series_csv_refused(directory, delimiter):
    label = "value" if IS_CONTROL else "0"
    (directory / "model.lp").write_text(MODEL)
    (directory / "fix.csv").write_text(f",{label}\na,1\nb,2\n".replace(",", delimiter))
    outcome, messages = solve_model(
        directory, directory / "model.lp", "--fix", directory / "fix.csv"
    )
    assert outcome == 3, describe_result(3, (outcome, messages))
