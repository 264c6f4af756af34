"""With conflict= or violations= ending in .gz, the PuLP plugin raises UnicodeDecodeError after the
solve and loses its result."""

import pytest

from support.base import IS_CONTROL, describe_result


def solve_problem(variable_name, row_names, **options):
    import pulp
    from shunter.pulp import Shunter

    problem = pulp.LpProblem("plan", pulp.LpMaximize)
    first = pulp.LpVariable("b", 0, 5, cat="Integer")
    second = pulp.LpVariable(variable_name, 0, 5, cat="Integer")
    problem += first + 2 * second
    for row_name in row_names:
        problem += (first + second <= 7, row_name)
    problem.solve(Shunter(msg=False, threads=1, **options))
    return [first.varValue, second.varValue]


@pytest.mark.parametrize("option", ["violations", "conflict"])
def test_pulp_compressed_row_file_raises(directory, option):
    path = directory / ("rows.txt" if IS_CONTROL else "rows.txt.gz")
    values = solve_problem("a", ["fleet"], relax_rows="fleet=0.5", **{option: path})
    assert values == [5, 5], describe_result([5, 5], values)
