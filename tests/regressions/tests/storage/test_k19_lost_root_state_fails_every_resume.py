"""A local solve that has lost a blob of its search restarts from its solution."""

import shutil

from support.base import wait_until
from support.commands import require_success, run_shunter


def test_solve_continues_without_each_blob(directory):
    model_path, intact = directory / "model.mps", directory / "intact"
    require_success(
        run_shunter("generate", "rail", "--variables", 3000, "--seed", 1, "--output", model_path)
    )

    def solve_model(data_directory):
        return run_shunter(
            "solve", model_path, "--threads", 2, "--time-limit", 2, "--data-dir", data_directory
        )

    first = wait_until(lambda: (job := solve_model(intact))["objective"] and job, 240, "a solution")
    (model_blob,) = intact.glob(f"blob-{first['model']['hash']}*")
    # The others of these sizes are the presolved model and the root state. A solution is smaller.
    for blob in [
        path
        for path in intact.glob("blob-*")
        if path.stat().st_size > model_blob.stat().st_size / 2
    ]:
        copy = shutil.copytree(intact, directory / f"copy-{blob.name}")
        content = bytearray(blob.read_bytes())
        content[20] ^= 1
        (copy / blob.name).write_bytes(content)
        require_success(run_shunter("recover", "--data-dir", copy, "--force"))
        job = solve_model(copy)
        assert job["status"] != "failed" and job["objective"] <= first["objective"], blob.name
