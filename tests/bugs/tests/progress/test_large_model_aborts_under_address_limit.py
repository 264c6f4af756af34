"""docs/cli.md, Errors and exit codes: `solve` prints one JSON object, also without enough memory.

With --control, the address space has no limit.
"""

import os
import subprocess

import pytest

from support.base import get_binary, require_programs
from support.commands import parse_result, require_success, run_shunter


@pytest.mark.xfail(reason="The default memory limit never refuses presolve", strict=True)
def test_large_model_aborts_under_address_limit(directory, is_control):
    require_programs("prlimit")
    path = directory / "rail.mps"
    require_success(run_shunter("generate", "rail", "--variables", 200000, "--output", path))
    limits = ["--core=0", *([] if is_control else ["--as=500000000"])]
    arguments = ["--json", "--quiet", "solve", path, "--threads", "1", "--gap", "1"]
    process = subprocess.run(
        ["prlimit", *limits, get_binary(), *arguments],
        capture_output=True,
        text=True,
        env=os.environ | {"TMPDIR": str(directory)},
        timeout=120,
    )
    assert process.returncode in (0, 1, 2), process.stderr
    assert parse_result(process).get("error") != "no_json"
