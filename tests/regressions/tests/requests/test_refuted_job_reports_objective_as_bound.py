"""P3: once a solution refutes the bound of a faulty worker, the job has no bound, and `compare` proves nothing."""

import contextlib
import time

from support.base import require, wait_until
from support.cluster import Cluster
from support.faulty_worker import FaultyWorker, list_open_leaves
from support.models import create_market_split

HARD_MODEL, HARD_SOLUTION = create_market_split(8, 70, 1)
# The check of a start solves its continuous variables again, so its cost of 2 is in an integer variable.
MODEL = HARD_MODEL.replace("cost: ", "cost: 2 spare + ").replace("Binaries\n", "Binaries\n spare")


def test_refuted_job_reports_objective_as_bound(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        submit = [cluster.write_file("model.lp", MODEL), "--audit", "--request-id", "week"]
        job_id = cluster.submit_job(*submit)
        cluster.start_worker()
        cluster.api.wait_for_status(
            job_id, lambda job: job["objective"] and job["open_node_count"] > 1, "a tree", 120
        )
        cluster.stop_node("worker")

        def try_false_proof():
            objective = cluster.api.get_status(job_id)["objective"]
            require(objective > 3, f"the search has reached {objective}")
            leaf_ids = list_open_leaves(cluster, job_id)
            # On a loaded machine the leader can drop the mock.
            with contextlib.suppress(OSError):
                worker = FaultyWorker(cluster, job_id, time.time_ns())
                with worker.stream:
                    for leaf_id in leaf_ids:
                        worker.close_leaf(leaf_id, 0.0, objective)
                    wait_until(is_optimal, 10)
            return is_optimal()

        def is_optimal():
            return cluster.api.get_status(job_id)["status"] == "optimal"

        wait_until(lambda: is_optimal() or try_false_proof(), 120, "the false proof")
        start_path = cluster.write_file("start.sol", HARD_SOLUTION + "spare 1\n")
        job = cluster.run_command("submit", *submit, "--start", start_path)
        assert (job["status"], job["objective"]) == ("failed", 2)
        assert (job["bound"], job["gap"]) == (None, None)

        # Its optimum of 1 is worse than the optimum 0 of the first job.
        cluster.start_worker()
        cluster.solve_named_job("other", 1)
        assert cluster.run_command("compare", job_id, 2)["jobs"][0]["verdict"] == "unproven"
