"""A start with a violation below 1e-9 does not decide the optimum of a successor.

With --control, the start arrives after the successor has been created.
"""

from support.base import require, wait_until
from support.cluster import Cluster
from support.commands import require_success
from support.faulty_worker import retire_job
from support.level_jobs import MarketSplit
from support.solves import write_solution

DEMAND = MarketSplit("soft_demand", 7, seed=1)
FIXED_VALUES = {"=obj=": 0, "z": 1, "w0": 5e-10, "w1": 5e-5}


def create_model():
    """Only the start meets the demand, which `agency` misses by 1. `extra` avoids a violation of 5e-10."""
    rows = DEMAND.format_rows(lambda row, side: f"+ {side - (row == 0)} agency")
    rows += ["scale0: 100000 w0 - w1 = 0", "scale1: 100000 w1 = 5", "upper: z <= 1"]
    rows += ["soft_lower: z - w0 + extra >= 1"]
    binaries = " ".join(["extra", "agency", *DEMAND.names])
    return "\n".join(["Minimize\n 1000 extra\nSubject To", *rows, "Binaries", binaries, "End", ""])


def test_successor_start_skips_feasibility_guide(directory, is_control):
    values = {**FIXED_VALUES, **DEMAND.point}
    start_options = ["--start", write_solution(directory / "start.sol", values)]
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        path = cluster.write_file("model.lp", create_model())
        first_start = write_solution(
            directory / "agency.sol", {**FIXED_VALUES, "agency": 1, "extra": 1}
        )
        options = ["--relax-rows", "soft_*", "--start", first_start, "--time-limit", 4]
        job_id = cluster.submit_job(path, "--audit", *options)
        cluster.start_worker("first")
        require_success(cluster.run_command("wait", job_id))
        cluster.stop_node("first")
        # The new limit returns to the unproven violation, in whose tree each leaf has a solution.
        require_success(cluster.run_command("resume", job_id, "--time-limit", 100_000))
        retired = retire_job(cluster, job_id)
        violation, cost = (level["objective"] for level in retired["levels"])
        require(violation >= 1 and cost is not None, retired)
        reply = cluster.run_command("resume", job_id, *([] if is_control else start_options))
        successor_id = require_success(reply)["job_id"]
        if is_control:
            require_success(cluster.run_command("update", successor_id, *start_options))
        cluster.start_worker("last")

        def get_successor():
            return cluster.api.get_status(successor_id)

        wait_until(lambda: get_successor()["status"] == "optimal", 120, "an optimum")
        assert [level["objective"] for level in get_successor()["levels"]] == [0, 1000]
