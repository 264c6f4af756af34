"""docs/internals/confirmed-bounds.md: another worker evaluates a bound if there is one, also outside the job."""

from support.base import wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def test_only_worker_of_job_confirms_own_bound(directory, monkeypatch):
    model_path = directory / "model.mps"
    require_success(run_shunter("generate", "rail", "--variables", 20000, "--output", model_path))
    monkeypatch.setenv("SHUNTER_LOG", "info,openraft=off,shunter_worker::guest_evaluations=debug")
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        names = ["worker1", "worker2"]
        for name in names:
            cluster.start_worker(name, "--isolated", thread_count=2)
        wait_until(lambda: cluster.run_command("status")["worker_count"] == 2, 30, "two workers")
        job_id = cluster.submit_job(model_path, "--max-threads", 2)

        def list_guest_bounds():
            lines = "".join(cluster.get_log_path(name).read_text() for name in names).splitlines()
            return [float(line.partition("bound=")[2]) for line in lines if "as a guest" in line]

        assert wait_until(lambda: any(bound > 0 for bound in list_guest_bounds()), 120)
        bound = max(list_guest_bounds())
        assert wait_until(
            lambda: (cluster.run_command("status", job_id)["bound"] or 0) >= 0.999 * bound, 30
        )
