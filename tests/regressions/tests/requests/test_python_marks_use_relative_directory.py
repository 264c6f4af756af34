"""The Python client kept its commit marks below the working directory, where no other client looks."""

import os
import pwd

import pytest
import shunter

from support.cluster import Cluster


def fail_lookup(user_id):
    raise KeyError(user_id)


@pytest.mark.parametrize("has_home", [False, True])
def test_python_marks_use_relative_directory(directory, monkeypatch, has_home):
    with Cluster(directory / "cluster", replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        model_path = cluster.write_file("model.lp", "Minimize\n obj: x\nSubject To\nEnd\n")
        (working_directory := directory / "work").mkdir()
        monkeypatch.chdir(working_directory)
        if has_home:
            monkeypatch.setenv("HOME", str(directory / "home"))
            monkeypatch.setenv("XDG_STATE_HOME", "state")
        else:
            monkeypatch.delenv("HOME", raising=False)
            monkeypatch.delenv("XDG_STATE_HOME")
            monkeypatch.setattr(pwd, "getpwuid", fail_lookup)
        shunter.Client(cluster.config_path).submit_job(model_path)
    assert os.listdir(working_directory) == []
    assert any(directory.glob("home/.local/state/shunter/commit-marks/*")) == has_home
