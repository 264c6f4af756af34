"""docs/user/guarantees.md, Tolerances: a number stands for its shortest decimal, also a side above 2^53.

With --control, the side is below 2^53.
"""

from decimal import Decimal

import pytest

from support.solves import solve_model


@pytest.mark.xfail(strict=True, reason="an integer stands for its binary64 value")
@pytest.mark.parametrize("count", [340_000_000_000, 3_400_000_000_000])
def test_side_above_exact_integers_is_rounded(directory, is_control, count):
    count = count // 10_000 if is_control else count
    coefficient, model_path = Decimal("13580246.79"), directory / "model.lp"
    model_path.write_text(
        f"Minimize\n count\nSubject To\n {coefficient} count = {coefficient * count}\n"
        "Generals\n count\nEnd\n"
    )
    job = solve_model(directory, model_path)
    assert (job["status"], job["objective"]) == ("optimal", count), job
