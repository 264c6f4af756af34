"""J8: the same command resumes a `--data-dir` of commit 6533434, unless its model was misread.

That commit wrote the fixtures with
`solve logic.lp --threads 1 --relax-rows cover --data-dir logic --time-limit 0.05` and
`solve integer_range.lp --threads 1 --data-dir integer_range`.
"""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from support.base import get_binary

FIXTURE_DIRECTORY = Path(__file__).parent / "data/upgrade_resumes_reformulated_model"
STORED_SUBMISSION_TIME = "2027-01-08T14:17:06.656Z"
OPTIMUM = -987194.6


def resume_fixture(directory, name, *options, replacement=("", "")):
    if not (directory / name).exists():
        shutil.copytree(FIXTURE_DIRECTORY / name, directory / name)
    text = (FIXTURE_DIRECTORY / f"{name}.lp").read_text()
    (directory / f"{name}.lp").write_text(text.replace(*replacement))
    command = [get_binary(), "solve", f"{name}.lp", "--threads", "1", "--data-dir", name]
    command += [*options, "--json", "--quiet"]
    result = subprocess.run(command, cwd=directory, capture_output=True, timeout=300)
    return json.loads(result.stdout)


def test_logical_constraints_and_default_penalty_resume(directory):
    for limit in [("--time-limit", "0.05"), ()]:
        job = resume_fixture(directory, "logic", "--relax-rows", "cover", *limit)
        assert (job.get("job_id"), job.get("submitted_at")) == ("1", STORED_SUBMISSION_TIME), job
    assert (job["status"], job["objective"]) == ("optimal", pytest.approx(OPTIMUM, abs=1e-3))


@pytest.mark.parametrize(
    "replacement",
    [(">= 7.1", ">= 7.1000001"), ("0.2 z", "0.2000001 z"), ("y >= 5", "y >= 6"), (">= 4", ">= 5")],
)
def test_changed_model_is_refused(directory, replacement):
    output = resume_fixture(directory, "logic", "--relax-rows", "cover", replacement=replacement)
    assert "different model" in json.dumps(output), output


def test_result_of_misread_integer_row_is_not_repeated(directory):
    """The stored job has the side 2.0000000000000004, and the objective 3 instead of 2."""
    output = resume_fixture(directory, "integer_range")
    assert "read the file differently" in json.dumps(output), output
