"""An unrelated row with the side 0.150001 keeps a model of four integers from ending.

--control uses the side 0.15.
"""

from support.solves import solve_model

MODEL = """Minimize
 cost: -5.1 a + 4.5 b + 0.9 c - 2 d + share
Subject To
 r0: -4.8 a - 1.5 b - 0.3 c - 1.5 d >= -22.1
 r1: 0.3 a + b + 0.1 d >= -2.5
 r2: -0.3 c + 0.1 d >= -4.1
 r3: -2.4 a + b - 1.5 c - 0.3 d >= -29.5
 r4: -0.4 a + 0.5 c - 0.3 d >= -1.5
 r5: 0.5 b - 1.5 c + 0.1 d >= -14.7
 unrelated: share + flag >= {side}
Bounds
 a free
 -4 <= b <= -2
 -inf <= c <= 8
 d free
 share <= 1
General
 a b c d
Binary
 flag
End
"""
EXPECTED_OBJECTIVE, TIME_LIMIT_SECONDS = -44.8, 30


def test_strict_row_makes_unrelated_search_endless(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL.format(side="0.15" if is_control else "0.150001"))
    status = solve_model(directory, model_path, "--time-limit", TIME_LIMIT_SECONDS)
    assert status["status"] == "optimal" and abs(status["objective"] - EXPECTED_OBJECTIVE) < 1e-5, (
        f"expected optimal at {EXPECTED_OBJECTIVE}; actual {status['status']}, "
        f"objective={status.get('objective')}, bound={status.get('bound')}"
    )
