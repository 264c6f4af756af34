"""A strict inequality with a margin of 1e-6 is undone by a big-M of 1e9, or a threshold with 4 or 5 decimals.

--control uses a big-M of 1e8, and a threshold with 3 decimals.
"""

import pytest

from support.solves import solve_model

# (threshold, strict row, lower bound of `share`), with the trigger and without it.
CASES = {
    "big_m": [
        ("0.15", "share - 1000000000 bonus >= -999999999.849999", "0"),
        ("0.15", "share - 100000000 bonus >= -99999999.849999", "0"),
    ],
    "indicator": [
        ("0.15", "bonus = 1 -> share >= 0.150001", "-1e9"),
        ("0.15", "bonus = 1 -> share >= 0.150001", "-1e8"),
    ],
    "four_decimals": [
        ("0.0625", "share - 0.062501 bonus >= 0", "0"),
        ("0.062", "share - 0.062001 bonus >= 0", "0"),
    ],
    "five_decimals": [
        ("0.03125", "bonus = 1 -> share >= 0.031251", "-1000"),
        ("0.031", "bonus = 1 -> share >= 0.031001", "-1000"),
    ],
}


@pytest.mark.parametrize("case", CASES)
def test_strict_inequality_with_long_side_undone(directory, is_control, case):
    threshold, strict_row, lower_bound = CASES[case][is_control]
    model_path = directory / "model.lp"
    model_path.write_text(
        f"Maximize\n profit: 1000 bonus + share\nSubject To\n limit: share <= {threshold}\n"
        f" strict: {strict_row}\nBounds\n {lower_bound} <= share <= 1\nBinary\n bonus\nEnd\n"
    )
    status = solve_model(directory, model_path)
    expected = ("optimal", pytest.approx(float(threshold), abs=1e-6))
    assert (status["status"], status["objective"]) == expected, (
        f"expected optimal at {threshold} with bonus=0; actual {status['status']}, "
        f"objective={status['objective']}"
    )
