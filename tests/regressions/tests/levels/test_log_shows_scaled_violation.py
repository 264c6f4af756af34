"""The log states the values of a level in the units of the status."""

from support.commands import require_success, run_shunter


def test_log_shows_scaled_violation(directory):
    path, option = directory / "model.lp", f"--data-dir={directory / 'state'}"
    path.write_text("Maximize\n - 5 y\nSubject To\n demand: 1.5 y >= 4.25\nBounds\n y <= 1\nEnd\n")
    require_success(run_shunter("solve", path, "--relax-rows", "demand", "--threads", 1, option))
    texts = [line["text"] for line in run_shunter("log", 1, option)["lines"]]
    solutions = [text for text in texts if text.startswith("[violation] solution")]
    assert solutions[-1].endswith(" objective 2.75"), texts
