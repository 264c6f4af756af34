"""`--count` on a bounded polygon whose columns have no upper bound. `--control` adds a redundant one."""

from support.solves import solve_model

MODEL = """Minimize
 cost: x + y
Subject To
 first: x - y <= 2
 second: 2 y - x <= 5
Bounds
 x <= {upper}
General
 x y
End
"""
EXPECTED_COUNT = sum(x - y <= 2 and 2 * y - x <= 5 for x in range(100) for y in range(100))


def test_count_fails_without_upper_bounds(directory, is_control):
    model_path = directory / "polygon.lp"
    model_path.write_text(MODEL.format(upper=1000 if is_control else "inf"))
    result = solve_model(directory, model_path, "--count", "--time-limit", 20)
    is_counted = result.get("status") == "counted" and result["solution_count"] == EXPECTED_COUNT
    is_refused = result.get("error") == "bad_input" and not is_control
    actual = f"{result.get('status') or result.get('error')} solution_count={result.get('solution_count')}"
    assert is_counted or is_refused, (
        f"expected counted with {EXPECTED_COUNT}, or a refusal; actual {actual}"
    )
