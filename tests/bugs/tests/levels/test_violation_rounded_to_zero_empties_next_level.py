"""A least violation that is within the rounding error of a plan leaves the cost level its optimum."""

import pytest

from support.commands import require_success, run_shunter

# The component has more nonzeros than a completion solves to optimality.
CHAIN_LENGTH = 2500


@pytest.mark.xfail(
    reason="No exact point meets the limit 0, so the cost level keeps its first plan",
    raises=AssertionError,
    strict=False,
)
def test_violation_rounded_to_zero_empties_next_level(directory):
    # `w0` is 3e-16, by which `lower` contradicts `upper`. Longer numbers would get an allowance.
    rows = [f"scale{i}: 10000 w{i} - w{i + 1} = 0" for i in range(4)]
    rows += [f"chain{i}: y{i} - y{i + 1} = 0" for i in range(CHAIN_LENGTH)]
    rows += ["lower: y0 + z - w0 >= 1", f"upper: y{CHAIN_LENGTH} + z <= 1"]
    rows += ["open_y: y0 - 5 b <= 0", "open_z: z - 5 c <= 0"]
    lines = ["Minimize", "10 b + 3 c + y0 + 2 z", "Subject To", *rows]
    path = directory / "model.lp"
    path.write_text("\n".join([*lines, "Bounds", "w4 = 3", "Binary", "b c", "End", ""]))
    result = require_success(run_shunter("solve", path, "--relax-rows", "*"))
    assert result["objective"] == pytest.approx(5, abs=1e-6)
