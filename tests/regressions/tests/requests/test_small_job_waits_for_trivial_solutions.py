"""B4: the search of a small job does not wait for the trivial solutions of queued jobs with a lower priority.

With --control, the large jobs have a cutoff, so that the coordinator tries no trivial solution.
"""

import random

from support.base import require_programs
from support.cpu_time import wait_within_cpu_limit
from support.limited_cluster import LimitedCluster
from support.models import format_terms

JOB_COUNT = 16
#: The coordinator's processor time for several trivial solutions.
CPU_SECONDS = 12
NAMES = [f"x{index}" for index in range(1000)]


def format_model(rng, rows, binaries):
    objective = format_terms((rng.randint(40, 52) for _ in NAMES), NAMES)
    return f"Minimize\n {objective}\nSubject To\n{rows}Binaries\n{' '.join(binaries)}\nEnd\n"


def test_small_job_waits_for_trivial_solutions(directory, is_control):
    require_programs("prlimit")
    rng = random.Random(1)
    dense_rows = "".join(
        f" {format_terms((rng.randint(1, 97) for _ in NAMES), NAMES)} >= {9000 + row % 31}\n"
        for row in range(2600)
    )
    cover_rows = "".join(f" {' + '.join(rng.sample(NAMES, 40))} >= 1\n" for _ in range(1000))
    options = ["--priority=-1", *(["--cutoff", "1e9"] if is_control else [])]
    with LimitedCluster(directory, 1024) as cluster:
        cluster.bootstrap_cluster()
        for _ in range(JOB_COUNT):
            path = cluster.write_file("large.lp", format_model(rng, dense_rows, NAMES[:50]))
            cluster.submit_job(path, *options)
        path = cluster.write_file("small.lp", format_model(rng, cover_rows, NAMES))
        job_id = cluster.submit_job(path, "--priority", 5)
        cluster.start_new_worker("--isolated")
        assert wait_within_cpu_limit(
            lambda: cluster.api.get_status(job_id)["objective"], [cluster.processes[1]], CPU_SECONDS
        ), "the small job has no solution"
