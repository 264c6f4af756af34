"""The log names the method of each solution, also of the one that reaches the gap."""

import pytest

from support.base import wait_until
from support.cluster import Cluster
from support.commands import require_success
from support.rail_jobs import generate_rail_model


def test_log_omits_solution_that_ends_job(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker(thread_count=2)
        for seed in range(1, 9):
            model_path = generate_rail_model(cluster, 2000, seed)
            job = require_success(cluster.run_command("solve", model_path, "--gap", 0.1))
            expected = pytest.approx(job["objective"], abs=1e-3)

            def count_lines(job_id=job["job_id"], expected=expected):
                texts = (line["text"] for line in cluster.run_command("log", job_id)["lines"])
                solutions = (text for text in texts if text.startswith("solution: "))
                return sum(float(text.split()[-1]) == expected for text in solutions)

            # The last lines commit after the end of the job.
            assert wait_until(count_lines, 20) == 1, f"seed {seed}"
