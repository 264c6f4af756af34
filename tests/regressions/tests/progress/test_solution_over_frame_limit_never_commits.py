"""A solution with 7 million fractional values exceeds the frame limit, so the job never ends. Needs 3 GB."""

from support.cluster import Cluster
from support.commands import require_success
from support.cpu_time import wait_within_cpu_limit
from support.memory import read_peak_memory_mib

COLUMN_COUNT, SUBMIT_TIMEOUT_SECONDS, CPU_SECONDS = 7_000_000, 600, 45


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
        job = cluster.try_command("submit", model, timeout_seconds=SUBMIT_TIMEOUT_SECONDS)
        job_id = require_success(job)["job_id"]
        wait_within_cpu_limit(
            lambda: cluster.try_command("status", job_id).get("phase") == "finished",
            cluster.processes.values(),
            CPU_SECONDS,
        )
        job = require_success(cluster.run_command("status", job["job_id"]))
        error_count = cluster.get_log_path("worker").read_text().count("exceeds the limit")
        peaks = [read_peak_memory_mib(process) for process in cluster.processes.values()]
        assert job["status"] != "running", (
            f"expected an end of the job; actual {job['status']} with the objective {job['objective']}, "
            f"{error_count} frame errors, and peaks of {peaks} MiB"
        )
