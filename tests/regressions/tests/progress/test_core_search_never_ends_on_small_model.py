"""A model of 4 rows and 8 columns never leaves the root. `--control` uses the constant 1,000."""

from support.solves import solve_model

MODEL = """Minimize
 cost: - a + 9 c + 3 d - 4 e - 11 s
Subject To
 r0: 2 b + 0.5 d <= {0}.5
 r1: a - e + {big_m} s + g = {1}.1
 r2: 0.5 c - 3 e + h = {big_m}
 r3: - b + c - d <= 5
Bounds
 -3 <= a <= 5
 d >= 1
 e <= 2
 h >= 1
General
 b c d e
Binary
 s
End
"""
OPTIMUM = -15.1
TIME_LIMIT_SECONDS = 30


def test_core_search_never_ends_on_small_model(directory, is_control):
    big_m = 1000 if is_control else 1000000
    model_path = directory / "big_m.lp"
    model_path.write_text(MODEL.format(big_m + 3, big_m - 3, big_m=big_m))
    result = solve_model(directory, model_path, "--time-limit", TIME_LIMIT_SECONDS)
    is_kept = result.get("status") == "optimal" and abs(result["objective"] - OPTIMUM) < 1e-4
    actual = (
        f"{result.get('status')} bound={result.get('bound')} node_count={result.get('node_count')}"
    )
    assert is_kept, f"expected optimal {OPTIMUM} within {TIME_LIMIT_SECONDS} s; actual {actual}"
