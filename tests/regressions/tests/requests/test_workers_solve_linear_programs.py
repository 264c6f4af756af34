"""A worker solves the large linear programs of requests, and the leader does if that worker fails."""

import random
import signal

import pytest

from support.cluster import Cluster
from support.commands import require_success

#: The model has over 20,000 nonzeros in its continuous columns.
ROW_COUNT, COLUMN_COUNT = 60, 400
REMOTE_LINE = "a worker has solved a linear program"
LOCAL_LINE = "solving a linear program here"


def write_files(cluster):
    """Returns a covering model, and a feasible start whose objective is `2 * COLUMN_COUNT + 1`."""
    generator, names = random.Random(1), [f"x{index}" for index in range(COLUMN_COUNT)]
    rows = [
        f"r{row}: " + " + ".join(f"{generator.randint(1, 99)} {name}" for name in names) + " >= 300"
        for row in range(ROW_COUNT)
    ]
    cost = " + ".join(f"2 {name}" for name in names)
    lines = ["Minimize", f"cost: {cost} + y", "Subject To", *rows, "one: y >= 1", "General", "y"]
    start = "".join(f"{name} 1\n" for name in [*names, "y"])
    model_path = cluster.write_file("model.lp", "\n".join([*lines, "End\n"]))
    return model_path, cluster.write_file("start.sol", start)


def test_results_do_not_depend_on_the_worker(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        model_path, start_path = write_files(cluster)
        stopped_id = cluster.submit_job(model_path)
        require_success(cluster.run_command("cancel", stopped_id))

        def run_requests():
            options = ["--start", start_path, "--time-limit", 0]
            job = require_success(cluster.run_command("submit", model_path, *options))
            assert (job["start"]["outcome"], job["objective"]) == ("accepted", 2 * COLUMN_COUNT + 1)
            duals = require_success(cluster.run_command("duals", stopped_id, "--relaxation"))
            assert duals["is_optimal"] and duals["duals"]
            return duals

        def count_lines(text):
            return cluster.get_log_path(1).read_text().count(text)

        expected = run_requests()
        assert (count_lines(REMOTE_LINE), count_lines(LOCAL_LINE)) == (0, 0)
        cluster.start_workers(1)
        assert run_requests() == expected
        assert count_lines(REMOTE_LINE) + count_lines(LOCAL_LINE) == 2 and count_lines(REMOTE_LINE)
        remote_count = count_lines(REMOTE_LINE)
        cluster.send_signal("worker-1", signal.SIGSTOP)
        assert run_requests()["objective"] == pytest.approx(expected["objective"])
        assert count_lines(REMOTE_LINE) == remote_count
