"""A blend whose composition rows are dependent up to rounding is `optimal` at a plan that blends nothing.

--control omits the redundant row r3.
"""

import re

from support.base import describe_result
from support.solves import check_witness, solve_model

MODEL = """\
Minimize
 obj: +2.0 x0 +2.0 x1 +1.0 x2 +2.0 x3 +8.0 x4 +100.0 x5
Subject To
 d0: +1.0 x0 +1.0 x1 +1.0 x2 +1.0 x3 +1.0 x4 +1.0 x5 = 1000000.0
 r1: -0.06727979088227537 x0 +0.1533490011750881 x1 -0.35171856639247945 x2 +0.052448100274187226 x3
 -0.15334900117508815 x4 = 0.0
 r2: +0.12771289479364012 x0 -0.1392479435957697 x1 +0.49250881316098705 x2 +0.08417547982765372 x3
 +0.13924794359576964 x4 = 0.0
 r3: -0.060433103911364805 x0 -0.014101057579318454 x1 -0.14079024676850765 x2 -0.136623580101841 x3
 +0.014101057579318427 x4 = 0.0
Bounds
General
End
"""


def test_blend_with_dependent_rows_has_wrong_optimum(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(re.sub(r" r3:[^=]*=\s+0.0\n", "", MODEL) if is_control else MODEL)
    witness = {
        "x0": -2.6382622309029106e-10,
        "x1": 500000.0000000002,
        "x4": 500000.0000000001,
    }
    objective = check_witness(directory, model_path, {"=obj=": 5e6, **witness})
    job = solve_model(directory, model_path)
    assert job["objective"] < 1.001 * objective, describe_result(
        f"about {objective}, which check accepts", job["objective"]
    )
