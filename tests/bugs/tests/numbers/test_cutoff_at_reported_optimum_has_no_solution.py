"""`--cutoff` with the objective that a solve has just reported ends without a solution.

--control adds 0.01 to the cutoff.
"""

from support.base import describe_result, require
from support.solves import run_shunter, solve_model

MODEL = """\
Minimize
 obj: - 13500 x0 + 1449900 x1 + 12200 x2 + 469200 x3 + 5500 x4 + 3200 x5 + 19500 x6 - 18002100 x7
 - 810000 x8 + 0 x9 + 509800 x10 + 13500 x11 + 13996800 x12 + 2514200 x13 - 300 x14 - 33400 x15
 - 19849800 x16 + 16216800 x17 - 1483200 x18 - 8600 x19
Subject To
 r0: - 8 x18 - 1000 x1 + 1 x7 + 3000 x12 <= -1118.5
 r1: - 5 x2 - 7 x14 = -12.6
 r2: + 700 x19 + 6 x12 - 7000 x9 - 6000 x0 + 3 x13 <= -23166.8
 r3: + 8 x11 + 8 x1 <= 4029.6
 r4: + 6 x10 + 500 x3 - 700 x1 + 8 x17 = -1754.4
 r5: + 8000 x7 + 5000 x13 - 9 x3 - 1 x2 = 20591.9
 r6: - 7 x1 - 3 x2 + 7000 x17 - 2 x13 >= 12371.6
 r7: + 3 x14 + 8 x16 <= 23.2
 r8: - 8 x2 + 4 x19 - 5000 x13 - 7000 x12 <= -19888.6
 r9: + 5000 x5 - 6 x9 + 4 x17 = 3004
 r10: - 9 x0 + 9 x4 - 1000 x18 - 8 x6 >= -2920.9
 r11: - 3 x3 - 9 x13 - 1 x12 <= -21.4
 r12: - 2 x3 - 9 x15 + 9 x13 + 1000 x7 + 8 x17 >= 697.8
 r13: + 6000 x18 + 1 x10 <= 17418
 r14: + 4 x12 + 8 x10 - 4 x5 - 9 x6 <= 10
 r15: - 7 x11 - 1 x2 - 700 x16 = -773.5
 r16: - 6 x17 + 400 x4 - 7 x12 + 5000 x16 + 7 x13 <= 6702.9
 r17: + 5000 x6 + 4000 x12 - 5 x11 + 9 x14 >= 9913.7
 r18: - 8 x15 + 4 x10 - 8000 x16 + 9 x6 - 300 x8 >= -17223.6
Bounds
 -inf <= x0 <= +inf
 -inf <= x1 <= +inf
 0 <= x2 <= 5
 -inf <= x3 <= +inf
 0 <= x4 <= 5
 -inf <= x5 <= +inf
 -inf <= x6 <= +inf
 -inf <= x7 <= +inf
 -inf <= x8 <= +inf
 -inf <= x9 <= +inf
 0 <= x10 <= 5
 -inf <= x11 <= +inf
 -inf <= x12 <= +inf
 0 <= x13 <= 5
 -inf <= x14 <= +inf
 0 <= x15 <= 5
 0 <= x16 <= 10
 0 <= x17 <= +inf
 -inf <= x18 <= +inf
 0 <= x19 <= +inf
General
 x2
 x4
 x10
 x13
 x15
End
"""


def test_cutoff_at_reported_optimum_has_no_solution(directory, is_control):
    model_path, solution_path = directory / "model.lp", directory / "plan.sol"
    model_path.write_text(MODEL)
    reference = solve_model(directory, model_path, "--solution", solution_path)
    require(reference["status"] == "optimal", f"the solve without a cutoff gave {reference}")
    checked = run_shunter(directory, "check", model_path, solution_path)
    require(checked["feasible"], f"check refuses the solution: {checked}")
    cutoff = reference["objective"] + (0.01 if is_control else 0)
    job = solve_model(directory, model_path, f"--cutoff={cutoff!r}")
    assert job["status"] == "optimal", describe_result(
        f"optimal, since a solution has the objective {checked['objective']!r}", job["status"]
    )
