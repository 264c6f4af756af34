"""A4, U6: with an objective lattice, the noise of the incumbent becomes part of the reported bound.

With --control, the exact optimum is the start, so the incumbent has no noise.
"""

import pytest

from support.audits import export_audit, run_audit_checker
from support.base import describe_result, require
from support.commands import try_shunter

OPTIMUM = 1374
OPTIMAL_SOLUTION = (
    "=obj= 1374\nb0_0 17\ns0_1 79\ny0_1 1\ns0_2 42\ns1_0 49\ny1_0 1\ns1_2 41\ny1_2 1\n"
    "x0_1 150\nx1_0 99\nx1_2 102\n"
)
LOT_SIZING_MODEL = """\
Minimize
 obj: 1 s0_0 + 302 y0_0 + 5 b0_0 + 2 s0_1 + 354 y0_1 + 6 b0_1 + 3 s0_2 + 167 y0_2 + 6 b0_2 + 2 s0_3 + 327 y0_3 + 6 b0_3 + 2 s1_0 + 289 y1_0 + 5 b1_0 + 2 s1_1 + 275 y1_1 + 6 b1_1 + 2 s1_2 + 182 y1_2 + 9 b1_2 + 1 s1_3 + 333 y1_3 + 4 b1_3
Subject To
 r0: x0_0 - s0_0 + b0_0 = 17
 r1: x0_0 - 151 y0_0 <= 0
 r2: x0_1 - s0_1 + b0_1 + s0_0 - b0_0 = 54
 r3: x0_1 - 151 y0_1 <= 0
 r4: x0_2 - s0_2 + b0_2 + s0_1 - b0_1 = 37
 r5: x0_2 - 151 y0_2 <= 0
 r6: x0_3 - s0_3 + s0_2 - b0_2 = 42
 r7: x0_3 - 151 y0_3 <= 0
 r8: x1_0 - s1_0 + b1_0 = 50
 r9: x1_0 - 202 y1_0 <= 0
 r10: x1_1 - s1_1 + b1_1 + s1_0 - b1_0 = 49
 r11: x1_1 - 202 y1_1 <= 0
 r12: x1_2 - s1_2 + b1_2 + s1_1 - b1_1 = 61
 r13: x1_2 - 202 y1_2 <= 0
 r14: x1_3 - s1_3 + s1_2 - b1_2 = 41
 r15: x1_3 - 202 y1_3 <= 0
 r16: 1 x0_0 + 1 x1_0 <= 160
 r17: 1 x0_1 + 1 x1_1 <= 160
 r18: 1 x0_2 + 1 x1_2 <= 160
 r19: 1 x0_3 + 1 x1_3 <= 160
Binary
 y0_0 y0_1 y0_2 y0_3 y1_0 y1_1 y1_2 y1_3
End
"""


@pytest.fixture
def audited_solve(directory, is_control):
    model_path, solution_path = directory / "model.lp", directory / "optimal.sol"
    model_path.write_text(LOT_SIZING_MODEL)
    solution_path.write_text(OPTIMAL_SOLUTION)
    verdict = try_shunter("check", model_path, solution_path)
    require(verdict["feasible"] and verdict["objective"] == OPTIMUM, f"`check` gives {verdict}")
    return export_audit(directory, model_path, *(["--start", solution_path] if is_control else []))


def test_noisy_incumbent_raises_lattice_bound(audited_solve):
    bound = audited_solve[0]["bound"]
    assert bound <= OPTIMUM, describe_result(f"a bound of at most {OPTIMUM}", bound)


def test_audit_refutes_optimum_of_noisy_incumbent(audited_solve):
    exit_code, message = run_audit_checker(audited_solve[1])
    assert exit_code == 0, describe_result("the checker confirms the optimum", message)
