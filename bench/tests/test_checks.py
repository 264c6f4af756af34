"""The runner must reject every kind of wrong answer."""

from pathlib import Path

import pytest

from runner.instances import Reference, UsageError, resolve_instances
from runner.readers import MpsReader, parse_lp, parse_numbers, read_model
from runner.report import format_report
from runner.results import Checker, Result

KNAPSACK = "2 10000000001\n10000000000 10000000001\n9999999999 1\n"
OPTIMUM = Reference("optimal", 10_000_000_000.0)


def find_errors(status, objective, bound, values, reference=OPTIMUM):
    checker = Checker(parse_numbers(KNAPSACK, "pisinger"), reference)
    result = Result("knapsack", "shunter", 1, 10.0, 0.0, status, 1.0, objective, bound)
    checker.check_solution(result, values)
    checker.check_claims(result)
    return " ".join(result.errors)


def test_valid_answers_pass():
    assert find_errors("optimal", 1e10, 1e10, {"x1": 1.0}) == ""
    assert find_errors("time_limit", 1e10 - 1, 2e10, {"x2": 1.0}) == ""
    assert find_errors("time_limit", None, None, None) == ""


@pytest.mark.parametrize(("solver", "is_valid"), [("highs", True), ("shunter", False)])
def test_only_a_peer_may_bound_the_literal_model(solver, is_valid):
    checker = Checker(parse_numbers(KNAPSACK, "pisinger"), Reference("optimal", 1e10, 1.0))
    result = Result("knapsack", solver, 1, 10.0, 0.0, "time_limit", 1.0, None, 1e10 - 1)
    checker.check_claims(result)
    assert (not result.errors) == is_valid


@pytest.mark.parametrize(
    ("answer", "expected"),
    [
        (("optimal", 1e10 - 1, 1e10 - 1, {"x2": 1.0}), "excludes the feasible objective"),
        (("optimal", 1e10 - 1, 1e10, {"x2": 1.0}), "with gap"),
        (("optimal", 1e10, 1e10, {"x2": 1.0}), "but the solution has"),
        (("optimal", 1e10, 1e10, None), "no solution file"),
        (("optimal", None, None, None), "without an objective"),
        (("time_limit", 2e10 - 1, None, {"x1": 1.0, "x2": 1.0}), "row r1"),
        (("time_limit", 5e9, None, {"x1": 0.5}), "integer column x1"),
        (("time_limit", 0.0, None, {"x1": float("nan")}), "outside"),
        (("time_limit", 0.0, None, {"y": 1.0}), "unknown column y"),
        (("infeasible", None, None, None), "expected optimal"),
        (("failed", None, None, None), "status=failed"),
        (("time_limit", None, 5.0, None, Reference("unbounded", None)), "unbounded model"),
        (("time_limit", 0.0, None, {}, Reference("infeasible", None)), "infeasible model"),
    ],
)
def test_wrong_answer_is_rejected(answer, expected):
    assert expected in find_errors(*answer)


def test_another_run_refutes_a_bound_without_a_reference():
    checker = Checker(parse_numbers(KNAPSACK, "pisinger"), None)
    wrong = Result("knapsack", "shunter", 1, 10.0, 0.0, "optimal", 1.0, 1e10 - 1, 1e10 - 1)
    right = Result("knapsack", "highs", 1, 10.0, 0.0, "optimal", 1.0, 1e10, 1e10)
    checker.check_solution(wrong, {"x2": 1.0})
    checker.check_solution(right, {"x1": 1.0})
    checker.check_claims(wrong)
    checker.check_claims(right)
    assert wrong.errors and not right.errors


def test_mps_and_lp_readers_agree():
    mps = (
        "NAME\nOBJSENSE\n MAX\nROWS\n N obj\n L c\nCOLUMNS\n M 'MARKER' 'INTORG'\n x obj 2 c 1\n"
        " M 'MARKER' 'INTEND'\n y obj -1 c 0.5\nRHS\n RHS obj -3 c 4\nBOUNDS\n MI B y\nENDATA\n"
    )
    lp = "max\n 2 x - y + 3\nst\n c: x + .5 y <= 4\nbounds\n y free\nbinary\n x\nend\n"
    assert MpsReader().read_lines(mps.splitlines()) == parse_lp(lp)


def test_ratio_counts_timeouts_as_the_limit_and_skips_fast_instances():
    runs = [
        ("a", "shunter", "optimal", 1.0),
        ("a", "highs", "time_limit", 17.0),
        ("b", "shunter", "optimal", 2.0),
        ("b", "highs", "optimal", 8.0),
        ("c", "shunter", "optimal", 0.001),
        ("c", "highs", "optimal", 0.5),
    ]
    results = [Result(name, solver, 1, 16.0, 0.0, *outcome) for name, solver, *outcome in runs]
    assert "**8** (geometric mean of 2)" in format_report(results)


def test_list_subset_and_seed_offset(tmp_path):
    path = tmp_path / "crew.list"
    path.write_text("[tuning]\ngenerate crew --seed 1\n[held-out]\ngenerate crew --seed 2 # new\n")
    instances = resolve_instances([str(path)], tmp_path, "held-out", 100)
    assert [instance.name for instance in instances] == ["crew --seed 102"]
    with pytest.raises(UsageError):
        resolve_instances(["missing/*"], tmp_path, None, 0)


@pytest.mark.parametrize("program", ["gurobi", "xpress", "cplex", "ortools"])
def test_fixed_binaries_stay_fixed(program):
    directory = Path(__file__).parents[2] / "crates/shared/model/tests/data/writers"
    columns = read_model(directory / f"{program}_plain.mps", "mps").columns
    bounds = [(columns[name].lower, columns[name].upper) for name in ("frozen", "banned", "open")]
    assert bounds == [(1, 1), (0, 0), (0, 1)]
