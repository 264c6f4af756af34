"""A job with `--after` and `--start-job` starts from the final plan of that job, or says why it does not.

No worker runs, so each solution comes from a start. The journal describes each bug under the name of its test.
"""

import random
import re

import pytest

from support.base import limit_free_space, mount_tmpfs, rerun_in_mount_namespace
from support.cluster import Cluster
from support.commands import require_success


def write_model(cluster, name, column_count):
    terms = [name, *(f"flow_{index}_a" for index in range(column_count))]
    text = f"Maximize\n obj: {' + '.join(terms[1:])}\nSubject To\n limit: {name} <= 1\nBounds\n"
    text += "".join(f" {term} <= 2000000\n" for term in terms[1:])
    return cluster.write_file(f"{name}.lp", f"{text}General\n {' '.join(terms)}\nEnd\n")


def add_plan(cluster, job_id, values):
    lines = "".join(f"flow_{index}_a {value}\n" for index, value in enumerate(values))
    path = cluster.write_file("plan.sol", f"=obj= 0\n{lines}")
    require_success(cluster.run_command("update", job_id, "--start", path))


def wait_for_release(cluster, job_id):
    def is_released(job):
        return not re.search("until job|retrying", job["waiting_reason"] or "")

    return cluster.api.wait_for_status(job_id, is_released, "the release", 120)


@pytest.fixture
def cluster(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        yield cluster


def test_delete_of_base_job_drops_starts_of_scenarios(cluster):
    base_id, gate_id = (cluster.submit_job(write_model(cluster, "base", 5000)) for _ in range(2))
    path = write_model(cluster, "scenario", 5000)
    job_ids = [
        cluster.submit_job(path, "--after", predecessor, "--start-job", base_id)
        for predecessor in [base_id] * 4 + [gate_id] * 2
    ]
    values = random.Random(1).choices(range(1, 10**6), k=5000)
    add_plan(cluster, base_id, values)
    for command in [("cancel", job_ids[-1]), ("cancel", base_id), ("delete", base_id)]:
        require_success(cluster.run_command(*command))
    # A restart removes the blobs that no job refers to.
    cluster.stop_node(1)
    cluster.start_coordinator(1)
    cluster.wait_until_healthy()
    for command in [("resume", job_ids[-1]), ("cancel", gate_id)]:
        require_success(cluster.run_command(*command))
    assert [wait_for_release(cluster, job_id)["objective"] for job_id in job_ids] == [
        sum(values)
    ] * 6


def test_scenario_without_a_plan_has_a_warning(cluster):
    base_id = cluster.submit_job(path := write_model(cluster, "base", 3))
    job_id = cluster.submit_job(path, "--after", base_id, "--start-job", base_id)
    require_success(cluster.run_command("cancel", base_id))
    assert wait_for_release(cluster, job_id)["warnings"] == [
        "start: job 1 has no solution to start from"
    ]


def test_report_compares_with_superseded_start(cluster):
    base_id = cluster.submit_job(write_model(cluster, "base", 3))
    add_plan(cluster, base_id, [1, 1, 1])
    job_id = cluster.submit_job(
        write_model(cluster, "scenario", 3), "--after", base_id, "--start-job", base_id
    )
    add_plan(cluster, base_id, [2, 2, 2])
    require_success(cluster.run_command("cancel", base_id))
    assert wait_for_release(cluster, job_id)["start"]["match"]["matched_count"] == 3
    add_plan(cluster, job_id, [2, 2, 3])
    require_success(
        cluster.run_command("report", job_id, "--output", cluster.directory / "report.html")
    )
    table = re.search(
        r'<table id="changes".*?</table>',
        (cluster.directory / "report.html").read_text(),
        re.DOTALL,
    )
    assert re.findall(r"flow_\d", table[0]) == ["flow_2"]


def test_after_drops_start_on_full_disks(request, directory):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory) as cluster:
        disks = list(map(cluster.get_data_directory, cluster.replica_ids))
        for disk in disks:
            mount_tmpfs(request, disk, 64)
        cluster.bootstrap_cluster()
        base_id = cluster.submit_job(write_model(cluster, "base", 120_000))
        # With a further column, its start is not a blob that the replicas have.
        path = write_model(cluster, "scenario", 120_001)
        job_id = cluster.submit_job(path, "--after", base_id, "--start-job", base_id)
        other_id = cluster.submit_job(write_model(cluster, "other", 1), "--after", base_id)
        values = random.Random(1).choices(range(1, 10**6), k=120_000)
        add_plan(cluster, base_id, values)
        for disk in disks:
            limit_free_space(disk, 200_000)
        require_success(cluster.run_command("cancel", base_id))
        wait_for_release(cluster, other_id)
        job = cluster.api.wait_for_status(
            job_id, lambda job: "until job" not in (job["waiting_reason"] or ""), "an attempt", 120
        )
        assert "retrying to read the solution of job 1" in job["waiting_reason"]
        for disk in disks:
            limit_free_space(disk, 32 << 20)
        assert wait_for_release(cluster, job_id)["objective"] == sum(values)
