"""With the default penalty and a cutoff, a feasible model of 24 columns needs 160,000 nodes."""

from support.base import describe_result
from support.cpu_time import solve_within_cpu_limit

CPU_SECONDS = 20
MODEL = """\
Maximize
 obj: -153.3 y0 -13.2 f0_0 -17.7 f0_1 -18.0 f0_2 -6.2 f0_3 -16.9 f0_4 -15.5 f0_5 -5.8 f0_6 -143.0
 y1 -19.1 f1_0 -1.5 f1_1 +9.0 f1_2 +7.2 f1_3 -4.9 f1_4 +17.0 f1_5 -16.5 f1_6 -16.8 y2 -6.7 f2_0
 -19.8 f2_1 -15.3 f2_2 -10.0 f2_3 -2.2 f2_4 -16.0 f2_5 +6.8 f2_6 -1000000.0
Subject To
 dem0: +1.2 f0_0 +1 f1_0 +1 f2_0 = 68.0
 dem1: +1 f0_1 +0.6 f1_1 +2.1 f2_1 >= 135.0
 dem2: +1.1 f0_2 +1 f1_2 +1 f2_2 = 15.0
 dem3: +1 f0_3 +1 f1_3 +1 f2_3 >= 171.0
 dem4: +1 f0_4 +1 f1_4 +1.4 f2_4 >= 234.0
 dem5: +1.9 f0_5 +1.9 f1_5 +1 f2_5 >= 271.0
 dem6: +2.0 f0_6 +2.1 f1_6 +1.0 f2_6 = 47.0
 cap0: +2.7 f0_0 +1 f0_1 +1.2 f0_2 +2.2 f0_3 +1 f0_4 +1 f0_5 +1 f0_6 -398.1 y0 <= 0
 cap1: +1 f1_0 +1 f1_1 +2.8 f1_2 +2.3 f1_3 +1 f1_4 +1 f1_5 +1 f1_6 -102.3 y1 <= 0
 cap2: +1 f2_0 +1 f2_1 +1 f2_2 +1 f2_3 +1 f2_4 +2.2 f2_5 +1.9 f2_6 -284.8 y2 <= 0
Bounds
 y0 <= 2
 y1 <= 1
 y2 <= 1
Generals
 y0 y1 y2 f0_1 f0_4 f1_0 f2_5
End
"""


def test_default_penalty_slows_small_model(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL)
    pattern = "dem*=1e7" if is_control else "dem*"
    # The optimum is -1002910.49, so the cutoff is not tight.
    options = ["--relax-rows", pattern, "--cutoff=-1002911", "--threads", 1]
    job, _ = solve_within_cpu_limit(directory, CPU_SECONDS, model_path, *options)
    actual = [job[key] for key in ("status", "objective", "bound", "node_count")]
    is_quick = job["status"] == "optimal" and job["node_count"] <= 1000
    assert is_quick, describe_result("optimal within 1,000 nodes", actual)
