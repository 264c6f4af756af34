"""J6, O11: 3 threads exceed the memory of a cgroup in which 1 thread fits, so the kernel kills them.

A worker gets the limit as it would from its cgroup, and the test reads its peak memory.
With --control, the worker has 1 thread.
"""

from support.base import describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.cpu_time import wait_within_cpu_limit
from support.memory import read_peak_memory_mib

LIMIT_MIB = 185


def test_local_solve_killed_in_cgroup(directory, is_control):
    model_path = directory / "model.mps"
    require_success(run_shunter("generate", "rail", "--variables", 20000, "--output", model_path))
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        option = f"--default-memory-limit={LIMIT_MIB}MiB"
        worker = cluster.start_worker("worker", option, thread_count=1 if is_control else 3)
        job_id = cluster.submit_job(model_path)
        wait_until(lambda: read_peak_memory_mib(worker) > LIMIT_MIB, 45)
        # A worker that does not search also stays within the limit.
        assert wait_within_cpu_limit(
            lambda: cluster.try_command("status", job_id).get("gap") is not None, [worker], 60
        ), "expected a solution and a bound"
        peak_mib = read_peak_memory_mib(worker)
    assert peak_mib <= LIMIT_MIB, describe_result(f"at most {LIMIT_MIB} MiB", f"{peak_mib} MiB")
