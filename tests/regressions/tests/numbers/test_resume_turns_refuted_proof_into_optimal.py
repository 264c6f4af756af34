"""`resume` must not report `optimal` for a job whose bound a feasible solution has refuted."""

import random

import pytest

from support.base import ACTIVE_STATUSES, SetupError, describe_result, wait_until
from support.cluster import Cluster

ROW_COUNT, COLUMN_COUNT = 6, 50


def build_model_and_start(coefficient):
    """Returns a market split model with the optimum 0 beside rows with an uncertified bound, and a start of cost 0.5."""
    generator = random.Random(1)
    planted = [generator.randrange(2) for _ in range(COLUMN_COUNT)]
    rows, start = [], {f"item_{index}": value for index, value in enumerate(planted)}
    for row in range(ROW_COUNT):
        weights = [generator.randrange(1, 100) for _ in planted]
        terms = " ".join(f"+ {weight} item_{index}" for index, weight in enumerate(weights))
        side = sum(weight * value for weight, value in zip(weights, planted, strict=False))
        rows.append(f" split_{row}: {terms} + shortage_{row} - surplus_{row} = {side}")
    costs = " ".join(f"+ shortage_{row} + surplus_{row}" for row in range(ROW_COUNT))
    model = "\n".join(
        [
            "Minimize",
            f" cost: 100 purchase + 0.5 extra {costs}",
            "Subject To",
            *rows,
            " demand: 3 supply - 2 output + purchase >= 0.01",
            f" yield: supply - {coefficient} output <= 0",
            "Generals",
            " purchase",
            "Binaries",
            " extra",
            *(f" {name}" for name in start),
            "End",
            "",
        ]
    )
    start.update(extra=1, output=1000000000, supply=666666666.68)
    return model, "=obj= 0.5\n" + "".join(f"{name} {value}\n" for name, value in start.items())


@pytest.fixture
def cluster(directory):
    with Cluster(directory, 1, command_timeout_seconds=150, request_timeout_seconds=12) as cluster:
        yield cluster


def test_resume_turns_refuted_proof_into_optimal(cluster, is_control):
    model, start = build_model_and_start("0.7" if is_control else "0.6666666667")
    start_path = cluster.directory / "start.sol"
    start_path.write_text(start)
    cluster.bootstrap_cluster()
    cluster.api.wait_for_path("/readyz")
    cluster.start_worker("first", "--name", "first")
    job_id = cluster.api.submit_job(1, "split", model)
    wait_until(lambda: cluster.api.get_job(1, job_id)["bound"] is not None, 30, "a bound")
    wait_until(lambda: cluster.api.get_job(1, job_id)["bound"] > 0.5, 3)
    cluster.kill_node("first")
    if cluster.api.get_job(1, job_id)["status"] not in ACTIVE_STATUSES:
        raise SetupError(f"the job ended before the start: {cluster.api.get_job(1, job_id)}")
    updated = cluster.run_command("update", job_id, "--start", start_path)
    cluster.run_command("resume", job_id)
    job = cluster.api.get_job(1, job_id)
    actual = (
        f"{updated.get('status')} after update, {job['status']} at {job['objective']} after resume"
    )
    is_kept = job["status"] != "optimal" or abs(job["objective"]) < 1e-6
    assert is_kept, describe_result("no status optimal above the optimum 0", actual)
