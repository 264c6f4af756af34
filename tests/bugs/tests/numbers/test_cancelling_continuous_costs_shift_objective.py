"""A cutoff below the optimum yields a better `objective` if continuous terms of 4e16 cancel.

--control scales the large costs down.
"""

from support.solves import solve_model

MODEL = """\
Minimize
 o: +1105017173191 y0 -78.47119526714674 y1 -62.43 y2 -38.29 y3
 -33.175888869714456 y4 -24.87633424389061 y5 + 1105017173191 z - 1105017173191 w
Subject To
 cap: 18 y0 + 20 y1 + 18 y2 + 20 y3 + 7 y4 + 7 y5 <= 50
 e: z >= 34590
 f: w <= 34590
Bounds
 y0 <= 100000
General
 y0
Binary
 y1 y2 y3 y4 y5
End
"""


def test_cancelling_continuous_costs_shift_objective(directory, is_control):
    text = MODEL.replace("1105017173191", "11") if is_control else MODEL
    model_path = directory / "model.lp"
    model_path.write_text(text)
    start = {f"y{index}": 0 for index in range(6)} | {"y0": 34590}
    (directory / "start.sol").write_text("".join(f"{name} {start[name]}\n" for name in start))
    options = ["--start", directory / "start.sol", "--change-penalty", 2.5]
    optimum = solve_model(directory, model_path, *options)["objective"]
    job = solve_model(directory, model_path, *options, "--cutoff", optimum - 1e-5)
    assert (job["status"], job["objective"]) == ("cutoff", None)
