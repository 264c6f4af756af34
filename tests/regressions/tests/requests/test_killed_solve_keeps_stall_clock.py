"""After SIGKILL, the stall of the next local solve counts from its own start."""

import subprocess

from support.base import get_binary, require, wait_until
from support.commands import run_shunter
from support.models import create_market_split

STALL_SECONDS = 2


def test_stall_time_starts_again(directory):
    # No improvement closes a hundredth of the gap, most of which is the cost of any slack.
    model = create_market_split(8, 70, 1)[0]
    slacks = model.splitlines()[1].removeprefix(" cost: ")
    model = model.replace(slacks, f"{slacks} + 1000000 is_inexact").replace(
        "Binaries\n", f" switch: {slacks} - 100000 is_inexact <= 0\nBinaries\n is_inexact"
    )
    (directory / "model.lp").write_text(model)
    data_options = ["--data-dir", directory / "state"]
    command = ["solve", directory / "model.lp", "--threads", "1", *data_options]

    def kill_solve():
        solution_path = directory / "plan.sol"
        solution_path.unlink(missing_ok=True)
        with subprocess.Popen(
            [get_binary(), "--quiet", *command, "--solution", solution_path]
        ) as process:
            require(wait_until(solution_path.exists, 120), "no solution")
            wait_until(lambda: process.poll() is not None, 2 * STALL_SECONDS + 1)
            process.kill()
        job = run_shunter("recover", *data_options)["jobs"][-1]
        return (job["stalled_seconds"] or 0) > STALL_SECONDS and job

    before = wait_until(kill_solve, 120, "a stalled solve")
    after = run_shunter(*command, "--stall-time", STALL_SECONDS, timeout_seconds=240)
    assert after["elapsed_seconds"] - before["elapsed_seconds"] >= STALL_SECONDS
