"""A cutoff above the optimum ends a small model with unbounded integers as `failed`.

--control omits the cutoff.
"""

from support.base import describe_result
from support.solves import solve_model

MODEL = """\
Minimize
 obj: +0.0 x0 +52.43896412900194 x1 +36.338117506291425 x2 +25.684568522792684 x3 -25.0 x4 +0.0 x5
 +56.99844279913173 x6 +33.52778938732333 x7 +24.858220339160628 x8 -25.0 x9 +0.0 x10 +63.64879189882349 x11
 +33.712447177997205 x12 +29.254265910100735 x13 -25.0 x14 +0.0 x15 +62.91292289093388 x16 +34.83715246694655
 x17 +29.732810183597948 x18 -25.0 x19 +0.0 x20 +64.98769225585168 x21 +34.68563144768908 x22
 +24.497845774804123 x23 -25.0 x24
Subject To
 d0: +50.0 x1 +33.333333333333336 x2 +24.0 x3 -50.0 x4 -1.0 x0 = 190.0
 d1: +50.0 x6 +33.333333333333336 x7 +24.0 x8 -50.0 x9 -1.0 x5 +1.0 x0 = 240.0
 d2: +50.0 x11 +33.333333333333336 x12 +24.0 x13 -50.0 x14 -1.0 x10 +1.0 x5 = 20.0
 d3: +50.0 x16 +33.333333333333336 x17 +24.0 x18 -50.0 x19 -1.0 x15 +1.0 x10 = 250.0
 d4: +50.0 x21 +33.333333333333336 x22 +24.0 x23 -50.0 x24 -1.0 x20 +1.0 x15 = 50.0
Bounds
General
 x1 x2 x3 x4 x6 x7 x8 x9 x11 x12 x13 x14 x16 x17 x18 x19 x21 x22 x23 x24
End
"""


def test_cutoff_quarantines_unbounded_integer_model(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL)
    options = [] if is_control else ["--cutoff=765.1117479660259"]
    job = solve_model(directory, model_path, "--time-limit", 30, *options)
    assert job["status"] == "optimal", describe_result("optimal", job["status"])
