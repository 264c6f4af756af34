"""A cutoff 0.74 above the reported optimum of a model with rounded data ends without a solution.

--control uses a cutoff of 1060.
"""

import pytest

from support.base import describe_result, require
from support.solves import run_shunter, solve_model

MODEL = """\
Minimize
 obj: +1.103973 x0 +7.696778 x1 +2.123398 x2 +7.217425 x3 +1.362843 x4 +5.924423 x5 +4.677901 x6 +3.697159 x7
 +1.901035 x8 +35.118457 x9 +36.478419 x10 +84.311882 x11 +12.364616 x12 +78.511194 x13 +9.167901 x14
 +44.187349 x15 +93.014585 x16 +0.014507 x17 +4.847079 x18 +7.022972 x19 +7.775222 x20 +3.367787 x21 +4.479202
 x22 +7.496708 x23 +1.996511 x24 +5.346397 x25 +3.649788 x26 +74.131624 x27 +28.797019 x28 +1.768881 x29
 +75.448115 x30 +46.466446 x31 +83.427038 x32 +35.802273 x33 +57.716381 x34 +79.083376 x35 +1.0 x36 -1.0 x37
Subject To
 d0: +1.0 x0 +1.0 x1 +1.0 x2 +1.0 x3 +1.0 x4 +1.0 x5 +1.0 x6 +1.0 x7 +1.0 x8 = 100.0
 r1: +0.763438 x0 +0.030316 x1 +0.743124 x2 +0.934784 x3 -0.030316 x4 -0.019261 x5 +0.144941 x6 +0.709333 x7
 -0.044032 x8 >= 0.0
 r2: -0.224753 x0 -0.318899 x1 -0.264146 x2 -0.314469 x3 +0.318899 x4 +0.037602 x5 +0.479201 x6 -0.308425 x7
 +0.642956 x8 >= 0.0
 r3: -0.538684 x0 +0.288583 x1 -0.478978 x2 -0.620315 x3 -0.288583 x4 -0.018341 x5 -0.624141 x6 -0.400908 x7
 -0.598924 x8 = 0.0
 r4: +1.0 x0 -100.0 x9 <= 0.0
 r5: +1.0 x0 -5.0 x9 >= 0.0
 r6: +1.0 x1 -100.0 x10 <= 0.0
 r7: +1.0 x1 -5.0 x10 >= 0.0
 r8: +1.0 x2 -100.0 x11 <= 0.0
 r9: +1.0 x2 -5.0 x11 >= 0.0
 r10: +1.0 x3 -100.0 x12 <= 0.0
 r11: +1.0 x3 -5.0 x12 >= 0.0
 r12: +1.0 x4 -100.0 x13 <= 0.0
 r13: +1.0 x4 -5.0 x13 >= 0.0
 r14: +1.0 x5 -100.0 x14 <= 0.0
 r15: +1.0 x5 -5.0 x14 >= 0.0
 r16: +1.0 x6 -100.0 x15 <= 0.0
 r17: +1.0 x6 -5.0 x15 >= 0.0
 r18: +1.0 x7 -100.0 x16 <= 0.0
 r19: +1.0 x7 -5.0 x16 >= 0.0
 r20: +1.0 x8 -100.0 x17 <= 0.0
 r21: +1.0 x8 -5.0 x17 >= 0.0
 d22: +1.0 x18 +1.0 x19 +1.0 x20 +1.0 x21 +1.0 x22 +1.0 x23 +1.0 x24 +1.0 x25 +1.0 x26 = 100.0
 r23: +0.816791 x18 +0.083669 x19 +0.796478 x20 +0.988138 x21 +0.023038 x22 +0.034093 x23 +0.198294 x24
 +0.762687 x25 +0.009322 x26 >= 50.558765
 r24: +0.094184 x18 +3.8e-05 x19 +0.054791 x20 +0.004468 x21 +0.637836 x22 +0.356539 x23 +0.798138 x24
 +0.010512 x25 +0.961893 x26 >= 32.115218
 r25: +0.089025 x18 +0.916293 x19 +0.148731 x20 +0.007394 x21 +0.339126 x22 +0.609368 x23 +0.003568 x24
 +0.226802 x25 +0.028785 x26 >= 17.326018
 r26: +1.0 x18 -100.0 x27 <= 0.0
 r27: +1.0 x18 -5.0 x27 >= 0.0
 r28: +1.0 x19 -100.0 x28 <= 0.0
 r29: +1.0 x19 -5.0 x28 >= 0.0
 r30: +1.0 x20 -100.0 x29 <= 0.0
 r31: +1.0 x20 -5.0 x29 >= 0.0
 r32: +1.0 x21 -100.0 x30 <= 0.0
 r33: +1.0 x21 -5.0 x30 >= 0.0
 r34: +1.0 x22 -100.0 x31 <= 0.0
 r35: +1.0 x22 -5.0 x31 >= 0.0
 r36: +1.0 x23 -100.0 x32 <= 0.0
 r37: +1.0 x23 -5.0 x32 >= 0.0
 r38: +1.0 x24 -100.0 x33 <= 0.0
 r39: +1.0 x24 -5.0 x33 >= 0.0
 r40: +1.0 x25 -100.0 x34 <= 0.0
 r41: +1.0 x25 -5.0 x34 >= 0.0
 r42: +1.0 x26 -100.0 x35 <= 0.0
 r43: +1.0 x26 -5.0 x35 >= 0.0
 r44: +1.0 x37 -100000.0 x36 <= 0.0
Bounds
 0.0 <= x9 <= 1.0
 0.0 <= x10 <= 1.0
 0.0 <= x11 <= 1.0
 0.0 <= x12 <= 1.0
 0.0 <= x13 <= 1.0
 0.0 <= x14 <= 1.0
 0.0 <= x15 <= 1.0
 0.0 <= x16 <= 1.0
 0.0 <= x17 <= 1.0
 0.0 <= x27 <= 1.0
 0.0 <= x28 <= 1.0
 0.0 <= x29 <= 1.0
 0.0 <= x30 <= 1.0
 0.0 <= x31 <= 1.0
 0.0 <= x32 <= 1.0
 0.0 <= x33 <= 1.0
 0.0 <= x34 <= 1.0
 0.0 <= x35 <= 1.0
 0.0 <= x36 <= 1.0
 0.0 <= x37 <= 5.0
General
 x9 x10 x11 x12 x13 x14 x15 x16 x17 x27 x28 x29 x30 x31 x32 x33 x34 x35
End
"""


