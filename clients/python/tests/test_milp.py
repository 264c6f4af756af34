import numpy as np
import pytest
import scipy.optimize
from scipy import sparse
from scipy.optimize import Bounds, LinearConstraint

import shunter

OPTIONS = {"threads": 1}


@pytest.mark.parametrize("seed", range(24))
def test_result_equals_that_of_scipy(seed):
    random = np.random.default_rng(seed)
    costs, matrix = random.integers(-9, 10, 6), random.integers(-4, 5, (3, 6))
    lower = random.choice([-np.inf, -6, 3, 25], 3)
    upper = np.maximum(lower, random.choice([np.inf, 3, 11], 3))
    rows = [(matrix[[row]], lower[row], upper[row]) for row in range(3)]
    forms = [
        LinearConstraint(sparse.coo_array(matrix), lower, upper),
        (matrix, list(lower), upper),
        [LinearConstraint(*row) for row in rows],
        rows,
    ]
    integrality = random.integers(0, 4, 6)
    arguments = {
        "integrality": integrality,
        "bounds": Bounds(np.where(integrality < 2, -2, 2), random.integers(2, 7, 6)),
        "constraints": forms[seed % 4],
    }
    expected = scipy.optimize.milp(costs, **arguments, options={"mip_rel_gap": 0})
    actual = shunter.milp(costs, **arguments, options=OPTIONS)
    assert actual.keys() >= expected.keys()
    assert (actual.status, actual.success) == (expected.status, expected.success)
    if expected.success:
        values = [actual.fun, actual.mip_dual_bound, costs @ actual.x]
        assert values == pytest.approx([expected.fun] * 3, abs=1e-5)
        assert np.all((lower - 1e-9 <= matrix @ actual.x) & (matrix @ actual.x <= upper + 1e-9))


@pytest.mark.parametrize(
    ("costs", "arguments", "status", "point"),
    [
        ([1, 2], {}, 0, [0, 0]),
        ([-1], {"integrality": 1, "constraints": ([2], -np.inf, 15)}, 0, [7]),
        ([-1], {"bounds": (-np.inf, -3)}, 0, [-3]),
        ([1], {"integrality": 2, "bounds": (4, 9), "constraints": ([1], 1, np.inf)}, 0, [4]),
        ([1], {"integrality": 1, "constraints": ([2], 1, 1)}, 2, None),
        ([1], {"constraints": ([1], 2, 1)}, 2, None),
        ([1], {"bounds": (2, 1)}, 2, None),
    ],
)
def test_defaults_and_statuses(costs, arguments, status, point):
    options = {**OPTIONS, "disp": False, "time_limit": 600, "mip_rel_gap": 0}
    result = shunter.milp(costs, **arguments, options=options)
    assert (result.status, None if result.x is None else result.x.tolist()) == (status, point)


def test_unbounded_model():
    assert shunter.milp([-1], options=OPTIONS).status == 3


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"integrality": [1, 4]}, "integrality contains 4"),
        ({"bounds": ([0, 0, 0], 1)}, r"bounds.lb has the shape \(3,\)"),
        ({"constraints": ([1, 1], np.nan, 1)}, "constraints.lb contains NaN"),
        ({"constraints": ([1, 1, 1], 0, 1)}, "expected 2 columns"),
    ],
)
def test_invalid_argument_is_named(arguments, message):
    with pytest.raises(ValueError, match=message):
        shunter.milp([1, 1], **arguments)


def test_unsupported_option_is_refused():
    with pytest.raises(TypeError, match="node_limit"):
        shunter.milp([1], options={"node_limit": 5})
