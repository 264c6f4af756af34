"""clients/python/README.md: apart from wrong argument names and types, all errors are `ShunterError`s.

The system refuses to look up an output path. With --control, the directory of that path is missing.
"""

import pytest
import shunter

from support.models import SMALL_MODEL


def test_python_path_check_raises_os_error(directory, is_control):
    (directory / "model.lp").write_text(SMALL_MODEL)
    # A directory without the search permission has the same effect, except for root.
    path = directory / ("missing/solve.log" if is_control else "x" * 300)
    with pytest.raises(shunter.ShunterError):
        shunter.solve(directory / "model.lp", threads=1, log_file=path)
