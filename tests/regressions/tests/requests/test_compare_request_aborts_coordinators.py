"""O23: no read ends a coordinator, alone or beside others, and one that fits succeeds."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.limited_cluster import LimitedCluster

NAMES = [f"duty_{index}_".ljust(200, "x") for index in range(20_000)]


@pytest.fixture
def cluster(directory):
    with LimitedCluster(directory, 512) as cluster:
        cluster.bootstrap_cluster()
        cluster.submit_plan(NAMES, 0)
        cluster.submit_plan(NAMES, 1)
        yield cluster


def test_comparison_is_refused_only_if_its_changes_do_not_fit(cluster):
    result = cluster.try_command("compare", 1, *[2] * 100, "--limit", len(NAMES))
    assert (result.get("error"), cluster.list_exited_replicas()) == ("too_large", [])
    jobs = cluster.run_command("compare", 1, 2, 2, *[1] * 98, "--limit", len(NAMES))["jobs"]
    assert [len(job["changed_variables"]) for job in jobs] == [len(NAMES)] * 2 + [0] * 98


def test_concurrent_reads_share_the_memory(cluster):
    def fetch_status(path):
        return cluster.api.send_request(1, "GET", f"/v1/jobs/2/{path}")[0]

    paths = ["comparison?jobs=1,1,1,1,1,1&limit=20000", "solution", "report", "violations", "duals"]
    with ThreadPoolExecutor(40) as pool:
        assert set(pool.map(fetch_status, paths * 8)) == {200}


def test_solution_of_the_largest_accepted_model_is_returned(cluster):
    names = [f"duty_{index}_".ljust(4000, "x") for index in range(10_500)]
    model = cluster.directory / "large.lp"
    with model.open("w") as file:
        file.writelines(
            ["Maximize\n", *(f" + {name}\n" for name in names), "Subject To\nBinaries\n"]
        )
        file.writelines([*(f" {name}\n" for name in names), "End\n"])
    job_id = cluster.submit_job(model)
    cluster.start_worker()
    cluster.run_command("wait", job_id)
    status, body = cluster.api.send_request(1, "GET", f"/v1/jobs/{job_id}/solution")
    assert status == 200 and len(body) > 42_000_000
