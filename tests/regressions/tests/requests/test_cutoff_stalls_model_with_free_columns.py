"""A cutoff above the optimum stalls a small model with free columns.

--control omits the cutoff.
"""

from support.base import describe_result
from support.cpu_time import solve_within_cpu_limit

MODEL = """\
Minimize
 obj: +18900000 x0 +0 x1 -16800 x2 -501600 x3 -840000 x4 +9504700 x5 -2394800 x6 +10000 x7
 +14400000 x8 +200 x9 -80000 x10 -999100 x11 +551500 x12 -16500 x13 +22529600 x14 +14098800 x15
 -323900 x16 +5300 x17 -3223200 x18 -1370400 x19 -2082000 x20 +4396800 x21 -2708200 x22 -538900
 x23 -1548300 x24 -277100 x25 +1004500 x26 +19915200 x27 +0 x28 +7694000 x29 -16440000 x30
 -1477400 x31 -7714900 x32 +8684100 x33 +2700 x34 -735600 x35 -40900 x36 +1737200 x37 +8450600 x38
 +5198000 x39
Subject To
 r0: -9 x24 -2 x13 <= -27.4
 r1: +4 x38 +800 x3 +4 x32 +9 x29 <= 2465.7
 r2: -4 x17 -4000 x21 <= -2820.0
 r3: +8 x17 +8 x7 +5000 x14 -5 x33 = 8053.7
 r4: -1 x18 -9 x33 +3 x16 <= -19.7
 r5: -7 x2 +600 x26 -1 x27 -1 x37 >= 1165.3
 r6: +2 x6 +4 x22 +6 x12 -6 x19 -5 x17 = -30.8
 r7: +8 x1 -600 x13 -6 x31 <= -2965.3
 r8: -9 x12 -900 x27 +9 x18 +8 x14 <= -2854.8
 r9: +1 x3 +6 x6 -300 x35 -9 x36 +8 x19 >= -939.1
 r10: -5 x38 +700 x18 +600 x24 +800 x20 +3 x9 <= 4451.1
 r11: -5 x33 -9 x3 -1 x22 -3 x19 = -55.4
 r12: -2 x11 +9 x19 +2000 x34 <= 41.2
 r13: +7000 x32 -5 x31 -8 x18 -7000 x29 +6 x22 <= -11206.5
 r14: -1 x27 -2000 x5 = -8003.2
 r15: +600 x37 +400 x30 -6 x13 = 1010.0
 r16: +1 x7 -200 x31 +600 x38 +6000 x8 >= 3182.4
 r17: -4 x39 +5000 x34 -900 x23 = -910.8
 r18: +9 x6 +7 x7 +6 x37 +9000 x31 +2 x11 = 51.4
 r19: +6 x39 +1000 x23 +9 x22 -5 x9 >= 1013.2
 r20: -4000 x14 -8 x18 +300 x4 +800 x12 +6 x17 = -4529.2
 r21: +3 x32 -500 x39 +8 x21 +6 x22 +700 x25 <= 286.2
 r22: -3 x33 -900 x19 = -3878.1
 r23: -7000 x12 +9 x9 <= -8360.7
 r24: -9000 x15 +200 x16 = -17540.0
 r25: -800 x27 +7 x19 <= -2528.2
 r26: -1 x34 -9000 x0 +5 x32 +7 x23 +9 x26 = -23363.0
 r27: -1 x23 -2000 x18 -3000 x22 -3000 x5 >= -22801.0
 r28: +6 x18 +1 x29 +7 x36 <= 21.3
 r29: +600 x22 +6 x18 +9000 x6 -5000 x39 = 9314.4
 r30: -2 x20 -300 x15 = -603.8
 r31: +6 x27 -600 x14 <= -938.9
 r32: +3000 x6 -8000 x30 >= -1600.6
 r33: +8 x37 -400 x10 -3 x33 = -1840.1
 r34: -3000 x33 -2000 x5 -6000 x27 -1 x25 +8 x12 <= -35290.0
 r35: -5000 x38 -9 x35 +200 x14 -9 x9 -7000 x31 <= -21243.6
 r36: -1 x27 -9 x35 +5000 x11 <= -30.9
 r37: +2 x32 +1 x11 <= 5.0
Bounds
 x0 free
 x1 >= 0
 0 <= x2 <= 5
 0 <= x3 <= 5
 x4 >= 0
 0 <= x5 <= 5
 x6 free
 x7 free
 x8 free
 x9 free
 x10 free
 0 <= x11 <= 5
 x12 free
 0 <= x13 <= 5
 x14 free
 0 <= x15 <= 5
 x16 free
 0 <= x17 <= 5
 x18 free
 x19 free
 x20 >= 0
 x21 >= 0
 0 <= x22 <= 5
 0 <= x23 <= 5
 x24 free
 x25 free
 0 <= x26 <= 5
 x27 free
 x28 free
 0 <= x29 <= 5
 x30 >= 0
 0 <= x31 <= 5
 x32 free
 x33 free
 0 <= x34 <= 5
 x35 free
 0 <= x36 <= 5
 0 <= x37 <= 5
 x38 >= 0
 x39 >= 0
General
 x2
 x3
 x5
 x11
 x13
 x15
 x17
 x22
 x23
 x26
 x29
 x31
 x34
 x36
 x37
End
"""


def test_cutoff_stalls_model_with_free_columns(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL)
    options = [] if is_control else ["--cutoff=251212846"]
    job, _ = solve_within_cpu_limit(directory, 10, model_path, "--threads", 1, *options)
    assert job["status"] == "optimal", describe_result("optimal", job["status"])
    assert abs(job["objective"] - 251212832.687) <= 0.26
