"""docs/user/cli.md: the status that `solution` and `solve` print is that of the solution that they write.

With --control, the level `uncovered` has no tolerance.
"""

import re
import subprocess

from support.base import describe_result, get_binary, require

MODEL = """Minimize multi-objectives
 uncovered: Priority=2 AbsTol={}
  skip_1 + skip_2
 cost: Priority=1
  400 duty_1 + 650 duty_2
Subject To
 train_1: duty_1 + skip_1 = 1
 train_2: duty_2 + skip_2 = 1
Binaries
 duty_1 duty_2 skip_1 skip_2
End
"""


def test_status_text_hides_plan_value_of_level(directory, is_control):
    model_path, solution_path = directory / "model.lp", directory / "plan.sol"
    model_path.write_text(MODEL.format(0 if is_control else 1))
    options = ["--threads", "1", "--data-dir", directory / "data", "--solution", solution_path]
    process = subprocess.run(
        [get_binary(), "solve", model_path, *options], capture_output=True, text=True, timeout=60
    )
    require(process.returncode == 0, f"the solve failed: {process.stderr}")
    uncovered_count = solution_path.read_text().count("skip_")
    require(uncovered_count == (not is_control), f"the plan skips {uncovered_count} trains")
    line = re.search(r"uncovered:.*", process.stdout)[0]
    expected = f"the plan's value {uncovered_count}"
    assert str(uncovered_count) in re.findall(r"[\d.]+", line), describe_result(expected, line)
