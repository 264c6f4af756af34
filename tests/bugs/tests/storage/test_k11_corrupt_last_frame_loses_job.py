"""One flipped bit in the last log frame of a single replica silently removes an acknowledged job."""

import time

from support.base import IS_CONTROL, describe_result, require
from support.exact_models import Model
from support.process_cluster import Cluster, kill_process


def test_k11_corrupt_last_frame_loses_job(directory):
    model = Model()
    model.add_binary("x", 1)
    model.add_row("cover", {"x": 1}, ">=", 1)
    path = model.write_lp(directory / "model.lp")
    with Cluster(directory) as cluster:
        (coordinator,) = cluster.bootstrap_replicas()
        for name in ("week_1", "week_2"):
            require(
                cluster.run_client("submit", path, "--name", name)["exit_code"] == 0,
                "submit failed",
            )
        kill_process(coordinator)
        if not IS_CONTROL:
            log_path = directory / "replica-1" / "log"
            log = bytearray(log_path.read_bytes())
            log[log.rindex(b"week_2")] ^= 1
            log_path.write_bytes(log)
        coordinator = cluster.start_coordinator(1)
        deadline, reply = time.monotonic() + 15, {}
        while "jobs" not in reply and coordinator.poll() is None and time.monotonic() < deadline:
            reply = cluster.run_client("jobs")
        expected = "jobs week_1 and week_2, or a refusal to serve"
        if "jobs" not in reply:
            require(not IS_CONTROL, "the intact replica did not start")
            # Refusing to serve is the documented outcome.
            return
        names = [job["name"] for job in reply["jobs"]]
        warning_count = (directory / "coordinator-1.log").read_text().count("WARN")
        next_id = cluster.run_client("submit", path, "--name", "other").get("job_id")
        actual = f"jobs {names}, {warning_count} warnings in the log; the next submit gets the id {next_id}"
        assert not ("week_2" not in names), describe_result(expected, actual)
