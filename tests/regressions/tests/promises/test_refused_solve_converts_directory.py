"""A `solve` that refuses the directory of 6533434 has converted it, so that version cannot open it.

With --control, the command is refused for a missing --start file, before it opens the directory.
"""

import shutil
from pathlib import Path

from support.base import require
from support.commands import require_success, run_shunter, try_shunter

DATA_DIRECTORY = Path(__file__).parent / "data/job_of_earlier_version_keeps_wrong_bound"


def read_format_version(job_directory):
    return int.from_bytes((job_directory / "log").read_bytes()[8:12], "little")


def test_refused_solve_converts_directory(directory, is_control):
    job_directory = shutil.copytree(DATA_DIRECTORY / "stopped_job", directory / "job")
    require(read_format_version(job_directory) == 3, "the fixture does not have format 3")
    options = ["--data-dir", job_directory]
    if is_control:
        options += ["--start", directory / "missing.sol"]
    result = try_shunter("solve", DATA_DIRECTORY / "network.lp", *options)
    expected_text = "missing.sol" if is_control else "a different model"
    require(expected_text in result.get("message", ""), f"unexpected result: {result}")
    assert read_format_version(job_directory) == 3


def read_files(job_directory):
    return {path.name: path.read_bytes() for path in job_directory.iterdir()}


def test_malformed_model_converts_directory(directory):
    job_directory = shutil.copytree(DATA_DIRECTORY / "stopped_job", directory / "job")
    model_path = directory / "model.lp"
    rows = "".join(f" c{index}: x{index} >= 1\n" for index in range(200_000))
    model_path.write_text(f"Minimize\n x0\nSubject To\n{rows} last: x0 >= >=\nEnd\n")
    result = try_shunter("solve", model_path, "--data-dir", job_directory)
    require(result.get("error") == "bad_file", f"unexpected result: {result}")
    assert read_files(job_directory) == read_files(DATA_DIRECTORY / "stopped_job")


def test_report_converts_directory(directory):
    job_directory = shutil.copytree(DATA_DIRECTORY / "stopped_job", directory / "job")
    options = ["--data-dir", job_directory, "--output", directory / "report.html"]
    require_success(run_shunter("report", 1, *options))
    assert read_files(job_directory) == read_files(DATA_DIRECTORY / "stopped_job")
