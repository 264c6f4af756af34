"""The log of `shunter.solve` names a directory for a resume only if that outlasts the solve."""

import pytest
import shunter

from support.commands import require_success, run_shunter


@pytest.mark.parametrize("has_data_dir", [False, True])
def test_resume_hint_names_deleted_directory(directory, has_data_dir):
    model, log_path = directory / "model.mps", directory / "solve.log"
    require_success(run_shunter("generate", "rail", "--variables", 20000, "--output", model))
    data_dir = directory / "data" if has_data_dir else None
    result = shunter.solve(model, threads=1, time_limit=0.01, log_file=log_path, data_dir=data_dir)
    assert result.job.fields["is_resumable"]
    assert ("To resume" in log_path.read_text()) == has_data_dir
