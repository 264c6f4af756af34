"""J8: the same command resumes a `--data-dir` that commit 6533434 wrote.

That commit wrote each fixture with `solve NAME.mps --threads 1 --data-dir NAME --time-limit 0.2`.
The row `hours` has RHS 7.1 and RANGES 1.2 in `decimal_range`, and 7 and 1 in `integer_range`.
"""

import json
import shutil
import subprocess
from pathlib import Path

from support.base import describe_result, get_binary

FIXTURE_DIRECTORY = Path(__file__).parent / "data/upgrade_refuses_unchanged_model"


def test_upgrade_refuses_unchanged_model(directory, is_control):
    name = "integer_range" if is_control else "decimal_range"
    shutil.copytree(FIXTURE_DIRECTORY / name, directory / "state")
    command = [get_binary(), "solve", FIXTURE_DIRECTORY / f"{name}.mps", "--threads", "1"]
    command += ["--data-dir", directory / "state", "--time-limit", "0.2", "--json", "--quiet"]
    output = json.loads(subprocess.run(command, capture_output=True, timeout=120).stdout)
    assert output.get("objective") is not None, describe_result("the solve resumes", output)
