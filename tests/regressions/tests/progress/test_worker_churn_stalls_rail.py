"""One-thread workers that are each killed after a while never give a large model a bound with cuts and a schedule.

Lifetimes are in processor time, so that they do not depend on the load. --control keeps the first workers.
"""

from support.base import require, wait_until
from support.cluster import Cluster
from support.commands import run_shunter
from support.cpu_time import IDLE_TIMEOUT_SECONDS, read_cpu_seconds

VARIABLE_COUNT = 100_000
#: One for each worker. They are too short for two dives and the first LP side by side.
LIFETIME_CPU_SECONDS = [4, 5, 7]
GAP = 0.1
CPU_SECONDS = 240


def test_worker_churn_stalls_rail(directory, is_control):
    path = directory / "model.mps"
    options = ["--variables", VARIABLE_COUNT, "--seed", 1, "--output", path]
    run_shunter("generate", "rail", *options, timeout_seconds=50)
    with Cluster(directory, 1, command_timeout_seconds=120) as cluster:
        cluster.bootstrap_cluster()
        require("error" not in cluster.run_command("submit", path, "--gap", GAP), "submit failed")

        def start_worker():
            return cluster.start_new_worker("--isolated", thread_count=1)

        workers, spent_seconds = [start_worker() for _ in LIFETIME_CPU_SECONDS], 0

        def replace_workers_until_end():
            nonlocal spent_seconds
            for index, lifetime in enumerate(LIFETIME_CPU_SECONDS):
                if not is_control and (seconds := read_cpu_seconds(workers[index])) >= lifetime:
                    workers[index].kill()
                    workers[index], spent_seconds = start_worker(), spent_seconds + seconds
            is_late = spent_seconds + sum(map(read_cpu_seconds, workers)) > CPU_SECONDS
            return is_late or cluster.run_command("status", 1)["status"] == "gap_limit"

        wait_until(replace_workers_until_end, IDLE_TIMEOUT_SECONDS, "the end of the job", 0.3)
        status = cluster.run_command("status", 1)
        print(f"{spent_seconds + sum(map(read_cpu_seconds, workers)):.0f} s of processor time")
        assert status["status"] == "gap_limit", (status["objective"], status["bound"])
