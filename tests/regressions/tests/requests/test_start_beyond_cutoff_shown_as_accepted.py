"""A start that is worse than --cutoff has the outcome `accepted`, although the job has no solution."""

from support.cluster import Cluster
from support.commands import require_success


def test_start_beyond_cutoff_shown_as_accepted(directory, is_control):
    model, start = directory / "model.lp", directory / "start.sol"
    model.write_text("Minimize\n obj: x\nSubject To\n c: x >= 6\nGeneral\n x\nEnd\n")
    start.write_text("x 25\n")
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cutoff = 30 if is_control else 10
        job = require_success(
            cluster.run_command("submit", model, "--start", start, "--cutoff", cutoff)
        )
    outcome = job["start"]["outcome"]
    assert outcome != "accepted" or job["objective"] is not None, (
        f"expected a solution, or an outcome other than accepted; actual {outcome} "
        f"({job['start']['message']}) with the objective {job['objective']}"
    )
