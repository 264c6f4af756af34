"""J21: a repeated `solve` with `--fix` reports its accepted start as violated and `ignored`.

The start omits the column of the objective constant. With --control, it lists that column.
"""

from support.commands import try_shunter

MODEL = """\
Minimize
 x + 2 y + 7 ONE_VAR_CONSTANT
Subject To
 demand: x + y >= 3
Bounds
 ONE_VAR_CONSTANT = 1
Generals
 x y
End
"""


def test_repeated_fixed_solve_ignores_accepted_start(directory, is_control):
    start_text = "=obj= 6\ny 3\n" + ("ONE_VAR_CONSTANT 1\n" if is_control else "")
    for name, text in [("model.lp", MODEL), ("fix.sol", "x 0\n"), ("start.sol", start_text)]:
        (directory / name).write_text(text)
    options = ["--fix", directory / "fix.sol", "--start", directory / "start.sol"]
    options += ["--time-limit", 0, "--threads", 1, "--data-dir", directory / "job"]
    for _ in range(2):
        job = try_shunter("solve", directory / "model.lp", *options)
        assert job["start"]["outcome"] == "accepted"
