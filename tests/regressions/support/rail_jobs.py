"""Rail jobs that are large enough for small workers to lend their threads."""

import contextlib
from pathlib import Path

from support.base import wait_until
from support.commands import require_success, run_shunter

LENDING_VARIABLE_COUNT = 40000


def generate_rail_model(cluster, variable_count=LENDING_VARIABLE_COUNT, seed=1):
    path = cluster.directory / f"rail-{variable_count}-{seed}.mps"
    options = ["--variables", variable_count, "--seed", seed, "--output", path]
    require_success(run_shunter("generate", "rail", *options))
    return path


def wait_for_workers(cluster, count):
    def has_workers():
        return cluster.try_command("status").get("worker_count") == count

    wait_until(has_workers, 60, f"{count} workers")


def list_searching_workers(workers):
    """Returns the processes that have a search thread."""

    def has_search_thread(process):
        return any(name.startswith("search-") for name in read_thread_names(process).values())

    return list(filter(has_search_thread, workers))


def read_thread_names(process):
    names = {}
    for path in Path(f"/proc/{process.pid}/task").glob("*/comm"):
        # The thread may have ended.
        with contextlib.suppress(OSError):
            names[int(path.parent.name)] = path.read_text().strip()
    return names


def find_borrower(workers):
    """Returns the only searching process, if it has a search thread for each of `workers`."""
    searching = list_searching_workers(workers)
    names = read_thread_names(searching[0]).values() if len(searching) == 1 else []
    return f"search-{len(workers) - 1}" in names and searching[0]


def wait_for_borrower(workers):
    """For two workers, which join each other also if one of them is late."""
    return wait_until(lambda: find_borrower(workers), 120, "one process with the threads of all")


def start_lending_job(cluster, workers):
    """Returns the borrower. A late worker searches alone, so this submits jobs until none is late."""
    model_path = generate_rail_model(cluster)

    def try_job():
        job_id = cluster.submit_job(model_path)
        if not (borrower := wait_until(lambda: find_borrower(workers), 30)):
            require_success(cluster.run_command("cancel", job_id))
        return borrower

    return wait_until(try_job, 300, "one process with the threads of all")
