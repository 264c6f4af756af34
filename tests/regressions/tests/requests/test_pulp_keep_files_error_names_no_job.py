"""clients/python/README.md: an exception after the submit names the job.

The disk of PuLP's `NAME-pulp.sol` is full. With --control, that of `violations` is full instead.
"""

import pulp
import pytest
import shunter.pulp

from support.cluster import Cluster


def test_pulp_keep_files_error_names_no_job(directory, is_control, monkeypatch):
    monkeypatch.chdir(directory)
    problem, count = pulp.LpProblem("week"), pulp.LpVariable("count", 0, 3, pulp.LpInteger)
    problem += count
    problem += count >= 5, "demand"
    (directory / ("violations" if is_control else "week-pulp.sol")).symlink_to("/dev/full")
    options = {"keepFiles": True, "relax_rows": "demand=100", "violations": "violations"}
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        with pytest.raises(pulp.PulpSolverError, match="No space left") as failure:
            problem.solve(shunter.pulp.Shunter(msg=False, cluster=cluster.config_path, **options))
    assert "submitted as job 1" in str(failure.value)
