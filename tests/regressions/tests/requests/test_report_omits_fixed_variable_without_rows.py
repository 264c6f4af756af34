"""Y18: the report omits a change of a fixed continuous variable that is in no row.

--control gives a start in a format that states zeros.
"""

import subprocess

import pytest
import shunter
from shunter.solver import find_binary


@pytest.mark.parametrize(
    ("bounds", "fix"), [("", {"reserve": 20}), ("", {"reserve": 1}), (" reserve = 20\n", None)]
)
def test_report_omits_fixed_variable_without_rows(is_control, tmp_path, bounds, fix):
    model, start, report = (tmp_path / name for name in ("model.lp", "start.sol", "report.html"))
    data_directory = tmp_path / "data"
    model.write_text(
        f"Minimize\n wagons + 3 reserve\nSubject To\n demand: wagons >= 2\nBounds\n{bounds}End\n"
    )
    start.write_text("wagons 2\nreserve 0\n" if is_control else "=obj= 2\nwagons 2\n")
    shunter.solve(model, start=start, fix=fix, threads=1, data_dir=data_directory)
    command = [find_binary(None), "report", "1", "--data-dir", data_directory, "--output", report]
    subprocess.run(command, check=True)
    assert '<td class="name">reserve</td><td data-label="Start">0<' in report.read_text()
