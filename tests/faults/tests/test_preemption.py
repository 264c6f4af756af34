"""What a long job loses to the short jobs beside it."""

from helpers import ENDLESS_MODEL, get_status, run_json, submit_count, wait_until

from faultcheck.models import ModelSpec, get_answer

SHORT_MODEL = ModelSpec("count", 10, 1)


def run_short_job(cluster, directory, *arguments):
    status = run_json(cluster, "wait", submit_count(cluster, directory, SHORT_MODEL, *arguments))
    assert (status["status"], status["solution_count"]) == ("counted", get_answer(SHORT_MODEL))


def test_preempted_search_continues_without_loading_again(cluster, tmp_path):
    job_id = submit_count(cluster, tmp_path, ENDLESS_MODEL)
    node_count = 0
    for _ in range(3):
        wait_until(lambda count=node_count: get_status(cluster, job_id)["node_count"] > count)
        run_short_job(cluster, tmp_path, "--priority", "1")
        node_count = get_status(cluster, job_id)["node_count"]
    wait_until(lambda: get_status(cluster, job_id)["node_count"] > node_count)
    log = cluster.workers[0].log_path.read_text()
    assert "resuming the suspended search" in log
    # A leave that times out on a loaded machine, or an election, discards the search.
    assert log.count("resuming the suspended search") == 3 or log.count("joined the leader") > 1


def test_count_is_exact_after_many_preemptions(cluster, tmp_path):
    spec = ModelSpec("count", 25, 1)
    job_id = submit_count(cluster, tmp_path, spec)
    node_count = 0

    def has_advanced():
        status = get_status(cluster, job_id)
        return status["node_count"] > node_count or status["status"] != "running"

    while (status := get_status(cluster, job_id))["status"] == "running":
        node_count = status["node_count"]
        wait_until(has_advanced)
        run_short_job(cluster, tmp_path, "--priority", "1")
    assert (status["status"], status["solution_count"]) == ("counted", get_answer(spec)), status
    assert "resuming the suspended search" in cluster.workers[0].log_path.read_text()
