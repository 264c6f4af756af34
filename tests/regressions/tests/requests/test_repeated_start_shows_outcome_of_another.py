"""The reply to `update --start` must report the outcome of that start, also if it was given before."""

import pytest

from support.cluster import Cluster
from support.commands import require_success
from support.models import create_market_split


@pytest.fixture
def cluster(directory):
    with Cluster(directory, replica_count=1, command_timeout_seconds=90) as cluster:
        cluster.bootstrap_cluster()
        yield cluster


def test_repeated_start_shows_outcome_of_another(cluster, is_control):
    model_text, start_text = create_market_split(7, 60, seed=1)
    feasible, partial = (
        cluster.write_file("feasible.sol", start_text),
        cluster.write_file("partial.sol", "duty_0_a 0\n"),
    )
    first_start = [] if is_control else ["--start", feasible]
    job_id = require_success(
        cluster.run_command("submit", cluster.write_file("model.lp", model_text), *first_start)
    )["job_id"]
    require_success(cluster.run_command("update", job_id, "--start", partial))
    start = require_success(cluster.run_command("update", job_id, "--start", feasible))["start"]
    assert start["outcome"] == "accepted", (
        f"expected: outcome accepted for a complete feasible start; actual: {start['outcome']}, "
        f"with undecided_count {start['match']['undecided_count']} and violated_row_count {start['match']['violated_row_count']}"
    )
