"""J7: the rule search for a stored job with `--fix` ignores SIGTERM, and replaces a valid job.

6533434 stopped the job before presolve. Its first solution takes one thread over 10 s.
With --control, the job is a new one.
"""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from support.base import get_binary, require
from support.commands import run_shunter, try_shunter

DATA_DIRECTORY = Path(__file__).parent / "data/upgrade_rule_search_blocks_fixed_job"


@pytest.fixture
def solve_arguments(directory, is_control):
    arguments = ["solve", DATA_DIRECTORY / "model.lp", "--fix", DATA_DIRECTORY / "fix.sol"]
    arguments += ["--threads", "1", "--data-dir", directory / "job"]
    if is_control:
        try_shunter(*arguments, "--time-limit", 0)
    else:
        shutil.copytree(DATA_DIRECTORY / "stopped_job", directory / "job")
    return arguments


def test_upgrade_rule_search_blocks_fixed_job(solve_arguments):
    command = [get_binary(), *solve_arguments, "--json"]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) as process:
        require(any("Resuming" in line for line in process.stderr), "the job is not resumed")
        process.terminate()
        result = json.loads(process.communicate(timeout=60)[0])
    assert (process.returncode, result.get("status")) == (0, "cancelled"), result


@pytest.mark.xfail(reason="The rule search times out", raises=AssertionError, strict=False)
def test_upgrade_rule_search_replaces_valid_job(solve_arguments):
    assert run_shunter(*solve_arguments, "--time-limit", 1)["job_id"] == "1"
