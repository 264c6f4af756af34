"""`--relax-rows` without a penalty must prove the least violation of a model with 3 wide integer columns.

With --control, the penalty is 1e4.
"""

from support.cpu_time import solve_within_cpu_limit

CPU_SECONDS = 10
MODEL = """\
Min
 6.4 x0 + 3.5 x1 + 4.7 x2
st
 g0: +3.2 x0 +54.0 x1 +51.0 x2 <= 9339812
 g1: -9.0 x0 +58.0 x1 +5.8 x2 = 3170374
 g2: -1.3 x0 +79.0 x1 -1.4 x2 <= 7219105
 g3: -29.0 x0 +5.6 x1 +81.0 x2 = 7427463
Bounds
 x0<=1e7
 x1<=1e7
 x2<=1e7
Generals
 x0 x1 x2
End
"""


def test_default_penalty_stalls_wide_integers(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL)
    options = ["--relax-rows", "*=1e4" if is_control else "*", "--threads", 1]
    job, _ = solve_within_cpu_limit(directory, CPU_SECONDS, model_path, *options)
    assert job["status"] == "optimal", [job[key] for key in ("objective", "bound", "node_count")]
