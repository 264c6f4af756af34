"""A8, A2: a capacity that is rounded down by 0.003 makes the optimum miss every demand by 6e-7.

--control rounds the capacity up.
"""

import pytest

from support.base import describe_result, require
from support.solves import solve_model

MODEL = """\
min
 obj: 800000 open0 + 800000 open1 + 700000 open2 + 900000 open3 + 680000 share0_0 + 1440000 share0_1 + 1020000 share1_0 + 1440000 share1_1 + 340000 share2_0 + 2160000 share2_1 + 340000 share3_0 + 2160000 share3_1
st
 demand0: share0_0 + share1_0 + share2_0 + share3_0 = 1
 demand1: share0_1 + share1_1 + share2_1 + share3_1 = 1
 capacity0: 340000 share0_0 + 720000 share0_1 - 353333.33 open0 <= 0
 capacity1: 340000 share1_0 + 720000 share1_1 - 353333.33 open1 <= 0
 capacity2: 340000 share2_0 + 720000 share2_1 - 353333.33 open2 <= 0
 capacity3: 340000 share3_0 + 720000 share3_1 - 353333.33 open3 <= 0
 link0_0: share0_0 - open0 <= 0
 link0_1: share0_1 - open0 <= 0
 link1_0: share1_0 - open1 <= 0
 link1_1: share1_1 - open1 <= 0
 link2_0: share2_0 - open2 <= 0
 link2_1: share2_1 - open2 <= 0
 link3_0: share3_0 - open3 <= 0
 link3_1: share3_1 - open3 <= 0
bin
 open0 open1 open2 open3
end
"""


def solve_facility_model(directory, is_control, *arguments):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL.replace(".33 ", ".34 ") if is_control else MODEL)
    return solve_model(directory, model_path, *arguments)


def test_objective_gains_from_avoidable_violation(directory, is_control):
    # A larger capacity serves all demand exactly. The 0.01 units that the smaller lacks cost 0.03.
    expected = solve_facility_model(directory, True)["objective"]
    actual = solve_facility_model(directory, is_control)["objective"]
    assert actual == pytest.approx(expected, abs=0.1), describe_result(expected, actual)


def test_fix_of_own_solution_keeps_objective(directory, is_control):
    solution_path = directory / "plan.sol"
    job = solve_facility_model(directory, is_control, "--solution", solution_path)
    require(job["status"] == "optimal", f"the status is {job['status']}")
    expected = job["objective"]
    actual = solve_facility_model(directory, is_control, "--fix", solution_path)["objective"]
    assert actual == pytest.approx(expected, rel=1e-5), describe_result(expected, actual)
