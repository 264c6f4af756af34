"""A15, A31: with its own objective as the cutoff and its own plan as the start, a job is `optimal`.

With --control, the second job has only the cutoff.
"""

from support.comparisons import solve_scenario

MODEL = """Minimize multi-objectives
 overtime: Priority=2
  extra_hours
 wages: Priority=1
  400 regular_hours + 900 crews
 surcharge: Priority=0
  50 extra_hours
Subject To
 demand: regular_hours + extra_hours >= 20.3333333333333
 capacity: regular_hours - 7.5 crews <= 0
Bounds
 crews <= 2
Generals
 crews
End
"""


def test_own_plan_as_start_gives_cutoff(cluster, is_control):
    base = solve_scenario(cluster, MODEL)
    start_options = [] if is_control else ["--start-job", base["job_id"]]
    job = solve_scenario(cluster, MODEL, "--cutoff", base["objective"], *start_options)
    assert (base["status"], job["status"]) == ("optimal", "optimal")
