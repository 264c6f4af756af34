import os
from contextlib import closing
from pathlib import Path

import pytest

from faultcheck.cluster import LocalCluster
from faultcheck.history import Recorder
from faultcheck.large_models import create_banded_model
from faultcheck.local_run import bootstrap_cluster


@pytest.fixture(scope="session")
def binary():
    if "SHUNTER_BINARY" not in os.environ:
        pytest.fail("set SHUNTER_BINARY to the shunter executable")
    return Path(os.environ["SHUNTER_BINARY"]).resolve()


@pytest.fixture
def cluster(binary, tmp_path):
    """Three replicas with a leader, and one worker."""
    with (
        closing(Recorder(tmp_path / "history.jsonl")) as recorder,
        closing(LocalCluster(binary, tmp_path / "cluster", recorder)) as cluster,
    ):
        cluster.start(3, [1])
        bootstrap_cluster(cluster)
        yield cluster


@pytest.fixture(scope="session")
def banded_model(tmp_path_factory):
    """A large model with a known optimum, which takes minutes to prove."""
    return create_banded_model(tmp_path_factory.mktemp("models"), seed=3)


@pytest.fixture(autouse=True, scope="session")
def isolate_commit_marks(tmp_path_factory):
    """Tests of rollbacks need a writable state directory, and must not fill the user's."""
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.mktemp("state"))