@pytest.mark.parametrize(
    ("costs", "demands"),
    [
        (
            "0.513163 s0 + 35.534685 a0 + 38.222743 b0 + 0.514263 s1 + 41.48209 a1 + 42.051171 b1",
            (130, 70),
        ),
        (
            "6.776783 s0 + 39.241085 a0 + 44.570225 b0 + 3.102423 s1 + 40.105985 a1 + 42.707159 b1",
            (50, 50),
        ),
    ],
)
def test_cutoff_at_optimum_that_needs_the_tolerance(directory, costs, demands):
    model_path = directory / "model.lp"
    model_path.write_text(
        f"Minimize\n {costs}\nSubject To\n d0: 33.333333 a0 + 33.333333 b0 - s0 = {demands[0]}\n"
        f" d1: 33.333333 a1 + 33.333333 b1 - s1 + s0 = {demands[1]}\nGeneral\n a0 b0 a1 b1\nEnd\n"
    )
    cutoff = solve_model(directory, model_path)["objective"]
    job = solve_model(directory, model_path, f"--cutoff={cutoff!r}")
    assert job["status"] == "optimal", describe_result("optimal", job["status"])
    assert job["objective"] <= cutoff + 5e-7


def test_cutoff_above_rounded_optimum_has_no_solution(directory, is_control):
    model_path = directory / "model.lp"
    solution_path = directory / "plan.sol"
    model_path.write_text(MODEL)
    solve_model(directory, model_path, "--solution", solution_path)
    checked = run_shunter(directory, "check", model_path, solution_path)
    require(checked["feasible"] and checked["objective"] < 1053, f"check gave {checked}")
    job = solve_model(directory, model_path, "--cutoff", 1060 if is_control else 1053)
    assert job["status"] == "optimal", describe_result("optimal", job["status"])
