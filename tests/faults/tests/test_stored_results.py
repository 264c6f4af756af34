"""Everything that a stopped job returns survives the replacement of every disk, one at a time.

An empty replica copies only the blobs that the snapshot refers to, so an unlisted blob is lost.
"""

import json
import os
from pathlib import Path

from helpers import SMALL_MODEL, get_status, run_json, wait_until, write_model

from faultcheck.log_events import count_log_events
from faultcheck.models import ModelSpec
from faultcheck.plan_models import RELAXED_ROW_PATTERN, PlanSpec, create_plan_model

INFEASIBLE_MODEL = "Minimize\n x\nSubject To\n low: x + y >= 3\n high: x + y <= 2\nEnd\n"
TIMEOUT_SECONDS = 300


def stop_job_with_archived_level(cluster, directory):
    """Returns the id of a job in its second level, whose first one has an audit archive."""
    model_path = write_model(directory, ModelSpec("levels", 200, 1))
    job_id = run_json(cluster, "submit", model_path, "--audit")["job_id"]
    wait_until(lambda: count_log_events(cluster.directory)["log audit archives"], TIMEOUT_SECONDS)
    # The first level ends after half of the limit.
    time_limit = 2 * get_status(cluster, job_id)["elapsed_seconds"] + 10
    run_json(cluster, "update", job_id, "--time-limit", str(time_limit))
    wait_until(lambda: get_status(cluster, job_id)["levels"][1]["is_current"], TIMEOUT_SECONDS)
    assert run_json(cluster, "cancel", job_id)["levels"][1]["is_current"]
    return job_id


def create_results(cluster, directory):
    """Returns the commands that read the results of several stopped jobs."""
    levels_id = stop_job_with_archived_level(cluster, directory)
    model_path = write_model(directory, ModelSpec("mixed", 40, 1))
    pool_id = run_json(cluster, "solve", model_path, "--pool-size", "5", "--audit")["job_id"]
    options = ["--start-job", pool_id, "--after", pool_id]
    successor_id = run_json(cluster, "solve", model_path, *options)["job_id"]
    plan = create_plan_model(PlanSpec(1, 4, False, row_penalty=7, change_penalty=25))
    plan_path, start_path = directory / "plan.lp", directory / "start.sol"
    plan_path.write_text(plan.format_lp())
    start_path.write_text(plan.format_plan(plan.reference))
    options = ["--start", start_path, "--change-penalty", "25", "--relax-rows", RELAXED_ROW_PATTERN]
    plan_id = run_json(cluster, "solve", plan_path, *options, "--audit")["job_id"]
    plan_path.write_text(INFEASIBLE_MODEL)
    infeasible_id = run_json(cluster, "solve", plan_path)["job_id"]
    output_path = directory / "output"
    commands = [("pool", pool_id), ("duals", pool_id), ("conflict", infeasible_id)]
    commands += [("compare", pool_id, successor_id), ("events", levels_id)]
    for job_id in (levels_id, pool_id, plan_id):
        commands += [("solution", job_id, "--solution", output_path)]
        commands += [("audit", job_id, "--output", output_path)]
    return commands


def read_result(cluster, command):
    """Returns the reply or the written file, without the job's status, which names the cluster."""
    reply = wait_until(lambda: "error" not in (reply := run_json(cluster, *command)) and reply)
    if not isinstance(command[-1], Path):
        return {name: value for name, value in reply.items() if name != "job"}
    lines = command[-1].read_text().splitlines()
    if command[0] == "solution":
        return lines
    return sorted(json.dumps(json.loads(line) | {"job": None}) for line in lines)


def compact_logs(cluster, directory):
    """Causes a snapshot by the deletion of a further job."""
    job_id = run_json(cluster, "solve", write_model(directory, SMALL_MODEL))["job_id"]
    logs = [(replica.data_directory / "log").open("rb") for replica in cluster.replicas]
    run_json(cluster, "delete", job_id)
    for log in logs:
        with log:
            wait_until(lambda log=log: os.fstat(log.fileno()).st_nlink == 0)


def test_results_survive_the_replacement_of_every_disk(cluster, tmp_path):
    commands = create_results(cluster, tmp_path)
    expected = [read_result(cluster, command) for command in commands]
    compact_logs(cluster, tmp_path)
    for replica in cluster.replicas:
        replica.kill()
        replica.empty_disk()
        replica.start()
        wait_until(lambda: all(cluster.probe(other, "ready") for other in cluster.replicas))
    for command, result in zip(commands, expected, strict=True):
        assert read_result(cluster, command) == result, command
