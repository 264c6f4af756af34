"""A cutoff far above the optimum turns a solved model into one without a solution."""

from fractions import Fraction

from support.base import IS_CONTROL, describe_result, require
from support.exact_models import Model, describe_status, excludes_objective, solve_model


def test_k6_cutoff_excludes_better_solution(directory):
    model = Model()
    model.add_binary("crew", 17)
    model.add_column("idle_share", 36, 0, 1)
    model.add_row(
        "hours", {"crew": 100, "idle_share": -200}, "=", "100" if IS_CONTROL else "100.00002"
    )
    path = model.write_lp(directory / "model.lp")
    plain = solve_model(path)
    limited = solve_model(path, "--cutoff", 1000)
    is_broken = False
    if plain.get("objective") is not None:
        require(
            model.compute_violation(plain["point"]) <= Fraction("1e-6"),
            "the solution is infeasible",
        )
        is_broken = excludes_objective(limited, plain["objective"] + 1)
    expected = f"with --cutoff 1000 the same as without ({describe_status(plain)})"
    assert not (is_broken), describe_result(expected, describe_status(limited))
