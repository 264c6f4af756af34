"""`--cutoff 0` excludes a solution whose decimal costs sum to exactly 0.

--control adds 1 to the objective and to the cutoff.
"""

import pytest

from support.solves import solve_model

MODEL = """\
Minimize
 cost: 8.65 a + 3.95 b + 7.77 c - 20.37 d + {cutoff}
Subject To
 cover: a + b + c >= 3
Binaries
 a b c d
End
"""


@pytest.mark.parametrize("is_counting", [False, True])
def test_zero_cutoff_excludes_decimal_tie(directory, is_control, is_counting):
    cutoff = 1 if is_control else 0
    model_path = directory / "model.lp"
    model_path.write_text(MODEL.format(cutoff=cutoff))

    job = solve_model(directory, model_path, "--cutoff", cutoff, *["--count"] * is_counting)

    if is_counting:
        assert job["solution_count"] == 1
    else:
        assert (job["status"], job["objective"]) == ("optimal", pytest.approx(cutoff, abs=1e-9))
