"""U6, U7: the audit checker lacks the documented rounding allowance of a row with large terms.

With --control, the row's side is 1,000 times smaller.
"""

from support.audits import assert_not_refuted, export_audit
from support.base import require
from support.commands import try_shunter

MODEL = """\
Minimize
 obj: x + 5 y
Subject To
 demand: {coefficient} x + y = {side}
Binary
 y
End
"""


def test_audit_refutes_solution_with_large_row(directory, is_control):
    model_path, solution_path = directory / "model.lp", directory / "model.sol"
    for coefficient in 0.3, 0.7, 1.1, 1.3:
        for side in 17, 29, 31, 59:
            side *= 10**6 if is_control else 10**9
            model_path.write_text(MODEL.format(coefficient=coefficient, side=side))
            _, export_path = export_audit(directory, model_path, "--solution", solution_path)
            verdict = try_shunter("check", model_path, solution_path)
            require(verdict["feasible"], f"`check` gives {verdict}")
            assert_not_refuted(export_path)
