"""A least violation that is within the rounding error of a plan leaves the later levels their optima."""

import pytest

from support.commands import require_success, run_shunter

# The component has more nonzeros than a completion solves to optimality.
CHAIN_LENGTH = 2500


def solve_relaxed_model(directory, objective, further_rows=(), time_limits=()):
    # `w0` is 3e-16, by which `lower` contradicts `upper`. Longer numbers would get an allowance.
    rows = [f"scale{i}: 10000 w{i} - w{i + 1} = 0" for i in range(4)]
    rows += [f"chain{i}: y{i} - y{i + 1} = 0" for i in range(CHAIN_LENGTH)]
    rows += ["lower: y0 + z - w0 >= 1", f"upper: y{CHAIN_LENGTH} + z <= 1"]
    rows += ["open_y: y0 - 5 b <= 0", "open_z: z - 5 c <= 0"]
    lines = [objective, "Subject To", *rows, *further_rows]
    path = directory / "model.lp"
    path.write_text("\n".join([*lines, "Bounds", "w4 = 3", "Binary", "b c", "End", ""]))
    arguments = ["solve", path, "--relax-rows", "*", "--data-dir", directory / "data"]
    for seconds in time_limits:
        run_shunter(*arguments, "--time-limit", seconds)
    return require_success(run_shunter(*arguments))


def test_violation_rounded_to_zero_empties_next_level(directory):
    result = solve_relaxed_model(directory, "Minimize\n10 b + 3 c + y0 + 2 z")
    assert result["objective"] == pytest.approx(5, abs=1e-6)


# Near its time limit, a job has little time for the completions of a switch.
@pytest.mark.parametrize("time_limits", [(), (0.4, 0.8, 1.2, 1.6, 2)], ids=["unlimited", "resumed"])
def test_violation_of_guided_plan_empties_next_level(directory, time_limits):
    # With 50,000 nonzeros, the violation has a guide. That takes the costs of `second`.
    rows = [" + ".join(f"p{i}_{j}" for j in range(100)) + " >= 1" for i in range(500)]
    objective = (
        "Minimize multi-objectives\n first: Priority=2\n 10 b + 3 c\n"
        " second: Priority=1\n - 10 b - 3 c + y0 + 2 z"
    )
    result = solve_relaxed_model(directory, objective, rows, time_limits)
    objectives = [level["objective"] for level in result["levels"]]
    assert objectives == pytest.approx([0, 3, -1], abs=1e-6)
