"""O23: under `ulimit -d`, neither idle caches nor the stacks of parallel steps end a coordinator.

With --control, the first test does not lower the limit.
"""

import contextlib
import resource
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.base import require_programs, wait_until
from support.commands import require_success
from support.limited_cluster import LimitedCluster
from support.memory import read_memory_mib
from support.models import format_terms

NAMES = [f"x{index}" for index in range(1000)]
#: A model has 46 MiB.
FREE_MIB = 30


def submit_stopped_job(cluster, cost):
    rows = f" {format_terms([1] * len(NAMES), NAMES)} >= 1\n" * 2000
    text = f"Minimize\n {cost} x0\nSubject To\n{rows}Binaries\n{' '.join(NAMES)}\nEnd\n"
    start = cluster.write_file("start.sol", "".join(f"{name} 1\n" for name in NAMES))
    job_id = cluster.submit_job(cluster.write_file("model.lp", text), "--start", start)
    require_success(cluster.run_command("cancel", job_id))
    return job_id


def test_failed_allocation_empties_caches(directory, is_control):
    require_programs("prlimit")
    with LimitedCluster(directory, 1024) as cluster:
        cluster.bootstrap_cluster()
        job_id, _ = [submit_stopped_job(cluster, cost) for cost in (1, 2)]
        coordinator = cluster.processes[1]
        if not is_control:
            # This stands for the peaks of the other budgets. The second model is still cached.
            limit = (read_memory_mib(coordinator, "VmData") + FREE_MIB) << 20
            resource.prlimit(coordinator.pid, resource.RLIMIT_DATA, (limit, limit))
        status, _ = cluster.api.request_json(1, "GET", f"/v1/jobs/{job_id}/solution")
        assert status == 200
        assert cluster.list_exited_replicas() == []


def test_parallel_steps_follow_address_limit(directory):
    require_programs("prlimit")
    # This limit has room for two threads.
    with LimitedCluster(directory, 380) as cluster, ThreadPoolExecutor(1) as executor:
        cluster.bootstrap_cluster()
        tasks, names = Path(f"/proc/{cluster.processes[1].pid}/task"), set()
        submit = executor.submit(submit_stopped_job, cluster, 1)

        def record_thread_names():
            with contextlib.suppress(OSError):
                names.update(path.read_text().strip() for path in tasks.glob("*/comm"))
            return submit.done()

        wait_until(record_thread_names, 600, "the end of the submit", 0.005)
        submit.result()
        assert {name for name in names if name.startswith("load-")} <= {"load-0", "load-1"}
