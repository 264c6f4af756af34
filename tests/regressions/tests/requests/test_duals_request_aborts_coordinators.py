"""O23: `duals` stays within the memory of the coordinator, and succeeds if it fits."""

import pytest

from support.commands import require_success, run_shunter
from support.limited_cluster import LimitedCluster


def compute_duals(directory, row_count, column_count, time_limit):
    model = directory / "cover.mps"
    sizes = ["--rows", row_count, "--columns", column_count, "--density", 6 / column_count]
    require_success(
        run_shunter("generate", "set-cover", *sizes, "--max-cost", 1, "--output", model)
    )
    with LimitedCluster(directory, 512) as cluster:
        cluster.bootstrap_cluster()
        cluster.submit_job(model)
        result = cluster.try_command("duals", 1, "--relaxation", "--time-limit", time_limit)
        assert not cluster.list_exited_replicas()
        return result


def test_large_program_is_refused(directory):
    assert compute_duals(directory, 200_000, 120_000, 30).get("error") == "too_large"


def test_program_whose_factors_do_not_fit_gets_duals(directory):
    result = compute_duals(directory, 70_000, 40_000, 20)
    # Each column costs 1, and covers about 10.5 rows.
    assert result["duals"] and result["objective"] == pytest.approx(7000, rel=0.5)
