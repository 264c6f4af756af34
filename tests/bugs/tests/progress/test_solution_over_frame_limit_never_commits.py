"""A solution with 7 million fractional values exceeds the frame limit, so the job never ends. Needs 3 GB."""

from support.base import SetupError
from support.command_cluster import Cluster, read_peak_memory_mib, require_success

COLUMN_COUNT, TIMEOUT_SECONDS = 7_000_000, 600


def write_model(path, sense):
    with open(path, "w") as file:
        file.write(f"NAME\nOBJSENSE\n {sense}\nROWS\n N o\nCOLUMNS\n")
        file.writelines(f" x{column} o 1\n" for column in range(COLUMN_COUNT))
        file.write("BOUNDS\n")
        file.writelines(f" UP b x{column} 0.5\n" for column in range(COLUMN_COUNT))
        file.write("ENDATA\n")


def test_solution_over_frame_limit_never_commits(directory, is_control):
    model = directory / "model.mps"
    write_model(model, "MIN" if is_control else "MAX")
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        job = cluster.run_command("submit", model, timeout_seconds=TIMEOUT_SECONDS)
        cluster.run_command("wait", require_success(job)["job_id"], timeout_seconds=TIMEOUT_SECONDS)
        job = require_success(cluster.run_command("status", job["job_id"]))
        error_count = cluster.get_log_path("worker").read_text().count("exceeds the limit")
        peaks = [read_peak_memory_mib(process) for process in cluster.processes.values()]
        if job["status"] == "running" and error_count == 0:
            raise SetupError(f"the solve took over {TIMEOUT_SECONDS} s")
        assert job["status"] != "running", (
            f"expected an end of the job; actual {job['status']} with the objective {job['objective']}, "
            f"{error_count} frame errors, and peaks of {peaks} MiB"
        )
