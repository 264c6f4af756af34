"""O23: jobs that start together fit into a coordinator that has admitted each of them.

The coordinator counts 256 MiB. Each model has 62 MB, and about 1 MB when it is compressed.
With --control, the jobs have a cutoff, so that the coordinator tries no trivial solution.
"""

from support.base import require_programs, wait_until
from support.limited_cluster import LimitedCluster
from support.models import format_terms

JOB_COUNT = 12
NAMES = [f"x{index}" for index in range(1000)]


def test_trivial_solutions_exceed_coordinator_memory(directory, is_control):
    require_programs("prlimit")
    rows = "".join(
        f" {format_terms((1 + row * column % 97 for column in range(1000)), NAMES)}"
        f" >= {9000 + row % 31}\n"
        for row in range(2600)
    )
    costs = [40 + column % 13 for column in range(1, 1000)]
    with LimitedCluster(directory, 512) as cluster:
        cluster.bootstrap_cluster()
        for cost in range(1, JOB_COUNT + 1):
            objective, binaries = format_terms([cost, *costs], NAMES), " ".join(NAMES[:50])
            text = f"Minimize\n {objective}\nSubject To\n{rows}Binaries\n{binaries}\nEnd\n"
            options = ["--cutoff", "1e9"] if is_control else []
            cluster.submit_job(cluster.write_file("model.lp", text), *options)
        for _ in range(JOB_COUNT):
            cluster.start_new_worker("--isolated")

        def has_presolved_jobs():
            log = cluster.get_log_path(1).read_text()
            presolve_count = log.count("committed the presolved model")
            return presolve_count >= JOB_COUNT or cluster.list_exited_replicas()

        wait_until(has_presolved_jobs, 600, "the presolve of all jobs", 0.5)
        assert cluster.list_exited_replicas() == []
