"""Y10: `options_string` of the Pyomo solver takes job ids, names and paths that look like numbers.

--control passes the same values in `options`.
"""

import pyomo.environ as pyomo
import shunter.pyomo  # noqa: F401

from support.cluster import Cluster


def solve_model(is_control, location, text_options):
    model = pyomo.ConcreteModel()
    model.wagons = pyomo.Var(domain=pyomo.NonNegativeIntegers)
    model.demand = pyomo.Constraint(expr=model.wagons >= 3)
    model.cost = pyomo.Objective(expr=model.wagons)
    solver = pyomo.SolverFactory("shunter", **location)
    text = "" if is_control else " ".join(f"{key}={value}" for key, value in text_options.items())
    options = text_options if is_control else {}
    solver.solve(model, options=options, options_string=f"{text} seed=7 audit=False")
    job_options = solver.result.job.fields["options"]
    assert (model.wagons.value, job_options["seed"], job_options["audit"]) == (3, 7, False)
    return solver.result.job


def test_options_string_takes_job_ids(directory, is_control):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        location = {"cluster": cluster.config_path}
        job_id = solve_model(is_control, location, {}).job_id
        options = {"start_job": job_id, "request_id": "2027.10"}
        job = solve_model(is_control, location, options)
        assert {key: job.fields["options"][key] for key in options} == options


def test_options_string_keeps_names_and_paths(directory, is_control, monkeypatch):
    monkeypatch.chdir(directory)
    options = {"name": "1e3", "data_dir": "2027.10"}
    job = solve_model(is_control, {"threads": 1}, options)
    assert (job.fields["name"], [path.name for path in directory.iterdir()]) == ("1e3", ["2027.10"])
