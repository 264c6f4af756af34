"""docs/user/objectives.md, Plans: a start counts at whichever level is current when it commits.

The job switches its level as soon as it has a plan without a violation, and `update --start` arrives
meanwhile. With --control, a stated penalty gives the model one level.
"""

import random

from support.base import require
from support.cluster import Cluster
from support.level_jobs import MarketSplit, wait_for_status, write_plan
from support.models import format_terms, write_lp

ATTEMPT_COUNT = 3
# The leader needs some time to derive the next level from these rows.
PADDING_ROW_COUNT = 15_000


def test_level_switch_drops_accepted_start(directory, is_control):
    split, model_path = MarketSplit("roster", 8, seed=1), directory / "model.lp"
    total = " + ".join(split.names)
    rows = [f"fleet: {total} <= 65", *split.format_rows()]
    generator = random.Random(1)
    for row in range(PADDING_ROW_COUNT):
        weights = [generator.randrange(1, 100) for _ in split.names]
        rows.append(f"depot_{row}: {format_terms(weights, split.names)} <= {sum(weights)}")
    write_lp(model_path, split.slack_names, rows, split.names)
    poor_path = write_plan(directory / "poor.sol", split.origin)
    best_path = write_plan(directory / "best.sol", split.point)
    options = ["--start", poor_path, "--relax-rows", "fleet=1000" if is_control else "fleet"]
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        for _ in range(ATTEMPT_COUNT):
            job_id = cluster.submit_job(model_path, *options)
            job = cluster.run_command("update", job_id, "--start", best_path)
            require(job["start"]["outcome"] == "accepted", job)
            job = wait_for_status(
                cluster, job_id, lambda job: job["objective"] is not None, "the last level"
            )
            assert job["objective"] == 0
            cluster.run_command("cancel", job_id)
