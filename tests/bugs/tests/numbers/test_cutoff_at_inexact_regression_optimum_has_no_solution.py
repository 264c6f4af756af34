"""A cutoff at the reported optimum of a regression with 2-place data excludes that optimum.

--control omits the cutoff.
"""

import pytest

from support.base import describe_result, require
from support.cpu_time import solve_within_cpu_limit
from support.solves import run_shunter, solve_model

MODEL = """\
Minimize
 obj: + 0.0 x0 + 0.0 x1 + 0.0 x2 + 0.0 x3 + 10000.0 x4
Subject To
 c0: + 1.0 x0 - 1000000.0 x2 <= 0.0
 c1: + 1.0 x0 + 1000000.0 x2 >= 0.0
 c2: + 1.0 x1 - 1000000.0 x3 <= 0.0
 c3: + 1.0 x1 + 1000000.0 x3 >= 0.0
 c4: + 1.0 x2 + 1.0 x3 <= 1.0
 d5: - 1.73 x0 - 1.94 x1 + 1.0 x4 >= -294.64
 c6: - 1.73 x0 - 1.94 x1 - 1.0 x4 <= -294.64
 d7: + 2.91 x0 - 2.27 x1 + 1.0 x4 >= 88.05
 c8: + 2.91 x0 - 2.27 x1 - 1.0 x4 <= 88.05
 d9: + 0.25 x0 - 1.66 x1 + 1.0 x4 >= -238.66
 c10: + 0.25 x0 - 1.66 x1 - 1.0 x4 <= -238.66
 d11: - 0.21 x0 + 2.95 x1 + 1.0 x4 >= 176.38
 c12: - 0.21 x0 + 2.95 x1 - 1.0 x4 <= 176.38
 d13: + 0.75 x0 + 2.52 x1 + 1.0 x4 >= 245.14
 c14: + 0.75 x0 + 2.52 x1 - 1.0 x4 <= 245.14
 d15: + 0.97 x0 - 0.76 x1 + 1.0 x4 >= 82.03
 c16: + 0.97 x0 - 0.76 x1 - 1.0 x4 <= 82.03
 d17: - 0.53 x0 - 1.26 x1 + 1.0 x4 >= -136.84
 c18: - 0.53 x0 - 1.26 x1 - 1.0 x4 <= -136.84
 d19: + 0.54 x0 - 2.1 x1 + 1.0 x4 >= -233.59
 c20: + 0.54 x0 - 2.1 x1 - 1.0 x4 <= -233.59
 d21: + 1.57 x0 + 1.02 x1 + 1.0 x4 >= 245.33
 c22: + 1.57 x0 + 1.02 x1 - 1.0 x4 <= 245.33
 d23: - 1.77 x0 - 2.76 x1 + 1.0 x4 >= -527.85
 c24: - 1.77 x0 - 2.76 x1 - 1.0 x4 <= -527.85
 d25: - 2.48 x0 + 0.82 x1 + 1.0 x4 >= -147.57
 c26: - 2.48 x0 + 0.82 x1 - 1.0 x4 <= -147.57
 d27: + 1.58 x0 + 0.37 x1 + 1.0 x4 >= 251.8
 c28: + 1.58 x0 + 0.37 x1 - 1.0 x4 <= 251.8
 d29: + 2.81 x0 - 2.11 x1 + 1.0 x4 >= 134.47
 c30: + 2.81 x0 - 2.11 x1 - 1.0 x4 <= 134.47
 d31: + 2.98 x0 - 2.71 x1 + 1.0 x4 >= -27.65
 c32: + 2.98 x0 - 2.71 x1 - 1.0 x4 <= -27.65
 d33: + 1.63 x0 - 1.4 x1 + 1.0 x4 >= 52.11
 c34: + 1.63 x0 - 1.4 x1 - 1.0 x4 <= 52.11
 d35: - 2.97 x0 + 2.74 x1 + 1.0 x4 >= -69.09
 c36: - 2.97 x0 + 2.74 x1 - 1.0 x4 <= -69.09
 d37: + 0.89 x0 - 2.85 x1 + 1.0 x4 >= -197.26
 c38: + 0.89 x0 - 2.85 x1 - 1.0 x4 <= -197.26
 d39: - 2.56 x0 - 0.39 x1 + 1.0 x4 >= -385.48
 c40: - 2.56 x0 - 0.39 x1 - 1.0 x4 <= -385.48
 d41: - 2.38 x0 - 1.2 x1 + 1.0 x4 >= -355.71
 c42: - 2.38 x0 - 1.2 x1 - 1.0 x4 <= -355.71
 d43: + 1.61 x0 + 0.88 x1 + 1.0 x4 >= 307.86
 c44: + 1.61 x0 + 0.88 x1 - 1.0 x4 <= 307.86
 d45: + 0.37 x0 + 1.23 x1 + 1.0 x4 >= 64.17
 c46: + 0.37 x0 + 1.23 x1 - 1.0 x4 <= 64.17
 d47: + 0.14 x0 - 2.07 x1 + 1.0 x4 >= -283.49
 c48: + 0.14 x0 - 2.07 x1 - 1.0 x4 <= -283.49
 d49: + 0.13 x0 + 1.43 x1 + 1.0 x4 >= 127.41
 c50: + 0.13 x0 + 1.43 x1 - 1.0 x4 <= 127.41
 d51: + 0.03 x0 + 2.29 x1 + 1.0 x4 >= 238.28
 c52: + 0.03 x0 + 2.29 x1 - 1.0 x4 <= 238.28
 d53: + 1.46 x0 + 1.82 x1 + 1.0 x4 >= 340.62
 c54: + 1.46 x0 + 1.82 x1 - 1.0 x4 <= 340.62
 d55: - 2.28 x0 + 2.67 x1 + 1.0 x4 >= 127.53
 c56: - 2.28 x0 + 2.67 x1 - 1.0 x4 <= 127.53
 d57: - 0.64 x0 + 0.55 x1 + 1.0 x4 >= -68.67
 c58: - 0.64 x0 + 0.55 x1 - 1.0 x4 <= -68.67
 d59: + 0.8 x0 - 2.13 x1 + 1.0 x4 >= -231.77
 c60: + 0.8 x0 - 2.13 x1 - 1.0 x4 <= -231.77
 d61: - 2.6 x0 - 0.19 x1 + 1.0 x4 >= -373.17
 c62: - 2.6 x0 - 0.19 x1 - 1.0 x4 <= -373.17
 d63: + 2.92 x0 - 1.61 x1 + 1.0 x4 >= 55.53
 c64: + 2.92 x0 - 1.61 x1 - 1.0 x4 <= 55.53
 d65: + 0.37 x0 - 1.21 x1 + 1.0 x4 >= -8.88
 c66: + 0.37 x0 - 1.21 x1 - 1.0 x4 <= -8.88
 d67: - 2.85 x0 - 0.64 x1 + 1.0 x4 >= -354.02
 c68: - 2.85 x0 - 0.64 x1 - 1.0 x4 <= -354.02
 d69: + 0.17 x0 - 1.76 x1 + 1.0 x4 >= -118.51
 c70: + 0.17 x0 - 1.76 x1 - 1.0 x4 <= -118.51
 d71: - 0.94 x0 - 0.94 x1 + 1.0 x4 >= -174.64
 c72: - 0.94 x0 - 0.94 x1 - 1.0 x4 <= -174.64
 d73: + 1.77 x0 + 0.49 x1 + 1.0 x4 >= 268.49
 c74: + 1.77 x0 + 0.49 x1 - 1.0 x4 <= 268.49
 d75: + 2.16 x0 + 2.74 x1 + 1.0 x4 >= 489.94
 c76: + 2.16 x0 + 2.74 x1 - 1.0 x4 <= 489.94
Bounds
 -inf <= x0 <= inf
 -inf <= x1 <= inf
 0.0 <= x2 <= 1.0
 0.0 <= x3 <= 1.0
General
 x2
 x3
End
"""


def test_cutoff_at_inexact_regression_optimum_has_no_solution(directory, is_control):
    model_path = directory / "model.lp"
    solution_path = directory / "plan.sol"
    model_path.write_text(MODEL)
    first_job = solve_model(directory, model_path, "--solution", solution_path)
    checked = run_shunter(directory, "check", model_path, solution_path)
    require(checked["feasible"], f"check gave {checked}")
    options = [] if is_control else ["--cutoff", first_job["objective"]]
    job, _ = solve_within_cpu_limit(directory, 10, model_path, "--threads", 1, *options)
    assert job["objective"] == pytest.approx(checked["objective"], rel=1e-5), describe_result(
        checked["objective"], f"{job['status']} with objective {job['objective']}"
    )
