"""A local Python solve that fails keeps its temporary directory, if that has a solution."""

import os
import re
import signal
import tempfile
from pathlib import Path

import pytest
import shunter

from support.base import wait_until
from support.commands import run_shunter
from support.models import create_market_split
from support.proxies import start_thread


def test_error_names_the_directory_with_the_solution(directory, monkeypatch):
    (directory / "model.lp").write_text(create_market_split(8, 70, 1)[0])
    monkeypatch.setattr(tempfile, "tempdir", str(directory))
    script = directory / "solver"
    script.write_text(
        f'#!/bin/sh\necho $$ > {directory}/pid\nexec {os.environ["SHUNTER_BINARY"]} "$@"\n'
    )
    script.chmod(0o700)

    def kill_solver():
        wait_until(lambda: list(directory.glob("shunter-*/best.sol")), 120)
        os.kill(int((directory / "pid").read_text()), signal.SIGKILL)

    start_thread(kill_solver)
    with pytest.raises(shunter.ShunterError, match="keeps the best solution") as caught:
        shunter.solve(directory / "model.lp", threads=1, executable=script)
    data_directory = Path(re.search(r"data_dir=(\S+)", str(caught.value))[1])
    assert run_shunter("recover", "--data-dir", data_directory)["jobs"][0]["objective"] is not None
    with pytest.raises(shunter.ShunterError):
        shunter.solve(directory / "missing.lp")
    assert list(directory.glob("shunter-*")) == [data_directory.parent]
