"""The tokens of users, their roles on every route and replica, and the events of jobs."""

import json
import re
import shutil
import signal
import ssl
from contextlib import closing
from datetime import date
from http.client import HTTPSConnection

import pytest
from conftest import Cluster
from test_sharing import wait_for_threads

import shunter

PUBLIC_PATHS = ("/healthz", "/readyz")


def create_user_client(cluster, user, role, **limits):
    token = cluster.client.create_token(user, role, **limits)
    directory = cluster.file.parent.with_name(token["token_id"])
    (directory / "credentials").mkdir(parents=True)
    for name in ("cluster.toml", "credentials/ca.pem"):
        shutil.copy(cluster.file.parent / name, directory / name)
    (directory / "credentials/api.token").write_text(token["token"])
    return shunter.Client(directory / "cluster.toml")


def send_request(cluster, url, token, method, path):
    context = ssl.create_default_context(cafile=cluster.file.parent / "credentials/ca.pem")
    with closing(HTTPSConnection(url.removeprefix("https://"), context=context)) as connection:
        connection.request(method, path, headers={"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        return response.status, response.read()


def list_routes(cluster):
    document = json.loads(send_request(cluster, cluster.urls[0], "", "GET", "/openapi.json")[1])
    return [
        (method.upper(), re.sub(r"\{\w+\}", "1", path))
        for path, methods in document["paths"].items()
        for method in methods
        if path not in PUBLIC_PATHS
    ]


def test_viewer_changes_nothing_and_revoked_token_reads_nothing(cluster, small_model):
    cluster.client.wait_for_job(cluster.client.submit_job(small_model).job_id)
    token, routes = cluster.client.create_token("vera", "viewer"), list_routes(cluster)
    assert {("POST", "/v1/bootstrap"), ("DELETE", "/v1/jobs/1"), ("GET", "/metrics")} <= set(routes)
    for url in cluster.urls:
        assert send_request(cluster, url, token["token"], "GET", "/v1/jobs/1/solution")[0] == 200
        for method, path in routes:
            status, _ = send_request(cluster, url, token["token"], method, path)
            assert (status == 403) == (method != "GET" or path == "/v1/tokens"), (method, path)
    cluster.client.revoke_token(token["token_id"])
    for url in cluster.urls:
        assert {send_request(cluster, url, token["token"], *route)[0] for route in routes} == {401}
    [listed] = cluster.client.list_tokens()
    assert listed["revoked_at"] and "token" not in listed
    files = [path for path in cluster.file.parent.rglob("*") if path.is_file()]
    assert not any(token["token"][-64:].encode() in path.read_bytes() for path in files)


def test_replica_that_missed_the_revocation_does_not_accept_the_token(cluster):
    token, index = cluster.client.create_token("vera", "viewer"), cluster.find_leader_index()
    request = (cluster, cluster.urls[index], token["token"], "GET", "/metrics")
    assert send_request(*request)[0] == 200
    cluster.signal_nodes([index], signal.SIGSTOP)
    shunter.Client(cluster.file).revoke_token(token["token_id"])
    cluster.signal_nodes({0, 1, 2} - {index}, signal.SIGKILL)
    cluster.signal_nodes([index], signal.SIGCONT)
    assert send_request(*request)[0] in (401, 503)


def test_submitter_changes_only_own_jobs_and_events_name_the_users(cluster, endless_model):
    anna, ben = (create_user_client(cluster, user, "submitter") for user in ("anna", "ben"))
    assert anna.submit_job(endless_model, request_id="week").fields["owner"] == "anna"
    for write in [
        lambda: ben.cancel_job("1"),
        lambda: ben.update_job("1", priority=-1),
        lambda: ben.resume_job("1"),
        lambda: ben.delete_job("1"),
        lambda: ben.submit_job(endless_model, start_job="1", replace=True),
        lambda: ben.create_token("ben", "admin"),
    ]:
        with pytest.raises(shunter.ShunterError) as error:
            write()
        assert error.value.code == "forbidden"
    for _ in range(2):
        anna.update_job("1", gap=0.001, request_id="once")
    create_user_client(cluster, "olga", "admin").cancel_job("1")
    anna.resume_job("1")
    anna.submit_job(endless_model, start_job="1", replace=True)
    # Ben's request id denotes his own job, so his start does not reach that of Anna.
    own_job = ben.submit_job(endless_model, request_id="week", start={"item_0": 1})
    assert (own_job.job_id, own_job.fields["owner"]) == ("3", "ben")
    replaced = ben.get_status("1")
    assert replaced.fields["start"] is None
    assert (replaced.fields["replaced_by"], replaced.detail) == ("2", "replaced by job 2")
    cluster.client.delete_job("1")
    assert [(event["user"], event["action"], event["detail"]) for event in ben.get_events("1")] == [
        ("anna", "submitted", None),
        ("anna", "updated", "gap 0.001"),
        ("olga", "cancelled", None),
        ("anna", "resumed", None),
        ("anna", "replaced", "by job 2"),
        ("admin", "deleted", None),
    ]


def test_token_limits_priority_and_the_threads_of_all_its_jobs(tmp_path, endless_model):
    with Cluster(tmp_path / "cluster", worker_count=3) as cluster:
        anna = create_user_client(cluster, "anna", "submitter", max_priority=1, max_threads=2)
        anna.submit_job(endless_model, priority=1)
        wait_for_threads(anna, [2])
        for write in [
            lambda: anna.submit_job(endless_model, priority=2),
            lambda: anna.update_job("1", priority=2),
        ]:
            with pytest.raises(shunter.ShunterError, match=r"priority is 2.*at most 1") as error:
                write()
            assert error.value.code == "forbidden"
        for _ in range(2):
            anna.submit_job(endless_model, priority=1)
        wait_for_threads(anna, [1, 1, 0])
        assert "2 threads that the token allows" in anna.get_status("3").waiting_reason
        assert anna.get_cluster()["requested_thread_count"] == 2
        cluster.client.submit_job(endless_model, priority=-1)
        wait_for_threads(anna, [1, 1, 0, 1])
        cluster.client.update_job("3", priority=5)
        anna.update_job("3", priority=5, gap=0.001)
        wait_for_threads(anna, [1, 0, 1, 1])


@pytest.mark.parametrize(("role", "max_threads"), [("admin", 4), ("submitter", 0)])
def test_limits_that_cannot_work_are_refused(shared_cluster, role, max_threads):
    with pytest.raises(shunter.ShunterError) as error:
        shared_cluster.client.create_token("anna", role, max_threads=max_threads)
    assert error.value.code == "bad_input"


def test_usage_of_a_user_survives_deletion_and_failover(cluster, endless_model):
    anna = create_user_client(cluster, "anna", "submitter")
    for client, seconds in [(anna, 0.5), (anna, 1), (cluster.client, 0.1)]:
        client.wait_for_job(client.submit_job(endless_model, time_limit=seconds).job_id)
    usage = anna.get_usage(user="anna")
    job_hours = {job["job_id"]: job["core_hours"] for job in usage["jobs"]}
    thread_seconds = sum(anna.get_status("2").fields["thread_seconds"].values())
    assert job_hours.keys() == {"1", "2"} and thread_seconds >= 1
    assert job_hours["2"] * 3600 == pytest.approx(thread_seconds, rel=0.25)
    expected = [{"user": "anna", "core_hours": pytest.approx(sum(job_hours.values()))}]
    assert usage["users"] == expected
    anna.delete_job("2")
    cluster.signal_nodes([cluster.find_leader_index()], signal.SIGKILL)
    assert anna.get_usage(user="anna", since=date(2020, 1, 1))["users"] == expected
    assert {job["job_id"] for job in anna.get_usage()["jobs"]} == {"1", "3"}
    assert anna.get_usage(since=date(2999, 1, 1)) == {"users": [], "jobs": []}
