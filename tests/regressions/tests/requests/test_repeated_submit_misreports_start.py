"""A repeated submit reports the outcome of another start, and hides the unknown names of its own."""

import pytest

from support.base import describe_result
from support.cluster import Cluster
from support.commands import require_success

MODEL = "Minimize\n obj: a + 2 b + 3 c\nSubject To\n r: a + b + c >= 2\nGenerals\n a b c\nEnd\n"


@pytest.fixture
def submit_start(directory):
    model_path, start_path = directory / "model.lp", directory / "start.sol"
    model_path.write_text(MODEL)
    with Cluster(directory, 1) as cluster:
        cluster.bootstrap_cluster()

        def submit_job(request_id, text):
            start_path.write_text(f"=obj= 0\n{text}\n")
            options = ["--request-id", request_id, "--start", start_path, "--cutoff", 5]
            return require_success(cluster.run_command("submit", model_path, *options))

        yield submit_job


def test_repeated_submit_shows_outcome_of_another_start(submit_start, is_control):
    submit_start("week", "c 2")
    if not is_control:
        submit_start("week", "b 2")
    start = submit_start("week", "c 2")["start"]
    assert start["outcome"] == "ignored", describe_result("ignored, since 6 is above 5", start)


def test_repeated_submit_hides_unknown_names(submit_start, is_control):
    submit_start("week", "b 2")
    job = submit_start("other" if is_control else "week", "a 2\nremoved_duty 1")
    report = [job["warnings"], job["start"]]
    assert "removed_duty" in str(report), describe_result("a warning about removed_duty", report)
