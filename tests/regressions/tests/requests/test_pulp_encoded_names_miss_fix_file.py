"""The PuLP plugin now percent-encodes names with a leading # or $, so a fix file with those names
is not applied (a CSV without any message), and relax_rows patterns silently skip such rows."""

from support.base import IS_CONTROL, describe_result

PREFIX = "T" if IS_CONTROL else "#"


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


def test_pulp_encoded_names_miss_fix_file(directory):
    path = directory / "fix.txt"
    path.write_text(f"{PREFIX}4711 0\nb 1\n")
    values = solve_problem(f"{PREFIX}4711", ["fleet"], fix=path)
    assert values == [1, 0], describe_result([1, 0], values)


def test_pulp_pattern_matches_encoded_row_name(directory):
    values = solve_problem("a", [f"{PREFIX}1", f"r{PREFIX}1"], relax_rows=f"*{PREFIX}1=0.25")
    assert values == [5, 5], describe_result([5, 5], values)
