"""J8, O9: a repeated `solve` fails if only `--fix` bounds a variable of an indicator constraint.

6533434 stored a plan that `check` accepts. With --control, the new binary stores the first plan.
"""

import shutil
from pathlib import Path

from support.commands import require_success, run_shunter, try_shunter

DATA_DIRECTORY = Path(__file__).parent / "data/unfixed_check_fails_stored_job"


def test_unfixed_check_fails_stored_job(directory, is_control):
    command = ["solve", DATA_DIRECTORY / "model.lp", "--fix", DATA_DIRECTORY / "fix.sol"]
    command += ["--threads", 1, "--data-dir", directory / "job"]
    if is_control:
        require_success(run_shunter(*command))
    else:
        shutil.copytree(DATA_DIRECTORY / "finished_job", directory / "job")
    for _ in range(2):
        job = try_shunter(*command)
        assert (job.get("job_id"), job.get("status")) == ("1", "optimal"), job
