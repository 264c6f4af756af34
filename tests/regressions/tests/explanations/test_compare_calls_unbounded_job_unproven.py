"""M7: `compare` takes `unbounded` and a count of 0 as the proofs that they are."""

from support.base import require
from support.comparisons import compare_jobs, solve_scenario


def format_model(row):
    return f"Maximize\n runs\nSubject To\n {row}\nGenerals\n runs\nEnd\n"


def test_unbounded_job_is_better(cluster):
    base, job = (solve_scenario(cluster, format_model(row)) for row in ("runs <= 1e7", "runs >= 1"))
    require(job["status"] == "unbounded", job)
    assert compare_jobs(cluster, base, job) == ("better", None, None, None)
    assert compare_jobs(cluster, job, base)[0] == "worse"
    assert compare_jobs(cluster, job, job)[0] == "equal"


def test_empty_count_is_worse_only_than_a_solution_within_its_cutoff(cluster):
    base = solve_scenario(cluster, format_model("runs <= 3"))
    for row, cutoff, expected in [
        ("2 runs = 1", [], "worse"),
        ("runs <= 1", ["--cutoff", 2], "worse"),
        ("runs <= 4", ["--cutoff", 5], "unproven"),
    ]:
        job = solve_scenario(cluster, format_model(row), "--count", *cutoff)
        require(job["solution_count"] == 0, job)
        assert compare_jobs(cluster, base, job)[0] == expected
