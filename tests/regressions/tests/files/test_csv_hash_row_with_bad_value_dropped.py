"""A CSV row whose id starts with # is dropped silently if its value is not a plain number
(1.200,00; WAHR), so --fix loses that fixing."""

import pytest

from support.base import IS_CONTROL, describe_result
from support.readers import REFUSED, solve_model

MODEL = "Minimize\n a + b\nSubject To\n c: a + b >= 0\nEnd\n"


@pytest.mark.parametrize(("cell", "value"), [("1.200,00", 1200), ("1 200", 1200), ("WAHR", 1)])
def test_csv_hash_row_with_bad_value_dropped(directory, cell, value):
    prefix = "T" if IS_CONTROL else "#"
    (directory / "model.lp").write_text(MODEL)
    (directory / "fix.csv").write_text(f"id;name;value\n{prefix}1;a;1\n{prefix}2;b;{cell}\n")
    outcome, messages = solve_model(
        directory, directory / "model.lp", "--fix", directory / "fix.csv"
    )
    assert outcome in (1 + value, REFUSED), describe_result(REFUSED, (outcome, messages))
