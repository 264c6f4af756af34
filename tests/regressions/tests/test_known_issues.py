"""The known issues of the manual name exactly the tests that are expected to fail."""

import re
import tomllib

from support.base import SOURCE_DIRECTORY

PYTHON_TEST = re.compile(r"pytest\.mark\.xfail\(.*?^def (test_\w+)", re.DOTALL | re.MULTILINE)
RUST_TEST = re.compile(r"#\[should_panic\(.*\)\]\s+(?:async )?fn (\w+)")


def list_expected_failures():
    for glob, pattern in [
        ("tests/*/tests/**/*.py", PYTHON_TEST),
        ("clients/python/tests/*.py", PYTHON_TEST),
        ("crates/**/tests/**/*.rs", RUST_TEST),
    ]:
        for path in SOURCE_DIRECTORY.glob(glob):
            yield from pattern.findall(path.read_text())
    for path in SOURCE_DIRECTORY.glob("tests/numerics/cases/*.toml"):
        cases = tomllib.loads(path.read_text())
        yield from (name for name, fields in cases.items() if "known_issue" in fields)


def test_known_issues_name_each_expected_failure():
    text = (SOURCE_DIRECTORY / "docs/user/known-issues.md").read_text()
    cells = re.findall(r"\| (`[\w`, ]+`) \|$", text, re.MULTILINE)
    assert set(re.findall(r"\w+", " ".join(cells))) == set(list_expected_failures())
