"""An LP row that is commented out as `#limit:` or `//limit:` stays active without a message."""

import pytest
import shunter


def solve_with_label(directory, label, header=""):
    path = directory / "model.lp"
    path.write_text(f"{header}Maximize\n x\nSubject To\n fleet: x <= 10\n{label}: x <= 4\nEnd\n")
    return shunter.solve(path, threads=1).job.objective


@pytest.mark.parametrize("label", ["#limit", "//limit", " #limit ", "##limit"])
def test_lp_row_with_comment_prefix_stays_active(tmp_path, label):
    with pytest.raises(shunter.ShunterError, match=r":5: .* either a row name or a comment"):
        solve_with_label(tmp_path, label)


@pytest.mark.parametrize(
    ("label", "header"), [("#1", ""), ("limit#a", ""), ("#limit", "\\Problem name: fleet\n")]
)
def test_label_with_number_sign_is_read(tmp_path, label, header):
    assert solve_with_label(tmp_path, label, header) == 4
