"""docs/user/cli.md, Job options: `--replace` starts from the last plan of the job that it stops.

The guide of that job lowers the cost at an equal shortage. With --control, the cost is the only level.
"""

import random

from support.cluster import Cluster
from support.level_jobs import (
    create_odd_split,
    fetch_plan,
    wait_for_status,
    write_levels,
    write_plan,
)
from support.models import format_terms

COLUMN_COUNT, ROW_COUNT, ATTEMPT_COUNT = 8000, 2500, 25


def test_replace_misses_last_plan_of_guide(directory, is_control):
    generator, demand = random.Random(1), create_odd_split()
    costs = {f"duty_{column}": generator.randrange(90, 110) for column in range(COLUMN_COUNT)}
    rows, names = demand.format_rows(), list(costs)
    rows += [
        f"cover_{row}: {' + '.join(generator.sample(names, 25))} >= 1" for row in range(ROW_COUNT)
    ]
    objectives = {} if is_control else {"shortage": demand.total_slack}
    objectives["cost"] = format_terms(costs.values(), names)
    model_path = write_levels(directory / "model.lp", objectives, rows, demand.names + names)
    start_path = write_plan(directory / "start.sol", demand.point | dict.fromkeys(names, 1))
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker(thread_count=2)
        for seed in range(ATTEMPT_COUNT):
            old_id = cluster.submit_job(model_path, "--start", start_path, "--seed", seed)
            delay = generator.uniform(0, 0.3)
            wait_for_status(
                cluster,
                old_id,
                lambda job, delay=delay: job["elapsed_seconds"] >= delay,
                "a search",
            )
            # The expired deadline keeps the start as the plan of the new job.
            options = ["--start-job", old_id, "--replace", "--deadline", "2020-01-01T00:00:00Z"]
            new_id = cluster.submit_job(model_path, *options)
            assert fetch_plan(cluster, new_id) == fetch_plan(cluster, old_id)
