"""The successor of a retired job has its plan at once, also if the least violation is below 1e-9."""

from support.base import require
from support.cluster import Cluster
from support.commands import require_success
from support.faulty_worker import retire_job
from support.models import create_market_split


def create_model():
    """`w0` is 3e-16, by which `lower` contradicts `upper`. The cost spends the margin of that level."""
    rows = [f"scale{i}: 10000 w{i} - w{i + 1} = 0" for i in range(4)]
    rows += ["lower: z - w0 >= 1", "upper: z <= 1", "Bounds", "w4 = 3", "Binaries"]
    text = create_market_split(8, 70, 1)[0].replace("Binaries", "\n".join(rows))
    return text.replace("Subject To", "+ 100 z\nSubject To")


def test_successor_with_tiny_violation_loses_plan(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        path = cluster.write_file("model.lp", create_model())
        job_id = cluster.submit_job(path, "--audit", "--relax-rows", "lower")
        retired = retire_job(cluster, job_id)
        violation, cost = (level["objective"] for level in retired["levels"])
        require(0 < violation < 1e-9 and cost is not None, retired)
        successor = require_success(cluster.run_command("resume", job_id))
        assert successor["objective"] is not None and successor["objective"] <= cost + 1e-6
        assert successor["plan"]["true_cost"] <= cost + 1e-6
