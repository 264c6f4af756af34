"""A typed expression or a misspelled name in Bounds becomes a new LP column without a message."""

from pathlib import Path

from support.base import IS_CONTROL
from support.readers import REFUSED, assert_results, solve_model

INPUT_DIRECTORY = Path(__file__).parent / "data/lp_typed_expression_becomes_new_column"
# noqa: E402

WARNED = "warned"
INTENDED_OBJECTIVES = {"not_equal.lp": 3, "absolute_value.lp": -4, "misspelled_bound.lp": 10}


def test_lp_typed_expression_becomes_new_column(directory):
    results = []
    for name, objective in INTENDED_OBJECTIVES.items():
        if IS_CONTROL:
            results.append(
                (name, [objective], solve_model(directory, INPUT_DIRECTORY / f"control_{name}")[0])
            )
            continue
        outcome, messages = solve_model(directory, INPUT_DIRECTORY / name)
        has_warning = outcome != REFUSED and "warning" in messages
        results.append((name, [objective, REFUSED, WARNED], WARNED if has_warning else outcome))
    assert_results(results)
