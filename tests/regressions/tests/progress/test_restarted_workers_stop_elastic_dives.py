"""After one restart of three workers, the elastic dives of a crew model keep their claim on the new workers.

--control restarts only two workers.
"""

import re

from support.base import require, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter

#: A worker logs its allocation at most twice a second. The new workers have to stay younger than the first ones.
FIRST_LINE_COUNT, NEW_LINE_COUNT = 40, 10


def test_restarted_workers_stop_elastic_dives(directory, is_control, monkeypatch):
    log_filter = "warn,shunter_search::allocation=debug,shunter_construct::elastic=debug"
    monkeypatch.setenv("SHUNTER_LOG", log_filter)
    path = directory / "model.mps"
    require_success(run_shunter("generate", "crew", "--duties", 30000, "--output", path))
    with Cluster(directory, 1) as cluster:
        cluster.bootstrap_cluster()
        job_id = cluster.submit_job(path)

        def read_claims(name, marker=""):
            """Return the claims from the first `marker` in the log on."""
            log = cluster.get_log_path(name).read_text()
            log = log[log.index(marker) :] if marker in log else ""
            return list(map(float, re.findall(r"Construct [\d.]+ s \([\d.]+, ([\d.]+),", log)))

        def run_workers(names, line_count):
            def has_lines():
                return all(len(read_claims(name)) >= line_count for name in names)

            for name in names:
                cluster.start_worker(name, "--isolated")
            wait_until(has_lines, 300, f"{line_count} allocations of each worker")

        first_names = ["first-1", "first-2", "first-3"]

        def has_elastic_search():
            claims = [read_claims(name, "solved the elastic relaxation") for name in first_names]
            return max(map(len, claims)) >= NEW_LINE_COUNT

        run_workers(first_names, FIRST_LINE_COUNT)
        # Until the end of the elastic relaxation, a lost worker does have an unfinished stage.
        wait_until(has_elastic_search, 600, "the elastic dives of a worker")
        status = cluster.run_command("status", job_id)
        require(0.002 < (status["gap"] or 0) < 0.2, f"the gap is {status['gap']}")
        indices = [1, 2] if is_control else [1, 2, 3]
        for index in indices:
            cluster.stop_node(f"first-{index}")
        names = [f"new-{index}" for index in indices]
        run_workers(names, NEW_LINE_COUNT)
        claims = [read_claims(name)[NEW_LINE_COUNT // 2 : NEW_LINE_COUNT] for name in names]
        assert any(map(any, claims)), f"the claims of the construction are {claims}"
