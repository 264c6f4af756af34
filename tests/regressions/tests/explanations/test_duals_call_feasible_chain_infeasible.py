"""The fixed model of an `optimal` job has duals, also if they span 14 orders of magnitude.

Each period keeps a hundredth of the previous cash. With --control, there are three periods.
"""

import pytest

from support.duals import read_duals, solve_text

OBJECTIVE = " 47130.0972 x0 + 63274.2209 x1 + 85477.5534 x2 + x3"
PERIODS = [
    " r0: +7407.0583 x1 +16915.9448 x0 +0.01 x3 -1 x4 = 42407.7943",
    " r1: +17356.7014 x0 +6038.5639 x1 +0.01 x4 -1 x5 = 26658.2702",
    " r2: +14972.612 x2 +10125.3117 x1 +0.01 x5 -1 x6 = 40231.9187",
    " r3: +2688.4565 x1 +14734.2254 x2 +0.01 x6 -1 x7 = 42404.5828",
    " r4: +15450.5367 x0 +4673.1251 x2 +0.01 x7 -1 x8 = 45239.6326",
    " r5: +10514.9279 x1 +10348.4807 x0 +0.01 x8 -1 x9 = 67700.0932",
    " r6: +2266.4405 x0 +480.2371 x1 +0.01 x9 -1 x10 = 61525.0634",
    " r7: +16159.4634 x2 +6612.6819 x0 +0.01 x10 -1 x11 = 47658.5319",
    " r8: +16718.5775 x2 +866.7762 x0 +0.01 x11 -1 x12 = 41200.2065",
    " r9: +11474.3681 x1 +5456.8126 x2 +0.01 x12 -1 x13 = 11892.2947",
]
COLUMN_SECTIONS = ["Bounds", " x0 <= 9", " x1 <= 9", " x2 <= 9", "General", " x0 x1 x2", "End\n"]


def test_duals_call_feasible_chain_infeasible(directory, is_control):
    rows = PERIODS[:3] if is_control else PERIODS
    job = solve_text(
        directory, "\n".join(["Minimize", OBJECTIVE, "Subject To", *rows, *COLUMN_SECTIONS])
    )
    objective, duals, _ = read_duals(directory)
    assert objective == pytest.approx(job["objective"], rel=1e-9)
    # The cash is 0 after the period r6.
    expected = {f"r{index}": 100 ** (index + 1) for index in range(7)}
    assert is_control or duals == pytest.approx(expected)
