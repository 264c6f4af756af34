"""A worker that has no address space for a further thread restarts, like one whose allocation fails.

With --control, the workers have no address limit.
"""

from support.base import require_programs
from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.cpu_time import wait_within_cpu_limit

# Timing and the size of the program decide which limits fail a thread start instead of an allocation.
LIMITS_MB = [305, 320, 280, 330, 270]


def check_worker(directory, model_path, prefix):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        worker = cluster.start_worker(thread_count=2, prefix=prefix)
        cluster.submit_job(model_path)
        log_path = cluster.get_log_path("worker")

        def is_decided():
            return any(text in log_path.read_text() for text in ("panicked", "restarting"))

        wait_within_cpu_limit(is_decided, [worker], 5)
        _, marker, message = log_path.read_text().partition("panicked")
        assert not marker, message[:300]
        assert worker.poll() is None


def test_thread_start_fails_under_address_limit(directory, is_control):
    require_programs("prlimit")
    path = directory / "rail.mps"
    require_success(run_shunter("generate", "rail", "--variables", 100_000, "--output", path))
    for limit_mb in LIMITS_MB:
        prefix = [] if is_control else ["prlimit", "--core=0", f"--as={limit_mb * 10**6}"]
        check_worker(directory / f"cluster-{limit_mb}", path, prefix)
