"""J13, J22, J35: a replacement starts from the plan with which the replaced job has stopped."""

import contextlib
import itertools
import threading

import shunter

from support.base import describe_result, require, wait_until
from support.up import UpCluster

ATTEMPT_COUNT = 10
# The coordinator prepares and stores this many columns after it has read the start.
PADDING_COLUMN_COUNT = 100_000
MODEL = "Minimize\n cost: x{}\nSubject To\n cover: x >= 1\nGeneral\n x\nEnd\n"


def improve_job(client, job_id, stop):
    """Adds ever better solutions, as workers do, until `stop` is set or the job has ended."""
    with contextlib.suppress(shunter.ShunterError):
        for value in itertools.count(1_000_000, -1):
            if stop.is_set():
                return
            client.update_job(job_id, start={"x": value})


def test_replacement_has_final_plan(directory, is_control):
    old_model, new_model = directory / "old.lp", directory / "new.lp"
    old_model.write_text(MODEL.format(""))
    new_model.write_text(
        MODEL.format("".join(f"\n + y{index}" for index in range(PADDING_COLUMN_COUNT)))
    )
    with UpCluster(
        directory / "cluster",
        *("--replicas", 1, "--workers", 0, "--threads", 1),
        startup_timeout_seconds=30,
    ) as cluster:
        client = shunter.Client(cluster.config_path)
        for _ in range(ATTEMPT_COUNT):
            old_id, stop = client.submit_job(old_model).job_id, threading.Event()
            thread = threading.Thread(target=improve_job, args=(client, old_id, stop))
            thread.start()
            wait_until(lambda: client.get_status(old_id).objective, 30, "a solution")
            if is_control:
                stop.set()
                thread.join()
            new_job = client.submit_job(new_model, start_job=old_id, replace=True)
            thread.join()
            old_job = client.get_status(old_id)
            client.cancel_job(new_job.job_id)
            require(old_job.status == "cancelled", f"the old job is {old_job.status}")
            expected, actual = old_job.objective, new_job.objective
            assert actual == expected, describe_result(expected, actual)
