"""J9: `solve --json > FILE` on a full disk deletes the temporary directory that it has told the
user to resume from, although the result was not delivered.

With --control, stdout is a file on a disk with free space.
"""

import os
import subprocess

from support.base import SOURCE_DIRECTORY, describe_result, get_binary
from support.commands import run_shunter, try_shunter


def test_full_output_disk_discards_local_solve(directory, is_control):
    result_path = directory / "result.json"
    result_path.touch()
    command = [get_binary(), "solve", SOURCE_DIRECTORY / "examples/crew.mps", "--json"]
    with open(result_path if is_control else "/dev/full", "w") as stdout:
        process = subprocess.run(
            [*command, "--threads", "1"],
            stdout=stdout,
            stderr=subprocess.PIPE,
            env={**os.environ, "TMPDIR": str(directory)},
            text=True,
            timeout=120,
        )
    is_result_kept = "optimal" in result_path.read_text() or any(directory.glob("shunter-*/log"))
    expected = "the result, or the data directory that holds it"
    assert is_result_kept, describe_result(expected, process.stderr.splitlines()[-1:])
    for data_directory in directory.glob("shunter-*"):
        assert str(data_directory) in process.stderr.splitlines()[-1]
        assert run_shunter(*command[1:3], "--data-dir", data_directory)["status"] == "optimal"


def test_failed_solution_write_names_the_data_directory(directory, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(directory))
    model_path = SOURCE_DIRECTORY / "examples/crew.mps"
    result = try_shunter("solve", model_path, "--threads", 1, "--solution", "/dev/full")
    (data_directory,) = directory.glob("shunter-*")
    assert str(data_directory) in result["message"]
