"""On a job with `--fix`, `update` and `resume` take a constant that a new start omits as 0.

`submit` accepts the same start. With --control, the start lists the column of the constant.
"""

import pytest

from support.base import require
from support.cluster import Cluster
from support.commands import require_success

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


@pytest.mark.parametrize("command", ["update", "resume"])
def test_new_start_of_fixed_job_omits_constant(directory, is_control, command):
    start_text = "=obj= 6\ny 3\n" + ("ONE_VAR_CONSTANT 1\n" if is_control else "")
    for name, text in [("model.lp", MODEL), ("fix.sol", "x 0\n"), ("start.sol", start_text)]:
        (directory / name).write_text(text)
    model_arguments = [directory / "model.lp", "--fix", directory / "fix.sol"]
    start_arguments = ["--start", directory / "start.sol"]
    with Cluster(directory, 1) as cluster:
        cluster.bootstrap_cluster()
        job = require_success(cluster.run_command("submit", *model_arguments, *start_arguments))
        require(job["start"]["outcome"] == "accepted", "submit did not accept the start")
        job_id = cluster.submit_job(*model_arguments)
        if command == "resume":
            require_success(cluster.run_command("cancel", job_id))
        job = require_success(cluster.run_command(command, job_id, *start_arguments))
        assert job["start"]["outcome"] == "accepted", job["start"]
