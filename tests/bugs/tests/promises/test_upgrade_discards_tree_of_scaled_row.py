"""P3: the upgrade discards the tree and the bound of a job that has an integer row with a margin in a
coefficient, such as `x0 + x1 + x2 + 1.000001 x3 <= 3`. It only multiplies that row by 10.

Commit 6533434 wrote each fixture with `solve NAME.lp --threads 1 --data-dir NAME --time-limit 1.5`.
With --control, the coefficient is 1.00001.
"""

import shutil
from pathlib import Path

from support.base import describe_result, require
from support.commands import require_success, run_shunter

DATA_DIRECTORY = Path(__file__).parent / "data/upgrade_discards_tree_of_scaled_row"


def test_upgrade_discards_tree_of_scaled_row(directory, is_control):
    name = "control" if is_control else "margin"
    state = shutil.copytree(DATA_DIRECTORY / name, directory / name)
    before = require_success(run_shunter("recover", "--data-dir", state))["jobs"][0]
    require(before["uncertified_bound_count"] == 0, "the fixture has an uncertified bound")
    options = ["--threads", 1, "--data-dir", state, "--time-limit", 0.02]
    after = require_success(run_shunter("solve", DATA_DIRECTORY / f"{name}.lp", *options))
    assert after["bound"] is not None and after["bound"] <= before["bound"], describe_result(
        f"a bound of at most {before['bound']}", after["bound"]
    )
