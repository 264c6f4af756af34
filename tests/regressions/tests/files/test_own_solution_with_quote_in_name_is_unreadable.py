"""A solution whose names contain a comma and a double quote must be readable as a start."""

from support.base import IS_CONTROL, describe_result
from support.commands import run_shunter


def test_own_solution_with_quote_in_name_is_unreadable(directory):
    import pulp
    from shunter.pulp import Shunter

    # Python formats the key ("L'Aquila", 1) with double quotes, and PuLP keeps them in the name.
    keys = [("Aquila" if IS_CONTROL else "L'Aquila", 1), ("Roma", 1), ("Roma", 2)]
    problem = pulp.LpProblem("week")
    create_variables = getattr(problem, "add_variable_dicts", None) or pulp.LpVariable.dicts
    duties = create_variables("duty", keys, cat="Binary")
    problem += pulp.lpSum(cost * duties[key] for cost, key in enumerate(keys, 1))
    problem += pulp.lpSum(duties.values()) >= 2, "cover"
    problem.solve(Shunter(msg=False, threads=1))
    outcomes = {}
    try:
        solver = Shunter(msg=False, threads=1, warmStart=True, change_penalty=5)
        problem.solve(solver)
        outcomes["warmStart"] = solver.result.job.fields["start"]["outcome"]
    except pulp.PulpSolverError as error:
        outcomes["warmStart"] = str(error).rpartition("/")[2]
    model, solution = directory / "week.mps", directory / "week.sol"
    problem.writeMPS(str(model))
    run_shunter("solve", model, "--threads", 1, "--solution", solution)
    outcomes["check"] = run_shunter("check", model, solution).get("feasible", "bad_file")
    job = run_shunter("solve", model, "--threads", 1, "--start", solution)
    outcomes["--start"] = job.get("error") or job["start"]["outcome"]
    job = run_shunter("solve", model, "--threads", 1, "--fix", solution)
    outcomes["--fix"] = job.get("error") or job["model"]["fixed_count"]
    expected = {"warmStart": "accepted", "check": True, "--start": "accepted", "--fix": 2}
    assert outcomes == expected, describe_result(expected, outcomes)
