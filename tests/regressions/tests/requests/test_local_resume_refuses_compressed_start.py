"""Repeating a local solve with its --data-dir must resume, whatever the encoding of --start."""

import gzip

from support.base import IS_CONTROL, SetupError, describe_result
from support.commands import run_shunter


def test_local_resume_refuses_compressed_start(directory):
    model, solution = directory / "week.mps", directory / "last.sol"
    run_shunter("generate", "rail", "--variables", 5000, "--seed", 1, "--output", model)
    run_shunter("solve", model, "--threads", 1, "--gap", 0.5, "--solution", solution)
    start = solution
    if not IS_CONTROL:
        start = directory / "last.sol.gz"
        start.write_bytes(gzip.compress(solution.read_bytes()))
    command = ["solve", model, "--threads", 1, "--time-limit", 1, "--start", start]
    command += ["--data-dir", directory / "data"]
    job = run_shunter(*command)
    if not job.get("is_resumable") or job["start"]["outcome"] == "ignored":
        raise SetupError(f"the first run is not a resumable solve from the start: {job}")
    job = run_shunter(*command)
    actual = job.get("status") or f"{job['error']}: {job['message'].rpartition('/')[2]}"
    assert "status" in job, describe_result("a job status", actual)
