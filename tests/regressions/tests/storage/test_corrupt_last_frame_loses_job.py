"""One flipped bit in the last log frame of a single replica silently removes an acknowledged job."""

import time

from support.base import IS_CONTROL, describe_result, require
from support.cluster import Cluster
from support.exact_models import Model


def test_corrupt_last_frame_loses_job(directory):
    model = Model()
    model.add_binary("x", 1)
    model.add_row("cover", {"x": 1}, ">=", 1)
    path = model.write_lp(directory / "model.lp")
    with Cluster(directory, 1, command_timeout_seconds=120) as cluster:
        cluster.bootstrap_cluster()
        for name in ("week_1", "week_2"):
            require(
                cluster.run_command("submit", path, "--name", name)["exit_code"] == 0,
                "submit failed",
            )
        cluster.kill_node(1)
        # Only the warnings after the restart count.
        cluster.get_log_path(1).unlink()
        if not IS_CONTROL:
            log_path = cluster.get_data_directory(1) / "log"
            log = bytearray(log_path.read_bytes())
            log[log.rindex(b"week_2")] ^= 1
            log_path.write_bytes(log)
        coordinator = cluster.start_coordinator(1)
        deadline, reply = time.monotonic() + 15, {}
        while "jobs" not in reply and coordinator.poll() is None and time.monotonic() < deadline:
            reply = cluster.run_command("jobs")
        expected = "jobs week_1 and week_2, or a refusal to serve"
        if "jobs" not in reply:
            require(not IS_CONTROL, "the intact replica did not start")
            # Refusing to serve is the documented outcome.
            return
        names = [job["name"] for job in reply["jobs"]]
        warning_count = cluster.get_log_path(1).read_text().count("WARN")
        next_id = cluster.run_command("submit", path, "--name", "other").get("job_id")
        actual = f"jobs {names}, {warning_count} warnings in the log; the next submit gets the id {next_id}"
        assert not ("week_2" not in names), describe_result(expected, actual)
