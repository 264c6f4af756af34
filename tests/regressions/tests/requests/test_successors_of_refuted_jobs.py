"""The successor that `resume` starts has the model, the options and the owner of its retired job.

The journal describes each bug under the name of its test.
"""

import pytest

from support.cluster import Cluster
from support.commands import require_success
from support.faulty_worker import retire_job
from support.models import SMALL_MODEL, create_market_split
from support.users import User

HARD_MODEL, HARD_SOLUTION = create_market_split(8, 70, 1)
# With `--relax-rows split_*`, only the violation is hard. Three shifts give 0.9999999, so the literal
# model needs the reserve, and its optimum is 100.
SHORTAGE_MODEL = (
    "Minimize\n cost: 100 reserve\nSubject To\n hours: 0.3333333 shifts + reserve >= 1\n"
    + "".join(
        line.split(" + under")[0] + " =" + line.split("=")[1]
        for line in HARD_MODEL.splitlines(keepends=True)
        if "split_" in line
    )
    + "Bounds\n shifts <= 3\nBinaries\n reserve"
    + HARD_MODEL.split("Binaries\n")[1]
)


@pytest.fixture
def cluster(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        yield cluster


def solve_successor(cluster, *options):
    path = cluster.write_file("model.lp", SHORTAGE_MODEL)
    job_id = cluster.submit_job(path, "--audit", "--feasibility-tolerance", 0, *options)
    retired = retire_job(cluster, job_id)
    start_path = cluster.write_file("start.sol", HARD_SOLUTION + "reserve 1\n")
    successor = require_success(cluster.run_command("resume", job_id, "--start", start_path))
    assert successor["model"] == retired["model"]
    assert len(successor.get("levels", [])) == len(retired.get("levels", []))
    cluster.start_worker()
    return cluster.run_command("wait", successor["job_id"], timeout_seconds=240)


def test_successor_of_refuted_job_loses_levels(cluster):
    job = solve_successor(cluster, "--relax-rows", "split_*")
    assert (job["status"], job["objective"], job["levels"][0]["objective"]) == ("optimal", 100, 0)


def test_successor_of_refuted_job_widens_rows(cluster):
    job = solve_successor(cluster, "--relax-rows", "split_*=1")
    assert (job["status"], job["objective"]) == ("optimal", 100)


def test_submitter_resumes_retired_job_of_other_user(cluster):
    owner, other = User(cluster, "owner"), User(cluster, "other")
    submit = [cluster.write_file("model.lp", HARD_MODEL), "--audit", "--request-id", "week"]
    job_id = owner.submit_job(*submit)
    retire_job(cluster, job_id)
    assert other.run_command("resume", job_id).get("error") == "forbidden"
    other_job = other.run_command("submit", *submit)
    assert (other_job["owner"], other_job["start"]) == ("other", None)
    successor = cluster.run_command("resume", job_id)
    assert successor["owner"] == "owner"
    assert owner.submit_job(*submit) == successor["job_id"]
    assert other.run_command("resume", job_id).get("error") == "forbidden"
    assert cluster.run_command("events", job_id)["events"][-1]["action"] == "replaced"


def test_resume_changes_job_with_reused_request_id(cluster):
    path = cluster.write_file("model.lp", HARD_MODEL)
    job_id = cluster.submit_job(path, "--audit", "--request-id", "weekly")
    retired = retire_job(cluster, job_id)
    first_id = cluster.run_command("resume", job_id)["job_id"]
    assert cluster.run_command("resume", job_id)["job_id"] == first_id
    for command in ("cancel", "delete"):
        require_success(cluster.run_command(command, first_id))
    submit = [cluster.write_file("other.lp", SMALL_MODEL), "--request-id", "weekly"]
    other_id = cluster.submit_job(*submit)
    successor = cluster.run_command("resume", job_id, "--gap", 0.5)
    assert (successor["model"], successor["options"]["gap"]) == (retired["model"], 0.5)
    assert cluster.run_command("status", other_id)["options"]["gap"] == 0
    assert cluster.submit_job(*submit) == other_id
