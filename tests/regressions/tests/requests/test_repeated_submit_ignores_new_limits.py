"""J12: a submit that repeats a request id says so if the job does not get its limits."""

from support.cluster import Cluster
from support.commands import require_success


def test_repeated_submit_ignores_new_limits(directory):
    (directory / "model.lp").write_text("Minimize\n x\nSubject To\n row: x >= 1\nEnd\n")
    submit = ["submit", directory / "model.lp", "--request-id", "week"]
    submit += ["--deadline", "2100-01-01T00:00:00.1234567Z"]
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        for options in [], [], ["--gap", 0.1], ["--time-limit", 60]:
            job = require_success(cluster.run_command(*submit, *options))
            assert ("keeps its own gap" in str(job["warnings"])) == bool(options), job
