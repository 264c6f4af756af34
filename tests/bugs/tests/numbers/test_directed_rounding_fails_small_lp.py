"""An LP with 9 variables and event times of 9e9 ends as `failed`.

--control uses event times of 1.7e9.
"""

from support.solves import solve_model

MODEL = """\
min
35.1 f0 - 35.1 b0 + 29 y0 + 36.5 f1 - 36.5 b1 + 103 y1 + 52.0 f2 - 52.0 b2 + 31 y2
st
7 f0 - 7 b0 + 0.87 y0 >= 57.12
7 f1 - 7 b1 + 0.18 y1 >= 93.48
b1 - f0 >= 0.3
60 f2 - 60 b2 + 0.5 y2 >= 55.06
b2 - f1 >= 0.3
y0 + y1 + y2 <= 1
bounds
9000000000 <= b0 <= 9000086400
9000000000 <= f0 <= 9000086400
9000000000 <= b1 <= 9000086400
9000000000 <= f1 <= 9000086400
9000000000 <= b2 <= 9000086400
9000000000 <= f2 <= 9000086400
end
"""

UNDERCUT_MODEL = """\
min
70.0 f0 - 70.0 b0 + 17 y0 + 17.9 f1 - 17.9 b1 + 15 y1
st
60 f0 - 60 b0 + 0.34 y0 >= 7.78
1 f1 - 1 b1 + 0.73 y1 >= 2.37
b1 - f0 >= 0.3
y0 + y1 <= 1
bounds
90000000000 <= b0 <= 90000086400
90000000000 <= f0 <= 90000086400
90000000000 <= b1 <= 90000086400
90000000000 <= f1 <= 90000086400
end
"""

OVERSHOOT_MODEL = """\
min
35.0 f0 - 35.0 b0 + 64 y0 + 71.6 f1 - 71.6 b1 + 77 y1
+ 1.9 f2 - 1.9 b2 + 68 y2
st
3 f0 - 3 b0 + 0.59 y0 >= 96.68
7 f1 - 7 b1 + 0.59 y1 >= 96.44
b1 - f0 >= 0.3
1 f2 - 1 b2 + 0.66 y2 >= 27.4
b2 - f1 >= 0.3
y0 + y1 + y2 <= 1
bounds
900000000000 <= b0 <= 900000086400
900000000000 <= f0 <= 900000086400
900000000000 <= b1 <= 900000086400
900000000000 <= f1 <= 900000086400
900000000000 <= b2 <= 900000086400
900000000000 <= f2 <= 900000086400
end
"""


def test_directed_rounding_fails_small_lp(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL.replace("90000", "17000") if is_control else MODEL)
    job = solve_model(directory, model_path)
    assert job["status"] == "optimal", [job[key] for key in ("status", "objective", "bound")]
    assert job["bound"] <= 35.1 * 57.12 / 7 + 36.5 * 93.48 / 7 + 52 * 55.06 / 60


def test_directed_rounding_stops_at_exact_objective(directory):
    model_path = directory / "model.lp"
    model_path.write_text(OVERSHOOT_MODEL)
    assert solve_model(directory, model_path)["status"] == "optimal"


def test_rounded_optimum_below_bound_stalls_job(directory):
    model_path = directory / "model.lp"
    model_path.write_text(UNDERCUT_MODEL)
    assert solve_model(directory, model_path, "--time-limit", 6)["status"] == "optimal"
