"""PuLP's `sequentialSolve` keeps a feasible model feasible, whatever the magnitude of its objectives."""

import random

import pulp
import pytest
from shunter.pulp import Shunter


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
@pytest.mark.parametrize("category", ["Continuous", "Integer"])
@pytest.mark.parametrize("sign", [1, -1])
def test_sequential_solve_excludes_own_solution(category, sign):
    for seed in range(8):
        rng, problem = random.Random(seed), pulp.LpProblem("week", sign)
        flows = [problem.add_variable(f"flow_{index}", 0, 1e8, category) for index in range(4)]
        for flow in flows:
            problem += rng.choice([3, 7]) * flow >= rng.randrange(10**7, 10**8)
        objectives = [
            pulp.lpSum(sign * rng.randrange(10**6, 10**7) / 100 * flow for flow in flows)
            for _ in range(2)
        ]
        statuses = problem.sequentialSolve(objectives[:1], solver=Shunter(msg=False, threads=1))
        optimum = pulp.value(objectives[0])
        problem.setObjective(-objectives[1])
        statuses.append(problem.solve(Shunter(msg=False, threads=1)))
        assert statuses == [pulp.LpStatusOptimal] * 2, seed
        assert pulp.value(objectives[0]) == pytest.approx(optimum, rel=1e-12)
