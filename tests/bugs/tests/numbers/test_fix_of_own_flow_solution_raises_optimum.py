"""Fixing the reported optimum of a network design model raises the optimum by 12%.

--control omits `--fix`.
"""

import pytest

from support.base import describe_result, require
from support.cpu_time import solve_within_cpu_limit
from support.solves import run_shunter, solve_model

MODEL = """\
Minimize
 obj: + 21666.666667 x0 + 27500.0 x1 + 11000.0 x2 + 28888.888889 x3 + 25833.333333 x4 + 15714.285714 x5 +
 21833.333333 x6 + 21428.571429 x7
 + 25000.0 x8 + 29666.666667 x9 + 20000.0 x10 + 30000.0 x11 + 25714.285714 x12 + 10000.0 x13 + 13333.333333
 x14 + 25000.0 x15
 + 26666.666667 x16 + 25333.333333 x17 + 13333.333333 x18 + 24166.666667 x19 + 20000.0 x20 + 16666.666667 x21
 + 16666.666667 x22 + 30000.0 x23
 + 26666.666667 x24 + 27777.777778 x25 + 21111.111111 x26 + 739166666.666667 x27 + 880000000.0 x28 +
 698500000.0 x29 + 790000000.0 x30 + 536666666.666667 x31
 + 696666666.666667 x32 + 771666666.666667 x33 + 540000000.0 x34 + 838666666.666667 x35
Subject To
 d0: - 1.0 x0 + 1.0 x2 + 1.0 x5 + 1.0 x8 = -19850.0
 d1: + 1.0 x0 - 1.0 x3 - 1.0 x6 - 1.0 x8 = 6100.0
 d2: - 1.0 x1 + 1.0 x3 - 1.0 x5 - 1.0 x7 = 7333.333333
 d3: - 1.0 x4 + 1.0 x7 = 1083.333333
 d4: + 1.0 x1 - 1.0 x2 + 1.0 x4 + 1.0 x6 = 5333.333333
 d5: - 1.0 x9 + 1.0 x11 + 1.0 x14 + 1.0 x17 = 4777.777778
 d6: + 1.0 x9 - 1.0 x12 - 1.0 x15 - 1.0 x17 = -19077.777778
 d7: - 1.0 x10 + 1.0 x12 - 1.0 x14 - 1.0 x16 = 6633.333333
 d8: - 1.0 x13 + 1.0 x16 = 5666.666667
 d9: + 1.0 x10 - 1.0 x11 + 1.0 x13 + 1.0 x15 = 2000.0
 d10: - 1.0 x18 + 1.0 x20 + 1.0 x23 + 1.0 x26 = 8366.666667
 d11: + 1.0 x18 - 1.0 x21 - 1.0 x24 - 1.0 x26 = 8444.444444
 d12: - 1.0 x19 + 1.0 x21 - 1.0 x23 - 1.0 x25 = -31334.920635
 d13: - 1.0 x22 + 1.0 x25 = 7857.142857
 d14: + 1.0 x19 - 1.0 x20 + 1.0 x22 + 1.0 x24 = 6666.666667
 c15: + 1.0 x0 + 1.0 x9 + 1.0 x18 - 33333.333333 x27 <= 0.0
 c16: + 1.0 x1 + 1.0 x10 + 1.0 x19 - 33333.333333 x28 <= 0.0
 c17: + 1.0 x2 + 1.0 x11 + 1.0 x20 - 33333.333333 x29 <= 0.0
 c18: + 1.0 x3 + 1.0 x12 + 1.0 x21 - 33333.333333 x30 <= 0.0
 c19: + 1.0 x4 + 1.0 x13 + 1.0 x22 - 33333.333333 x31 <= 0.0
 c20: + 1.0 x5 + 1.0 x14 + 1.0 x23 - 33333.333333 x32 <= 0.0
 c21: + 1.0 x6 + 1.0 x15 + 1.0 x24 - 33333.333333 x33 <= 0.0
 c22: + 1.0 x7 + 1.0 x16 + 1.0 x25 - 33333.333333 x34 <= 0.0
 c23: + 1.0 x8 + 1.0 x17 + 1.0 x26 - 33333.333333 x35 <= 0.0
Bounds
General
 x27
 x28
 x29
 x30
 x31
 x32
 x33
 x34
 x35
End
"""


def test_fix_of_own_flow_solution_raises_optimum(directory, is_control):
    model_path = directory / "model.lp"
    solution_path = directory / "plan.sol"
    model_path.write_text(MODEL)
    solve_model(directory, model_path, "--solution", solution_path)
    checked = run_shunter(directory, "check", model_path, solution_path)
    require(checked["feasible"], f"check gave {checked}")
    options = [] if is_control else ["--fix", solution_path]
    job, _ = solve_within_cpu_limit(directory, 10, model_path, "--threads", 1, *options)
    assert job["objective"] == pytest.approx(checked["objective"], rel=1e-5), describe_result(
        checked["objective"], f"{job['status']} with objective {job['objective']}"
    )
