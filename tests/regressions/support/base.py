"""What all tests need: the binary, ports, waiting, and the two kinds of failure."""

import contextlib
import os
import random
import shutil
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

ACTIVE_STATUSES = ("queued", "running")
IS_CONTROL = "SHUNTER_TEST_CONTROL" in os.environ
SOURCE_DIRECTORY = Path(__file__).resolve().parents[3]

_port_reservations = []


class SetupError(Exception):
    """The test did not reach the state that it checks, so it says nothing about the promise."""


def require(condition, message):
    if not condition:
        raise SetupError(message)


def describe_result(expected, actual):
    return f"expected: {expected}; actual: {actual}"


def get_binary():
    return os.environ["SHUNTER_BINARY"]


def require_programs(*names):
    """Skips the test if a program is missing. With SHUNTER_TEST_NO_SKIP, it fails instead."""
    if missing_names := [name for name in names if not shutil.which(name)]:
        skip_test(f"needs {', '.join(missing_names)}")


def skip_test(reason):
    require("SHUNTER_TEST_NO_SKIP" not in os.environ, reason)
    pytest.skip(reason)


def rerun_in_network_namespace(request):
    """Runs the calling test in a new network namespace. Returns False if it is already in one."""
    if "SHUNTER_TEST_IN_NAMESPACE" in os.environ:
        return False
    require_programs("unshare", "ip")
    if subprocess.run(["unshare", "-rn", "true"]).returncode != 0:
        skip_test("needs the permission to create a network namespace")
    rerun_with_unshare(request, "-rn")
    return True


def rerun_in_mount_namespace(request, directory):
    """Runs the calling test in a new mount namespace. Returns False if it is already in one."""
    if "SHUNTER_TEST_IN_NAMESPACE" in os.environ:
        return False
    require_programs("unshare", "mount")
    if subprocess.run(["unshare", "-rm", "mount", "-t", "tmpfs", "tmpfs", directory]).returncode:
        pytest.skip("needs the permission to mount a tmpfs in a mount namespace")
    rerun_with_unshare(request, "-rm")
    return True


def mount_tmpfs(request, path, size_mib):
    """Creates the directory `path` as a tmpfs, which lasts until the end of the calling test."""
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", path], check=True)
    request.addfinalizer(lambda: subprocess.run(["umount", path]))


def limit_free_space(path, free_bytes):
    usage = os.statvfs(path)
    size_bytes = (usage.f_blocks - usage.f_bfree) * usage.f_frsize + free_bytes
    options = ["--options-mode", "ignore", "-o", f"remount,size={size_bytes}"]
    subprocess.run(["mount", *options, path], check=True)


def fill_disk(path):
    with contextlib.suppress(OSError), open(path / "filler", "ab", buffering=0) as file:
        while file.write(bytes(4096)):
            pass


def rerun_with_unshare(request, flags):
    command = ["unshare", flags, sys.executable, "-m", "pytest", "-q", "-n0", "--runxfail"]
    command += ["--control"] if request.config.getoption("--control") else []
    # Concurrent pytest runs can remove each other's numbered default directories.
    base_directory = request.getfixturevalue("tmp_path_factory").mktemp("namespace")
    result = subprocess.run(
        [*command, f"--basetemp={base_directory}", request.node.nodeid],
        cwd=request.config.rootpath,
        env={**os.environ, "SHUNTER_TEST_IN_NAMESPACE": "1"},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout


def find_free_ports(count):
    """Returns ports below those of `up` and the ephemeral ones, so that a stopped node keeps its port.

    An abstract Unix socket reserves each port against concurrent tests until `release_ports`.
    """
    ports = []
    while len(ports) < count:
        port = random.SystemRandom().randrange(3000, 10000)
        reservation = socket.socket(socket.AF_UNIX)
        _port_reservations.append(reservation)
        with socket.socket() as probe, contextlib.suppress(OSError):
            reservation.bind(f"\0shunter-test-port-{port}")
            probe.bind(("127.0.0.1", port))
            ports.append(port)
    return ports


def release_ports():
    while _port_reservations:
        _port_reservations.pop().close()


def wait_until(predicate, timeout_seconds, description=None, interval_seconds=0.05):
    """Returns the first true result. At the timeout, raises if `description` is given."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval_seconds)
    require(not description, f"timeout of {timeout_seconds} s while waiting for {description}")
    return None
