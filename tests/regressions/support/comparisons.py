"""Solves scenarios on a cluster, and compares them."""

from support.commands import require_success


def solve_scenario(cluster, text, *arguments):
    """Returns the final status of the LP-format model `text`."""
    job_id = cluster.submit_job(cluster.write_file("model.lp", text), *arguments)
    return cluster.run_command("wait", job_id)


def compare_jobs(cluster, base, job):
    """Returns the verdict, the difference, and the range of the difference."""
    result = require_success(cluster.run_command("compare", base["job_id"], job["job_id"]))
    keys = ["verdict", "difference", "min_difference", "max_difference"]
    return tuple(result["jobs"][0][key] for key in keys)
