"""U1: the audit export of an infeasible job panics if the submit has rounded the sides of an integer
row past each other. On a healthy cluster, `audit` then ends with `no_quorum`.

With --control, the sides are far from an attainable value, and the job is infeasible too.
"""

import pytest

from support.audits import run_audit_checker
from support.base import describe_result, require
from support.cluster import Cluster
from support.commands import try_shunter

# The row with the trigger, and without it.
ROWS = {
    "rounded_equation": ("x + y = 2.999999", "x + y = 2.5"),
    "strict_range": ("2.000001 <= x + y <= 2.5", "2.1 <= x + y <= 2.5"),
}


def write_model(directory, name, is_control):
    path, row = directory / "model.lp", ROWS[name][is_control]
    path.write_text(f"Minimize\n obj: x + 2 y\nSubject To\n c: {row}\nGeneral\n x y\nEnd\n")
    return path


def check_export(job, result, path):
    require(job.get("status") == "infeasible", f"the job is not infeasible: {job}")
    assert result["exit_code"] == 0, describe_result("an export", result)
    assert run_audit_checker(path) == (0, "")


@pytest.mark.parametrize("name", ROWS)
def test_local_audit_export_panics_on_crossed_sides(directory, is_control, name):
    state, path = directory / "state", directory / "proof.jsonl"
    model_path = write_model(directory, name, is_control)
    job = try_shunter("solve", model_path, "--audit", "--threads", 1, "--data-dir", state)
    check_export(job, try_shunter("audit", 1, "--data-dir", state, "--output", path), path)


def test_cluster_audit_export_panics_on_crossed_sides(directory, is_control):
    path = directory / "proof.jsonl"
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        cluster.submit_job(write_model(directory, "strict_range", is_control), "--audit")
        job = cluster.try_command("wait", 1)
        result = cluster.try_command("audit", 1, "--output", path)
        assert not cluster.list_exited_replicas()
        check_export(job, result, path)
