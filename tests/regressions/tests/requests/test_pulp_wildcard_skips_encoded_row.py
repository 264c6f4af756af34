"""A23, Y7: `?` in `relax_rows` matches any one character of a PuLP constraint's name."""

import pulp
from shunter.pulp import Shunter

from support.base import describe_result


def test_pulp_wildcard_skips_encoded_row(is_control):
    separator = " " if is_control else "\N{NO-BREAK SPACE}"
    problem = pulp.LpProblem("week")
    first, second = (pulp.LpVariable(name, 0, 1, pulp.LpInteger) for name in ("first", "second"))
    problem += 100 * first + 100 * second
    problem += first >= 1, f"cover_ICE{separator}1"
    problem += second >= 1, "cover_ICE 2"
    solver = Shunter(msg=False, relax_rows="cover_ICE??=10")
    problem.solve(solver)
    expected, actual = ("optimal", 20), (solver.result.job.status, solver.result.job.objective)
    assert actual == expected, describe_result(expected, actual)
