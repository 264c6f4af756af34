"""`shunter.milp` has the result of `scipy.optimize.milp` for unbounded models and infinite limits."""

from math import inf, nan

import pytest
import scipy.optimize
import shunter


def describe_result(result):
    return result.status, result.fun, None if result.x is None else result.x.tolist()


@pytest.mark.parametrize(
    "arguments",
    [
        {"c": [-1, 1]},
        {"c": [2, 3], "bounds": (1, 4), "options": {"time_limit": inf}},
        {"c": [2], "bounds": (1, 1), "integrality": 1, "options": {"mip_rel_gap": inf}},
        {"c": [1], "bounds": (inf, inf)},
        {"c": [1], "bounds": (-inf, -1e30)},
        {"c": [1], "constraints": ([[1]], inf, inf)},
        {"c": [1], "constraints": ([[1]], -inf, -inf)},
    ],
)
def test_milp_differs_from_scipy_at_infinity(arguments):
    expected = scipy.optimize.milp(**arguments)
    assert describe_result(shunter.milp(**arguments)) == describe_result(expected)


@pytest.mark.parametrize("value", [nan, inf])
def test_invalid_coefficient_is_refused_by_argument(value):
    with pytest.raises(ValueError, match="A contains"):
        shunter.milp([1], constraints=([[value]], 0, 1))
