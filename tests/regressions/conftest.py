"""Options and fixtures of the regression tests. README.md describes them."""

import os
from itertools import zip_longest
from pathlib import Path

import pytest

# A test runs up to a dozen processes.
CORES_PER_TEST = 4


def pytest_addoption(parser):
    parser.addoption("--control", action="store_true", help="leave the trigger of each bug out")


def pytest_configure(config):
    default_binary = Path(__file__).resolve().parents[2] / "target/debug/shunter"
    binary = os.environ.get("SHUNTER_BINARY", default_binary)
    os.environ["SHUNTER_BINARY"] = os.path.abspath(binary)
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    os.environ.pop("SHUNTER_CLUSTER", None)
    if config.getoption("--control"):
        os.environ["SHUNTER_TEST_CONTROL"] = "1"


def move_slow_tests_first(items):
    """Alternates slow and quick tests, because each process starts with two consecutive ones."""
    names = Path(__file__).with_name("slow_tests.txt").read_text().split()
    slow = [item for name in names for item in items if item.path.stem == name]
    quick = [item for item in items if item.path.stem not in names]
    items[:] = [item for pair in zip_longest(slow, quick) for item in pair if item]


def pytest_collection_modifyitems(items):
    move_slow_tests_first(items)
    if "SHUNTER_TEST_CONTROL" in os.environ:
        for item in items:
            item.own_markers = [mark for mark in item.own_markers if mark.name != "xfail"]


def pytest_xdist_auto_num_workers():
    return max(1, len(os.sched_getaffinity(0)) // CORES_PER_TEST)


@pytest.fixture
def is_control():
    return "SHUNTER_TEST_CONTROL" in os.environ


@pytest.fixture
def directory(tmp_path):
    """A scratch directory. The ports that the test reserved are released with it."""
    # `support.base` reads the variables that `pytest_configure` sets.
    from support.base import release_ports

    yield tmp_path
    release_ports()


@pytest.fixture(autouse=True, scope="session")
def isolate_commit_marks(tmp_path_factory):
    """Tests of rollbacks need a writable state directory, and must not fill the user's."""
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.mktemp("state"))
