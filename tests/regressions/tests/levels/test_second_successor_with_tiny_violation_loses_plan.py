"""The successor of a successor has its plan at once, also if the least violation is below 1e-9.

With --control, the least violation is 3e-4.
"""

from support.base import require
from support.cluster import Cluster
from support.commands import require_success
from support.faulty_worker import retire_job
from support.models import create_market_split


def create_model(link_count):
    """`lower` contradicts `upper` by `w0`, which is 3 / 10000^`link_count`."""
    rows = [f"scale{i}: 10000 w{i} - w{i + 1} = 0" for i in range(link_count)]
    rows += ["lower: z - w0 >= 1", "upper: z <= 1", "Bounds", f"w{link_count} = 3", "Binaries"]
    text = create_market_split(8, 70, 1)[0].replace("Binaries", "\n".join(rows))
    return text.replace("Subject To", "+ 100 z\nSubject To")


def test_second_successor_with_tiny_violation_loses_plan(directory, is_control):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        path = cluster.write_file("model.lp", create_model(1 if is_control else 4))
        job_id = cluster.submit_job(path, "--audit", "--relax-rows", "lower")
        for _ in range(2):
            retired = retire_job(cluster, job_id)
            violation, cost = (level["objective"] for level in retired["levels"])
            require(violation > 0 and cost is not None, retired)
            successor = require_success(cluster.run_command("resume", job_id))
            job_id = successor["job_id"]
        assert successor["objective"] is not None, (cost, successor["plan"])
        assert successor["plan"]["true_cost"] <= cost + 1e-6
