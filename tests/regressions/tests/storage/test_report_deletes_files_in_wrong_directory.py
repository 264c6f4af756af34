"""`report --data-dir` on a directory that holds no solve deletes files there, and writes a log.

With --control, `recover --data-dir` reads the same directory.
"""

from support.commands import try_shunter


def test_report_deletes_files_in_wrong_directory(directory, is_control):
    wrong_directory = directory / "week-12"
    wrong_directory.mkdir()
    expected = ["incomplete-duties.csv", "model.mps"]
    for name in expected:
        (wrong_directory / name).write_text("user data\n")
    arguments = ["recover"] if is_control else ["report", 1, "--output", directory / "report.html"]
    result = try_shunter(*arguments, "--data-dir", wrong_directory)
    actual = sorted(path.name for path in wrong_directory.iterdir())
    assert actual == expected, (
        f"expected the files {expected}, actual {actual} (error {result.get('error')})"
    )
