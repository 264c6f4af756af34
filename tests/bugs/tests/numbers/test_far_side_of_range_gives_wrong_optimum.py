"""P1, A5: a redundant side of a range row, from 1e16 to 9.2e18, gives a wrong optimum or a false
`infeasible` if the row has a fixed column.

With --control, that side is 1e9, which is redundant too.
"""

import pytest

from support.command_cluster import run_shunter

# The model, its far side, the options and the optimum.
CASES = {
    "false_infeasible": (
        """Minimize
 obj: -3.41 x0 + 8 x1 + 0.4 x2 - 3.1 x3 - 5 x4
Subject To
 r0: -{side} <= - x2 + 1.21 x1 + 5 x0 <= 12.32
 r1: -{side} <= x4 + x2 - 1.03 x1 - 2 x0 <= 1
 r2: 9 <= 4 x3 + 3 x4 + 3.6 x0 - 1.9 x1 <= {side}
Bounds
 x0 <= 6
 x1 = 2
 x2 <= 20
 x3 <= 1
 x4 <= 1000
General
 x0 x1 x2 x3
End
""",
        9.2e18,
        [],
        -23.82,
    ),
    "wrong_optimum": (
        """Minimize
 obj: -5.3 x0 + 1.3 x1
Subject To
 r0: -{side} <= x1 + x0 <= 3.79
 r1: -{side} <= 2 x0 + 3 x1 <= 1
 r2: 10.76 <= 0.82 x1 + 0.3 x0 <= {side}
Bounds
 x0 <= 3
 x1 = 1
General
 x0 x1
End
""",
        1e16,
        ["--relax-rows", "*=2.5"],
        28.525,
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_far_side_of_range_gives_wrong_optimum(directory, is_control, name):
    text, side, options, optimum = CASES[name]
    path = directory / "model.lp"
    path.write_text(text.format(side=1e9 if is_control else side))
    job = run_shunter("solve", path, "--threads", 1, *options)
    assert (job.get("status"), job.get("objective")) == ("optimal", pytest.approx(optimum))
