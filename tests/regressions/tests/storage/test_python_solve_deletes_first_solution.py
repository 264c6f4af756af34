"""clients/python/README.md: a local solve that fails after its first solution keeps its directory.

`TMPDIR` has the space for the committed solution, but not for its solution file.
With --control, the call has a `data_dir` on the same disk.
"""

import re
import shutil
import tempfile
from pathlib import Path

import shunter

from support.base import (
    SetupError,
    describe_result,
    limit_free_space,
    mount_tmpfs,
    rerun_in_mount_namespace,
)
from support.commands import run_shunter

COLUMN_COUNT = 20_000


def write_model(path):
    names = [f"assign_locomotive_to_train_on_monday_{index}" for index in range(COLUMN_COUNT)]
    rows = [f" cover_{index}: {name} >= 1" for index, name in enumerate(names)]
    lines = ["Minimize", "\n + ".join(names), "Subject To", *rows, "Binaries", *names, "End\n"]
    path.write_text("\n".join(lines))


def find_solution_write_error(model_path, disk, options):
    """Adds free space until the solve fails only at the write of its solution file."""
    for free_kib in range(256, 8192, 256):
        for path in disk.iterdir():
            shutil.rmtree(path)
        limit_free_space(disk, free_kib << 10)
        try:
            shunter.solve(model_path, threads=1, **options)
        except shunter.ShunterError as error:
            if re.match(r"cannot write \S+best\.sol", error.message):
                return error
    raise SetupError("no solve failed at the write of best.sol")


def test_python_solve_deletes_first_solution(request, directory, is_control, monkeypatch):
    if rerun_in_mount_namespace(request, directory):
        return
    model_path, disk = directory / "model.lp", directory / "disk"
    write_model(model_path)
    mount_tmpfs(request, disk, 8)
    monkeypatch.setattr(tempfile, "tempdir", str(disk))
    options = {"data_dir": disk / "data"} if is_control else {}
    error = find_solution_write_error(model_path, disk, options)
    data_directory = Path(re.search(r"--data-dir ([^\s;]+)", error.message)[1])
    assert data_directory.exists(), describe_result("the directory that the error names", error)
    jobs = run_shunter("recover", "--data-dir", data_directory)["jobs"]
    assert jobs[0]["objective"] == COLUMN_COUNT
