"""docs/internals/groups.md: workers with different cgroup namespaces or limits do not lend to each other."""

import subprocess

import pytest

from support.base import require_programs, wait_until
from support.cluster import Cluster
from support.rail_jobs import generate_rail_model, list_searching_workers, wait_for_workers

CONTAINER_PREFIX = ["unshare", "--map-root-user", "--cgroup"]


@pytest.mark.parametrize(
    "prefixes",
    [
        [CONTAINER_PREFIX] * 2,
        [[], ["prlimit", f"--data={1 << 40}"]],
        [[], ["chrt", "--batch", "0"]],
    ],
    ids=["namespace", "data_limit", "policy"],
)
def test_lending_crosses_container_cgroups(directory, prefixes):
    require_programs(prefixes[1][0])
    if subprocess.run([*prefixes[1], "true"]).returncode:
        pytest.skip(f"needs the permission to run {prefixes[1]}")
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        workers = [cluster.start_new_worker(prefix=prefix) for prefix in prefixes]
        wait_for_workers(cluster, 2)
        cluster.submit_job(generate_rail_model(cluster))

        def has_lender():
            logs = [cluster.get_log_path(f"worker-{index}").read_text() for index in (1, 2)]
            return "lending the threads" in "".join(logs)

        wait_until(
            lambda: has_lender() or list_searching_workers(workers) == workers, 120, "a search"
        )
        assert not has_lender()
