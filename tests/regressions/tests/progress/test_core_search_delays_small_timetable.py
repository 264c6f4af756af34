"""A periodic timetable of 7 rows and 19 columns stays at 0 nodes and a gap of 100% for about 40 s.

--control limits the period offsets to -10..10, which does not change the optimum.
"""

from support.solves import solve_model

MODEL = """Minimize
 cost: 0 v0 + 0 v1 + 0 v2 + 0 v3 + 0 v4 + 0 v5 + 1.7 v6 + 0 v7 + 7.2 v8 + 0 v9 + 1.5 v10 + 0 v11 + 1.8 v12
  + 0 v13 + 5.2 v14 + 0 v15 + 4.5 v16 + 0 v17 + 7.5 v18
Subject To
 r0: v0 - v4 + 30 v5 - v6 = 6
 r1: v0 - v4 + 60 v7 - v8 = 36
 r2: v2 - v4 + 60 v9 - v10 = 31
 r3: - v2 + v3 + 60 v11 - v12 = 15
 r4: - v3 + v4 - 30 v13 - v14 = 26
 r5: - v0 + v3 - 60 v15 - v16 = 43
 r6: - v0 + v1 - 30 v17 - v18 = 7
Bounds
 -inf <= v0 <= 1000000
 -inf <= v2 <= 99999
 v1 <= 60
 v3 <= 60
 v4 <= 60
 v6 <= 10000
 v8 <= 48
 v10 <= 10000
 v12 <= 48
 v14 <= 48
 v16 <= 99999
 v18 <= 48
{offset_bounds}
Generals
 v5 v7 v9 v11 v13 v15 v17
End
"""
OFFSET_BOUNDS = {
    "v5": ("-inf", 1000000),
    "v7": (0, 99999),
    "v9": (0, 99999),
    "v11": ("-inf", 99999),
    "v13": ("-inf", 99999),
    "v15": (0, 99999),
    "v17": (0, 99999),
}


def test_core_search_delays_small_timetable(directory, is_control):
    lines = [
        f" {lower and -10} <= {name} <= 10" if is_control else f" {lower} <= {name} <= {upper}"
        for name, (lower, upper) in OFFSET_BOUNDS.items()
    ]
    model_path = directory / "model.lp"
    model_path.write_text(MODEL.format(offset_bounds="\n".join(lines)))
    status = solve_model(directory, model_path, "--time-limit", 10)
    assert status["status"] == "optimal" and abs(status["objective"] - 127.5) <= 1e-6, (
        f"expected optimal at 127.5; actual {status['status']}, objective={status['objective']}, "
        f"bound={status['bound']}, node_count={status['node_count']}"
    )
