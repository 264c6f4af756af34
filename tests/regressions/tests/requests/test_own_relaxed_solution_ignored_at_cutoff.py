"""With --relax-rows, a job's solution is ignored as a start if its objective is the cutoff."""

from support.base import describe_result
from support.commands import require_success, run_shunter

MODEL = """\
Minimize
 obj: +491590.0 y0 +16.453 f0_0 +13.416 f0_1 +165370.0 y1 +10.312 f1_0 +5.75 f1_1 +184660.0 y2
 +17.343 f2_0 +8.251 f2_1 +1671010.0 y3 +5.984 f3_0 +14.031 f3_1 +352660.0 y4 +15.589 f4_0 -19.418
 f4_1 +184100.0 y5 +1.077 f5_0 +4.704 f5_1
Subject To
 dem0: +1.1 f0_0 +1 f1_0 +2.132 f2_0 +1 f3_0 +2.605 f4_0 +1 f5_0 = 16.554
 dem1: +1 f0_1 +1 f1_1 +0.874 f2_1 +1 f3_1 +1 f4_1 +1 f5_1 = 23.39
 cap0: +1.583 f0_0 +1.614 f0_1 -2.574 y0 <= 0
 cap1: +1 f1_0 +1.168 f1_1 -2.759 y1 <= 0
 cap2: +1 f2_0 +2.444 f2_1 -8.02 y2 <= 0
 cap3: +1 f3_0 +1 f3_1 -4.202 y3 <= 0
 cap4: +1 f4_0 +1.154 f4_1 -6.376 y4 <= 0
 cap5: +1.476 f5_0 +1 f5_1 -7.704 y5 <= 0
Bounds
 y0 <= 2
 y1 <= 1
 y2 <= 1
 y3 <= 1
 y4 <= 1
 y5 <= 1
Generals
 y0 y1 y2 y3 y4 y5 f3_1
End
"""


def test_own_relaxed_solution_ignored_at_cutoff(directory, is_control):
    model_path, solution_path = directory / "model.lp", directory / "plan.sol"
    model_path.write_text(MODEL)
    command = ["solve", model_path, "--relax-rows", "dem*", "--threads", 1]
    objective = require_success(run_shunter(*command, "--solution", solution_path))["objective"]
    cutoff = objective + 1 if is_control else objective
    job = require_success(run_shunter(*command, "--start", solution_path, f"--cutoff={cutoff!r}"))
    assert job["start"]["outcome"] != "ignored", describe_result("accepted", job["start"])
