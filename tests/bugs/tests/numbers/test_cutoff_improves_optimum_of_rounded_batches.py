"""A lot-sizing model with rounded batch sizes has the same optimum with and without a cutoff."""

import pytest

from support.solves import solve_model

MODEL = """\
Minimize
 obj: +0.884908 x0 +21.367927 x1 +34.7169 x2 +6.038721 x3 -8.674873 x4 +0.139186 x5 +22.100238
 x6 +42.725518 x7 +6.170301 x8 -8.674873 x9 +0.445046 x10 +18.893544 x11 +33.381111 x12
 +6.725362 x13 -8.674873 x14 +0.339486 x15 +18.487596 x16 +41.904119 x17 +6.431927 x18
 -8.674873 x19 +0.244618 x20 +19.423335 x21 +40.054575 x22 +6.511141 x23 -8.674873 x24
Subject To
 d0: +17.349747 x1 +33.333333 x2 +6.0 x3 -17.349747 x4 -1.0 x0 = 80.0
 d1: +17.349747 x6 +33.333333 x7 +6.0 x8 -17.349747 x9 -1.0 x5 +1.0 x0 = 270.0
 d2: +17.349747 x11 +33.333333 x12 +6.0 x13 -17.349747 x14 -1.0 x10 +1.0 x5 = 280.0
 d3: +17.349747 x16 +33.333333 x17 +6.0 x18 -17.349747 x19 -1.0 x15 +1.0 x10 = 190.0
 d4: +17.349747 x21 +33.333333 x22 +6.0 x23 -17.349747 x24 -1.0 x20 +1.0 x15 = 280.0
General
 x1 x2 x3 x4 x6 x7 x8 x9 x11 x12 x13 x14 x16 x17 x18 x19 x21 x22 x23 x24
End
"""


def test_cutoff_improves_optimum_of_rounded_batches(directory):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL)
    expected = solve_model(directory, model_path)["objective"]
    # The best plan needs a violation of 7.5e-7. The best exactly feasible one costs 1153.0877.
    assert expected == pytest.approx(1150.8877, abs=1e-4)
    job = solve_model(directory, model_path, f"--cutoff={expected!r}")
    assert job["objective"] == pytest.approx(expected, abs=1e-5)
