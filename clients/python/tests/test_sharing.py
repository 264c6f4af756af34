"""Several jobs on one cluster: priorities, thread limits, scenarios, the log and the stall time."""

import time
from datetime import UTC, datetime

import pytest
from conftest import TIMEOUT_SECONDS, Cluster

import shunter


def wait_for_threads(client, expected):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while (counts := [job.assigned_thread_count for job in client.list_jobs()]) != expected:
        assert time.monotonic() < deadline, f"the jobs have {counts} threads; expected {expected}"
        time.sleep(0.02)


def test_priorities_limits_and_deadlines_move_workers(tmp_path, endless_model, small_model):
    with Cluster(tmp_path / "cluster", worker_count=2) as cluster:
        client = cluster.client
        weekly = cluster.wait_for_solution(client.submit_job(endless_model).job_id)
        client.submit_job(endless_model, priority=5)
        wait_for_threads(client, [0, 2])
        preempted = client.get_status("1")
        assert (preempted.status, preempted.waiting_reason) == (
            "running",
            "waiting for workers, which job 2 has",
        )
        assert preempted.objective <= weekly.objective
        client.submit_job(small_model, priority=5, deadline=datetime(2999, 1, 1, tzinfo=UTC))
        assert client.wait_for_job("3").job.objective == 18
        assert client.get_status("1").elapsed_seconds == pytest.approx(
            preempted.elapsed_seconds, abs=1
        )
        client.update_job("2", max_threads=1)
        wait_for_threads(client, [1, 1, 0])
        client.update_job("2", max_threads=None, priority=-1)
        wait_for_threads(client, [2, 0, 0])
        pages = [client.list_jobs(page, page_size=2) for page in (1, 2, 3)]
        assert [[job.job_id for job in page] for page in pages] == [["1", "2"], ["3"], []]
        details = [event["detail"] for event in client.get_events("2")]
        assert details == [None, "max_threads 1", "priority -1, no max_threads"]


@pytest.mark.parametrize("options", [{"after": "1", "priority": 1}, {}])
def test_scenario_starts_from_the_last_solution_of_its_base(tmp_path, small_model, options):
    start = shunter.solve(small_model, threads=1).values
    with Cluster(tmp_path / "cluster", worker_count=0) as cluster:
        client = cluster.client
        client.submit_job(small_model)
        scenario = client.submit_job(small_model, start_job="1", **options)
        assert (scenario.status, scenario.objective) == ("queued", None)
        client.update_job("1", start=start)
        client.cancel_job("1")
        assert cluster.wait_for_solution("2").objective == 18


def test_comparison_says_what_the_bounds_prove(shared_cluster, small_model):
    client = shared_cluster.client
    base = client.wait_for_job(client.submit_job(small_model).job_id)
    name, value = next(iter(base.values.items()))
    variants = [{"fix": {name: 0}}, {}, {"start": base.values, "time_limit": 0}]
    job_ids = [client.submit_job(small_model, **options).job_id for options in variants]
    results = [client.wait_for_job(job_id) for job_id in job_ids]
    jobs = client.compare_jobs(base.job.job_id, *job_ids)["jobs"]
    assert [job["verdict"] for job in jobs] == ["worse", "equal", "unproven"]
    assert jobs[0]["difference"] == jobs[0]["max_difference"] == results[0].job.objective - 18
    assert {"name": name, "base_value": value, "value": 0} in jobs[0]["changed_variables"]
    assert (jobs[2]["changed_variable_count"], jobs[2]["min_difference"]) == (0, 0)


def test_log_names_the_source_of_each_solution(shared_cluster, small_model):
    client = shared_cluster.client
    job_id = client.wait_for_job(client.submit_job(small_model).job_id).job.job_id
    deadline = time.monotonic() + TIMEOUT_SECONDS
    # The last lines commit after the result.
    while not any(line["text"].endswith(", objective 18") for line in client.get_log(job_id)):
        assert time.monotonic() < deadline, client.get_log(job_id)
    topics = [line["text"].partition(":")[0] for line in client.get_log(job_id)]
    assert (topics[0], topics[-1]) == ("model", "optimal")
    assert {"presolve", "solution"} <= set(topics)


def test_stall_time_stops_a_job_that_no_longer_gains(location, endless_model):
    job = shunter.solve(endless_model, stall_time=0.3, **location).job
    assert job.status == "time_limit"
    assert "stall_time" in job.detail
    assert job.fields["stalled_seconds"] >= 0.3 and job.fields["is_resumable"]


@pytest.mark.parametrize(
    ("options", "expected_code"),
    [
        ({"max_threads": 0}, "bad_input"),
        ({"stall_time": -1}, "bad_input"),
        ({"after": "999999"}, "unknown_job"),
    ],
)
def test_invalid_option_is_refused(shared_cluster, small_model, options, expected_code):
    with pytest.raises(shunter.ShunterError) as error:
        shared_cluster.client.submit_job(small_model, **options)
    assert error.value.code == expected_code
