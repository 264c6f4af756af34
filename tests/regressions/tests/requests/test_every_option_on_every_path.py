"""Each path that builds or changes a job applies, refuses or names every option.

The options come from the OpenAPI document, so a new one fails here until it has a value below. The journal has the bugs
`resume_of_retired_job_drops_options`, `repeated_submit_drops_limits_silently` and `local_resume_ignores_pool_size`.
"""

import random

import pytest

from support.base import require
from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.faulty_worker import retire_job
from support.models import create_market_split, format_knapsack

MODEL = create_market_split(8, 70, 1)[0]
# A value of each option that is not its default.
VALUES = {
    "name": "week",
    "gap": 0.125,
    "time_limit": 5000,
    "deadline": "2099-01-01T00:00:00Z",
    "cutoff": 100000,
    "audit": True,
    "seed": 77,
    "relax_rows": ["split_0=3"],
    "change_penalty": 0.5,
    "feasibility_tolerance": 0.001,
    "priority": 4,
    "max_threads": 3,
    "stall_time": 4000,
    "pool_size": 7,
    "min_distance": 2,
    "settings": {"heuristic.rins": "off"},
}
# These exclude others, or name a job.
SINGLE_VALUES = {"count": True, "start_job": "1", "replace": True, "after": "1"}
REQUEST_OPTIONS = {"request_id", "format"}
UPDATES = {
    "gap": 0.25,
    "time_limit": 6000,
    "deadline": "2098-01-01T00:00:00Z",
    "priority": 5,
    "max_threads": 2,
    "stall_time": 3000,
}
PREREQUISITES = {"min_distance": {"pool_size": 7}, "replace": {"start_job": "1"}}


def format_options(options):
    arguments = []
    for name, value in options.items():
        if name == "settings":
            name, value = "set", [f"{key}={setting}" for key, setting in value.items()]
        flag = "--" + name.replace("_", "-")
        values = value if isinstance(value, list) else [value]
        arguments += [flag] if value is True else [f"{flag}={element}" for element in values]
    return arguments


def assert_options(job, expected):
    assert {name: job["options"].get(name) for name in expected} == expected


@pytest.fixture
def files(directory):
    """The model, and a start that uses only the slacks."""
    (directory / "model.lp").write_text(MODEL)
    sides = [line.split("=")[1] for line in MODEL.splitlines() if "split_" in line]
    values = "".join(f"under_{row}_a{side}\n" for row, side in enumerate(sides))
    (directory / "start.sol").write_text(f"=obj= 0\n{values}")
    return [directory / "model.lp", "--start", directory / "start.sol"]


@pytest.fixture
def cluster(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        yield cluster


def test_each_option_has_a_value(cluster):
    schemas = cluster.api.get_json("/openapi.json")["components"]["schemas"]
    assert set(schemas["JobOptions"]["properties"]) == {*VALUES, *SINGLE_VALUES, *REQUEST_OPTIONS}
    names = {name.removeprefix("remove_") for name in schemas["JobUpdate"]["properties"]}
    assert names == {*UPDATES, "start", "start_base64"}


def test_repeated_submit_refuses_or_names_each_other_option(cluster, files):
    for name, value in (VALUES | SINGLE_VALUES).items():
        arguments = [*(files if name == "change_penalty" else files[:1]), "--request-id", name]
        arguments += format_options(PREREQUISITES.get(name, {}))
        cluster.submit_job(*arguments)
        reply = cluster.run_command("submit", *arguments, *format_options({name: value}))
        is_refused = reply.get("error") in ("conflict", "bad_input")
        assert is_refused or f"differs in: {name};" in str(reply["warnings"]), name


@pytest.mark.parametrize("is_resumed", [True, False])
def test_successor_has_each_option(cluster, files, is_resumed):
    submit = ["submit", *files, "--request-id", "week", *format_options(VALUES)]
    assert_options(job := require_success(cluster.run_command(*submit)), VALUES)
    assert_options(cluster.run_command("update", job["job_id"], "--priority", 9), {"priority": 9})
    retire_job(cluster, job["job_id"])
    pool = cluster.run_command("pool", job["job_id"])["solutions"]
    if is_resumed:
        successor = cluster.run_command("resume", job["job_id"])
        assert_options(successor, VALUES | {"priority": 9, "time_limit": None, "deadline": None})
        for command in ("cancel", "delete"):
            require_success(cluster.run_command(command, successor["job_id"]))
        successor = cluster.run_command("resume", job["job_id"], *format_options(UPDATES))
    else:
        successor = cluster.run_command(*submit)
    assert successor["job_id"] != job["job_id"] and successor["model"] == job["model"]
    assert_options(successor, VALUES | (UPDATES if is_resumed else {}))
    assert cluster.run_command("pool", successor["job_id"])["solutions"] == pool
    assert cluster.run_command(*submit)["job_id"] == successor["job_id"]


def test_local_resume_applies_or_refuses_each_option(directory, files):
    command = ["solve", *files, "--threads", 1, "--data-dir", directory / "state"]
    first = require_success(run_shunter(*command, "--time-limit", 0))
    for name, value in VALUES.items():
        options = {"time_limit": 0} | PREREQUISITES.get(name, {}) | {name: value}
        if name == "time_limit":
            options |= {"deadline": "2001-01-01T00:00:00Z"}
        reply = run_shunter(*command, *format_options(options))
        if name in ("name", "seed"):
            assert reply["options"][name] == first["options"][name]
        elif reply.get("error") != "bad_input":
            expected = pytest.approx(value, rel=0.1) if name == "time_limit" else value
            assert reply["options"].get(name) == expected, name


def test_local_restart_keeps_each_option_and_the_pool(directory):
    generator = random.Random(1)
    rows = [[generator.randint(10, 999) for _ in range(60)] for _ in range(8)]
    profits = [sum(weights) // 8 + generator.randint(0, 100) for weights in zip(*rows, strict=True)]
    (directory / "model.lp").write_text(
        format_knapsack(profits, rows, [sum(row) // 2 for row in rows])
    )
    data_options = ["--data-dir", directory / "state"]
    command = ["solve", directory / "model.lp", "--threads", 1, *data_options]
    kept_options = {
        name: VALUES[name]
        for name in ("name", "audit", "seed", "pool_size", "min_distance", "settings")
    }
    (directory / "empty.sol").write_text("=obj= 0\n")
    first_options = kept_options | {"gap": 0.008, "start": directory / "empty.sol"}
    first = run_shunter(*command, *format_options(first_options))
    require(first["status"] == "gap_limit" and not first["is_resumable"], first)
    pool = run_shunter("pool", 1, *data_options)["solutions"]
    require(len(pool) > 1, pool)
    new_options = UPDATES | {"gap": 0.001, "time_limit": 0}
    job = run_shunter(*command, *format_options(new_options))
    assert job["job_id"] != first["job_id"]
    assert_options(job, kept_options | new_options)
    assert run_shunter("pool", 1, *data_options)["solutions"] == pool
