"""A solution keeps a violation of 2.4e-7, and its objective passes the exact optimum by twice the optimality tolerance."""

from pathlib import Path

from support.base import IS_CONTROL, describe_result
from support.exact_models import describe_status, get_optimality_tolerance, solve_model

# The model is a maximization.
OPTIMUM = -148.125


def test_k5_solution_gains_from_tolerance():
    status = solve_model(
        Path(__file__).parent.joinpath(
            "data/k5_solution_gains_from_tolerance",
            "network_unshifted.mps" if IS_CONTROL else "network.mps",
        )
    )
    is_broken = status.get("objective") is not None and status[
        "objective"
    ] > OPTIMUM + get_optimality_tolerance(OPTIMUM)
    assert not (is_broken), describe_result(
        f"objective {OPTIMUM} within 1e-6", describe_status(status)
    )
