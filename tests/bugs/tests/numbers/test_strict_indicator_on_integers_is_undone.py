"""`solve` undoes a strict inequality of an indicator on integer columns, and `check` refuses its solution.

--control states the side 1.50001 instead of 1.500001, which admits the same points.
"""

from support.solves import run_shunter, solve_model

MODEL = """Minimize
 cost: a - 100 z
Subject To
 above: z = 1 -> 0.02 a >= {side}
Bounds
 a <= 1000
Generals
 a
Binaries
 z
End
"""


def test_strict_indicator_on_integers_is_undone(directory, is_control):
    model_path, solution_path = directory / "model.lp", directory / "plan.sol"
    model_path.write_text(MODEL.format(side="1.50001" if is_control else "1.500001"))
    status = solve_model(directory, model_path, "--solution", solution_path)
    checked = run_shunter(directory, "check", model_path, solution_path)
    count = solve_model(directory, model_path, "--count")["solution_count"]
    # z = 0 has 1001 points, and z = 1 those with a from 76 to 1000.
    actual = (status["objective"], checked["feasible"], count)
    assert actual == (-24, True, 1926), (
        f"expected (objective, feasible, solution_count) = (-24, True, 1926); actual {actual}"
    )
