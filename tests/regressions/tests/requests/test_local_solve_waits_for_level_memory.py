"""docs/operations/sizing.md: a `solve` under `ulimit -d` ends, as `failed` if it lacks memory.

Version 0.3.0 solves this model under the same limit. With --control, the limit is 1,500 MiB.
"""

import subprocess

from support.base import get_binary, require_programs, wait_until

COLUMN_COUNT = 200_000
PADDING = "x" * 200
RETRY_WARNING = "cannot switch the objective level; retrying"
MAX_RETRY_COUNT = 10


def write_model(path):
    names = [f"assign_{PADDING}_{index}" for index in range(COLUMN_COUNT)]
    with path.open("w") as file:
        file.write("Minimize\n")
        file.writelines(f" + {1 + index % 7} {name}\n" for index, name in enumerate(names))
        file.write("Subject To\n")
        for index in range(0, COLUMN_COUNT, 2):
            file.write(f" c_{PADDING}_{index}: {names[index]} + {names[index + 1]} >= 1\n")
        file.write(f" demand: {names[0]} + {names[1]} >= 3\nBinaries\n")
        file.writelines(f"{name}\n" for name in [*names, "End"])


def test_local_solve_waits_for_level_memory(directory, is_control):
    require_programs("prlimit")
    write_model(directory / "model.lp")
    command = ["prlimit", "--core=0", f"--data={(1500 if is_control else 1150) << 20}"]
    command += [get_binary(), "solve", "model.lp", "--relax-rows", "demand", "--threads", "1"]
    command += ["--time-limit", "600", "--data-dir", "state"]
    log_path = directory / "solve.log"
    with (
        log_path.open("w") as log,
        subprocess.Popen(command, cwd=directory, stdout=log, stderr=log) as process,
    ):

        def is_decided():
            retry_count = log_path.read_text().count(RETRY_WARNING)
            return process.poll() is not None or retry_count > MAX_RETRY_COUNT

        try:
            wait_until(is_decided, 300, "the end of the solve")
            assert process.poll() is not None, log_path.read_text().splitlines()[-1]
            assert process.returncode == 0, log_path.read_text().splitlines()[-1]
        finally:
            process.kill()
            (directory / "model.lp").unlink()
