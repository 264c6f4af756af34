"""clients/python/README.md: apart from wrong argument names and types, all errors are `ShunterError`s.

The disk of `log_file` is full. With --control, it is not.
"""

import tempfile

import pytest
import shunter

from support.base import describe_result
from support.cluster import Cluster
from support.models import SMALL_MODEL


@pytest.mark.parametrize("is_local", [True, False])
def test_full_log_disk_ends_python_solve(directory, is_control, monkeypatch, recwarn, is_local):
    monkeypatch.setattr(tempfile, "tempdir", str(directory))
    with Cluster(directory, replica_count=1) as cluster:
        options = {"threads": 1} if is_local else {"cluster": cluster.config_path}
        if not is_local:
            cluster.bootstrap_cluster()
            cluster.start_worker()
        model_path = cluster.write_file("model.lp", SMALL_MODEL)
        log_path = directory / "solve.log" if is_control else "/dev/full"
        try:
            outcome = shunter.solve(model_path, log_file=log_path, **options)
        except (OSError, shunter.ShunterError) as error:
            outcome = error
    assert not isinstance(outcome, Exception), describe_result("a result", repr(outcome))
    assert outcome.job.status == "optimal"
    assert is_control or sum("/dev/full" in str(item.message) for item in recwarn) == 1


def test_missing_temporary_directory_is_a_shunter_error(directory, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(directory / "missing"))
    (directory / "model.lp").write_text(SMALL_MODEL)
    with pytest.raises(shunter.ShunterError, match="missing"):
        shunter.solve(directory / "model.lp")
    with pytest.raises(shunter.ShunterError, match="missing"):
        shunter.milp([1], integrality=1)
