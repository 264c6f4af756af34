"""A model with a strict inequality fails without a solution, if other sides carry floating-point noise.

--control replaces the unrelated side 0.150001 by 0.15.
"""

from support.base import describe_result
from support.solves import check_witness, solve_model

MODEL = """\
Minimize
 obj: - 6.6 x0 - 100799.4 x1 + 337498.96 x2 + 5.77 x3 + 627502.51 x4 - 365997.83 x5 - 165197.61 x6 - 751001.04 x7
 + 3.145 x8 - 340097.07 x9 - 131502.56 x10 + 0.345 x11 - 1.208 x12 + 7.276 x13 - 246600.49 x14 + 5.756 x15
 + 240000.61 x16 + 3.342 x17 + 244699.99 x18 + 167499.69 x19 + 1 x20 + 1 x21
Subject To
 r2: - 1.71 x3 - 281000 x2 >= -1150462.0789999997
 r3: - 253000 x19 + 0.46 x3 <= -1257881.546
 r5: + 1.58 x15 - 185000 x5 - 204000 x6 + 69000 x18 + 1.04 x13 = 809105.7440000001
 r6: + 172000 x5 - 0.81 x3 - 131000 x7 = -364534.669
 r7: - 157000 x10 - 116000 x6 = -744000
 r8: - 61000 x2 + 143000 x10 + 2.64 x0 - 80000 x6 - 251000 x4 <= 851489.08
 r9: + 0.95 x17 + 2.45 x3 + 230000 x18 >= 1068049.035
 r11: + 175000 x9 - 0.2 x11 - 267000 x5 - 2.04 x17 <= -425245.496
 r13: + 166000 x9 + 1.36 x17 <= 818930.8640000001
 r15: + 1.85 x8 + 1.37 x12 - 230000 x7 + 1.14 x13 - 154000 x18 = -135933.928
 r16: - 2.5 x8 + 1.43 x17 + 283000 x4 + 225000 x7 + 0.84 x12 = 2722556.95
 r17: + 73000 x14 - 80000 x16 + 5000 x2 + 120000 x7 + 149000 x9 = 697000
 r18: - 165000 x18 - 23000 x14 + 0.51 x17 + 162000 x9 >= -57400.92600000001
 r20: + 1 x20 + 5 x21 >= 0.150001
Bounds
 -inf <= x0 <= +inf
 0 <= x1 <= 5
 0 <= x2 <= 5
 -inf <= x3 <= +inf
 0 <= x4 <= 5
 0 <= x5 <= 5
 0 <= x6 <= 5
 0 <= x7 <= 5
 -inf <= x8 <= +inf
 0 <= x9 <= 5
 0 <= x10 <= 5
 0 <= x11 <= 1000000
 -inf <= x12 <= +inf
 0 <= x13 <= +inf
 0 <= x14 <= 5
 0 <= x15 <= 1000000
 0 <= x16 <= 5
 -inf <= x17 <= +inf
 0 <= x18 <= 5
 0 <= x19 <= 5
 0 <= x20 <= 10
 0 <= x21 <= 1
General
 x1
 x2
 x4
 x5
 x6
 x7
 x9
 x10
 x14
 x16
 x18
 x19
 x21
End
"""
WITNESS = {f"x{column}": "0" for column in range(22)} | {
    "x0": "228594.34848484854",
    "x1": "5",
    "x2": "4",
    "x3": "15474.900000000003",
    "x5": "1",
    "x6": "1",
    "x7": "4",
    "x8": "-150386.91517975504",
    "x9": "2",
    "x10": "4",
    "x12": "1112614.5000602535",
    "x14": "3",
    "x15": "627282.1164556959",
    "x16": "4",
    "x17": "358037.3999999999",
    "x18": "3",
    "x19": "5",
    "x20": "0.15000099999999997",
}


def test_strict_model_with_noisy_side_fails(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL.replace("0.150001", "0.15") if is_control else MODEL)
    expected = check_witness(directory, model_path, WITNESS)
    job = solve_model(directory, model_path)
    actual = {field: job.get(field) for field in ("status", "objective", "detail")}
    assert job["status"] == "optimal" and job["objective"] <= expected + 1e-3, describe_result(
        f"optimal at {expected}, which check accepts", actual
    )
