"""The comparison of two settings."""

from runner.comparison import format_comparisons, format_methods
from runner.results import Result
from runner.solvers import parse_solver


def test_solver_names_its_binary_and_its_settings():
    assert parse_solver("shunter") == ("shunter", "", [])
    assert parse_solver("cluster=../old+a.b=off+c.*=on") == (
        "cluster",
        "../old",
        ["a.b=off", "c.*=on"],
    )


def test_times_are_compared_where_some_run_finishes_and_gaps_elsewhere():
    runs = [
        ("easy", "shunter", "optimal", 1.0, 100, 100),
        ("easy", "shunter+a=off", "time_limit", 7.5, 100, 90),
        ("hard", "shunter", "time_limit", 7.0, 100, 60),
        ("hard", "shunter+a=off", "time_limit", 7.0, 100, 80),
    ]
    results = [Result(name, solver, 1, 7.0, 0.0, *outcome) for name, solver, *outcome in runs]
    assert format_comparisons(results) == [
        "- shunter+a=off / shunter: time 4.000 on 1; gap 0.500 on 1"
    ]


def test_each_run_has_the_same_weight_in_the_share_of_a_method():
    def create_result(instance, dive_seconds, node_seconds):
        methods = [
            {"name": "dive", "thread_seconds": dive_seconds, "result_count": instance == "a"},
            {"name": "nodes", "thread_seconds": node_seconds, "result_count": 0},
        ]
        return Result(instance, "shunter", 1, 7.0, 0.0, details={"methods": methods})

    table = format_methods([create_result("a", 1, 1), create_result("b", 10, 90)], "shunter")
    assert table.splitlines()[2:] == ["| nodes | 70.0% | 0 |", "| dive | 30.0% | 1 |"]
