"""`--fix` of a complete solution that `check` accepts is `infeasible`, with a value of 63.000001 beside a total of 1e9.

--control uses 63.000002, which is no margin and violates the row twice as much.
"""

from support.solves import check_witness, solve_model, write_solution

MODEL = """\
Minimize
 total
Subject To
 base + 0.3333333333333333 amount - total = 0
End
"""


def test_complete_fix_with_margin_and_large_total_is_infeasible(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL)
    amount = "63.000002" if is_control else "63.000001"
    values = {"base": "973932680.3", "amount": amount, "total": "973932701.3"}
    expected = check_witness(directory, model_path, values)
    job = solve_model(directory, model_path, "--fix", write_solution(directory / "fix.sol", values))
    assert (job["status"], job["objective"]) == ("optimal", expected)
