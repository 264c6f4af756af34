"""docs/internals/confirmed-bounds.md: the replicas store each certificate of an audited job, also its first."""

from support.base import ACTIVE_STATUSES
from support.cluster import Cluster
from support.cpu_time import wait_within_cpu_limit
from support.triple_covers import OPTIMUM, write_triple_covers

JOB_COUNT = 4


def test_audit_loses_first_clause_proof(directory, is_control):
    model_path = write_triple_covers(directory / "model.lp")
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        worker = cluster.start_worker(thread_count=2)
        for seed in range(JOB_COUNT):
            job_id = cluster.submit_job(model_path, "--seed", seed, *["--audit"] * (not is_control))

            def get_final_status(job_id=job_id):
                job = cluster.run_command("status", job_id)
                return job["status"] not in ACTIVE_STATUSES and (job["status"], job["objective"])

            assert wait_within_cpu_limit(get_final_status, [worker], 60) == ("optimal", OPTIMUM)
            assert "is not stored" not in cluster.get_log_path(1).read_text()
