"""Duals, grouped conflicts and the solution pool."""

from itertools import combinations

import pytest

import shunter

MODEL = """{sense}
 obj: {sign} 5 trains {sign} 2 hours
Subject To
 crew: 2 trains + hours <= {crew}
 track: trains <= 10
General
 trains
End
"""
SHORTAGE_MODEL = """Minimize
 obj: lease
Subject To
 power_1: a >= 2
 power_2: b >= 2
 fleet_E42: a + b - lease <= 3
 unrelated: c >= 1
End
"""


@pytest.mark.parametrize(("sense", "sign"), [("Maximize", 1), ("Minimize", -1)])
def test_dual_is_the_change_of_the_optimum(location, tmp_path, sense, sign):
    def solve_duals(model, crew):
        path = tmp_path / "model.lp"
        path.write_text(MODEL.format(sense=sense, sign="+-"[sign < 0], crew=crew))
        return shunter.solve(path, duals=model, **location).duals

    for model, dual, costs in [("fixed", 2, {"trains": 1}), ("relaxation", 2.5, {"hours": -0.5})]:
        duals = solve_duals(model, 7)
        assert duals.is_optimal and duals.rows == pytest.approx({"crew": sign * dual})
        assert duals.reduced_costs == pytest.approx(
            {name: sign * cost for name, cost in costs.items()}
        )
        assert solve_duals(model, 7.5).objective == pytest.approx(duals.objective + sign * dual / 2)


def test_conflict_has_groups_and_the_fixed_variable(shared_cluster, tmp_path):
    client, path = shared_cluster.client, tmp_path / "shortage.lp"
    path.write_text(SHORTAGE_MODEL)
    job_id = client.wait_for_job(client.submit_job(path, fix={"lease": 0}).job_id).job.job_id
    conflict = client.explain_conflict(job_id)
    assert [(group["prefix"], group["row_count"]) for group in conflict["groups"]] == [
        ("power_", 2),
        ("fleet_", 1),
    ]
    assert conflict["bounds"] == [{"name": "lease", "lower": 0, "upper": 0}]
    with pytest.raises(shunter.ShunterError, match="is infeasible, so it has no duals"):
        client.get_duals(job_id, relaxation=True)


def test_pool_has_feasible_solutions_at_the_minimum_distance(shared_cluster, endless_model):
    client = shared_cluster.client
    start = {f"item_{index}": 0 for index in range(80)}
    job = client.submit_job(endless_model, pool_size=3, min_distance=5, start=start, time_limit=60)
    for _ in client.watch_job(job.job_id):
        if len(client.get_pool(job.job_id)) > 1:
            break
    objective, pool = client.cancel_job(job.job_id).objective, client.get_pool(job.job_id)
    assert pool[0][0] == objective and 1 < len(pool) <= 3
    for (first_objective, first), (second_objective, second) in combinations(pool, 2):
        assert first_objective < second_objective
        assert sum(first.get(name, 0) != second.get(name, 0) for name in start) >= 5
    for objective, values in pool:
        assert client.submit_job(endless_model, start=values, time_limit=0).objective == objective
