"""M7, A31: a job that repeats the model of its `--start-job` is `equal` to that job.

With --control, the second job has no start.
"""

from support.comparisons import compare_jobs, solve_scenario

MODEL = """Minimize multi-objectives
 overtime: Priority=1
  extra_hours
 cost: Priority=0
  400 regular_hours + 900 crews
Subject To
 demand: regular_hours + extra_hours >= 20.3333333333333
 capacity: regular_hours - 7.5 crews <= 0
Bounds
 crews <= 2
Generals
 crews
End
"""


def test_compare_calls_repeated_job_better(cluster, is_control):
    base = solve_scenario(cluster, MODEL)
    job = solve_scenario(cluster, MODEL, *([] if is_control else ["--start-job", base["job_id"]]))
    assert compare_jobs(cluster, base, job)[0] == "equal"
