"""P2: a guide publishes only plans that are better in the order of all levels.

The guide of the shortage lowers the cost, which is the third level, by changes, which are the second.
With --control, the model is too small for a guide.
"""

from support.cluster import Cluster
from support.level_jobs import (
    create_odd_split,
    fetch_plan,
    wait_for_status,
    write_levels,
    write_plan,
)

TRAIN_COUNT = 1000


def test_guide_replaces_plan_with_worse_second_level(directory, is_control):
    demand, trains = create_odd_split(), range(TRAIN_COUNT)
    changes = " + ".join(f"other_{train}" for train in trains)
    cost = " + ".join(f"400 published_{train} + 390 other_{train}" for train in trains)
    rows = demand.format_rows()
    rows += [f"crew_{train}: published_{train} + other_{train} = 1" for train in trains]
    rows += [
        f"depot_{row}: {changes} <= {TRAIN_COUNT + row}" for row in range(0 if is_control else 52)
    ]
    names = demand.names + [
        f"{kind}_{train}" for train in trains for kind in ("published", "other")
    ]
    objectives = {"shortage": demand.total_slack, "changes": changes, "cost": cost}
    model_path = write_levels(directory / "model.lp", objectives, rows, names)
    start = demand.point | {f"published_{train}": 1 for train in trains}
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        job_id = cluster.submit_job(
            model_path, "--start", write_plan(directory / "start.sol", start)
        )
        cluster.start_worker()

        def check_plan(job):
            assert not [name for name in fetch_plan(cluster, job_id) if name.startswith("other")]
            return job["node_count"] > 0 and job["elapsed_seconds"] > 3

        wait_for_status(cluster, job_id, check_plan, "a search")
