"""The README's known issues name exactly the tests that are expected to fail."""

import re

from support.base import SOURCE_DIRECTORY

PYTHON_TEST = re.compile(r"pytest\.mark\.xfail\(.*?^def (test_\w+)", re.DOTALL | re.MULTILINE)
RUST_TEST = re.compile(r"#\[should_panic\(.*\)\]\s+fn (\w+)")


def list_expected_failures():
    for glob, pattern in [
        ("tests/*/tests/**/*.py", PYTHON_TEST),
        ("clients/python/tests/*.py", PYTHON_TEST),
        ("crates/*/tests/**/*.rs", RUST_TEST),
    ]:
        for path in SOURCE_DIRECTORY.glob(glob):
            yield from pattern.findall(path.read_text())


def test_readme_names_each_expected_failure():
    section = (SOURCE_DIRECTORY / "README.md").read_text().split("## Known issues")[1]
    cells = re.findall(r"\| (`[\w`, ]+`) \|$", section.split("\n## ")[0], re.MULTILINE)
    assert set(re.findall(r"\w+", " ".join(cells))) == set(list_expected_failures())
