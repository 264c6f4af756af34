"""R13, J2: a local solve that resumes on a full disk waits 120 s for a quorum, and then advises to
start coordinators.

A limit on the file size stands for the full disk. With --control, there is none.
"""

import json
import subprocess

import pytest

from support.base import SOURCE_DIRECTORY, describe_result, get_binary, require_programs
from support.commands import require_success, run_shunter


@pytest.mark.parametrize("command", ["solve", "report"])
def test_local_solve_waits_on_full_disk(directory, is_control, command):
    require_programs("prlimit")
    location = ["--data-dir", directory / "state"]
    arguments = ["solve", SOURCE_DIRECTORY / "examples/crew.mps", "--threads=1", "--time-limit=0.1"]
    require_success(run_shunter(*arguments, *location))
    if command == "report":
        # An export writes nothing to the directory, and the limit does not apply to a device.
        arguments = ["report", "1", "--output", "/dev/null"]
    prefix = [] if is_control else ["prlimit", "--fsize=0"]
    process = subprocess.run(
        [*prefix, get_binary(), "--json", *arguments, *location], capture_output=True, timeout=180
    )
    message = json.loads(process.stdout).get("message") or ""
    is_success_expected = is_control or command == "report"
    assert process.returncode == (0 if is_success_expected else 1), message
    assert is_success_expected or "storage failure" in message, message
    assert "quorum" not in message, describe_result("only the storage failure", message)
