"""The commands that read the directory of a local solve write nothing there."""

from support.commands import require_success, run_shunter
from support.models import SMALL_MODEL


def test_exports_leave_the_directory_unchanged(directory):
    def read_files():
        return {path: path.read_bytes() for path in (directory / "state").iterdir()}

    (directory / "model.lp").write_text(SMALL_MODEL)
    data_options = ["--data-dir", directory / "state"]
    require_success(
        run_shunter("solve", directory / "model.lp", "--audit", "--pool-size", 3, *data_options)
    )
    expected, output = read_files(), ["--output", directory / "output"]
    for command, *options in [
        ["log"],
        ["duals"],
        ["pool"],
        ["report", *output],
        ["audit", *output],
    ]:
        require_success(run_shunter(command, 1, *options, *data_options))
        assert read_files() == expected, command
