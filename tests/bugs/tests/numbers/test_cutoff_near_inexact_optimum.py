"""A `--cutoff` near the optimum agrees with a job without one, if a plan needs the feasibility tolerance."""

import pytest

from support.solves import solve_model

# Price, fixed cost and quality of each ingredient. Six shares of 0.1666666 miss 1 by 4e-7.
INGREDIENTS = [
    (82.52, 61, 1.861022),
    (56.69, 9, 1.231922),
    (54.90, 61, 1.151622),
    (24.08, 30, 1.925835),
    (18.07, 92, 1.389937),
    (42.85, 71, 1.015147),
    (43.40, 82, 1.777235),
]
# quantity2 = 1795 exceeds the limit of hours2 by 6.1e-7.
HOURS_MODEL = """\
Maximize
 8 quantity0 - 1158 open0 + 5.57 quantity1 - 190 open1 + 18 quantity2 - 564 open2
Subject To
 1262 hours0 - quantity0 = 0
 hours0 - 2.55252 open0 <= 0
 744 hours1 - quantity1 = 0
 hours1 - 1.05692 open1 <= 0
 1829 hours2 - quantity2 = 0
 hours2 - 0.98141 open2 <= 0
 0.7 hours0 + 1.5 hours1 <= 2.63562
Generals
 quantity0 quantity1 quantity2
Binaries
 open0 open1 open2
End
"""
# quantity0 = 2704 exceeds the limit of share0 by 2e-7.
SHARE_MODEL = """\
Minimize
 3972.9 open0 + 4.38 quantity0 + 10.7 open1 + 6.91 quantity1 + 7655.7 open2 + 5.5 quantity2
Subject To
 7806 share0 - quantity0 = 0
 share0 - 0.3464 open0 <= 0
 quantity0 <= 2968
 7806 share1 - quantity1 = 0
 share1 - 0.4526 open1 <= 0
 quantity1 <= 3171
 7806 share2 - quantity2 = 0
 share2 - 0.3264 open2 <= 0
 quantity2 <= 4596
 share0 + share1 + share2 = 1
Bounds
 share0 <= 1
 share1 <= 1
 share2 <= 1
Generals
 quantity0 quantity1 quantity2
Binaries
 open0 open1 open2
End
"""


def format_blend_model(min_quality):
    costs, rows, shares, qualities, binaries = ["1e6 under + 1e6 over"], [], [], [], []
    for i, (price, fixed_cost, quality) in enumerate(INGREDIENTS):
        costs.append(f"{price} share{i} + {fixed_cost} open{i}")
        rows.append(f" share{i} - 0.1666666 open{i} <= 0")
        shares.append(f" share{i}")
        qualities.append(f" {quality} share{i}")
        binaries.append(f" open{i}")
    rows += [" +".join(shares) + " = 1", " under + over <= 50"]
    rows.append(" +".join(qualities) + f" + under - over >= {min_quality}")
    lines = ["Minimize", " " + " + ".join(costs), "Subject To", *rows]
    return "\n".join([*lines, "Binaries", *binaries, "End\n"])


def solve_near_optimum(directory, text, cutoff_offset):
    model_path = directory / "model.lp"
    model_path.write_text(text)
    cutoff = solve_model(directory, model_path)["objective"] + cutoff_offset
    return solve_model(directory, model_path, f"--cutoff={cutoff!r}")


@pytest.mark.parametrize("min_quality", [1, 1.6])
@pytest.mark.parametrize(("cutoff_offset", "expected"), [(0, "optimal"), (-0.1, "cutoff")])
def test_cutoff_becomes_objective_of_rounded_blend(directory, min_quality, cutoff_offset, expected):
    job = solve_near_optimum(directory, format_blend_model(min_quality), cutoff_offset)
    assert job["status"] == expected


@pytest.mark.xfail(reason="Only a job with a cutoff searches the widened problem", strict=False)
def test_cutoff_admits_better_plan_within_tolerance(directory):
    assert solve_near_optimum(directory, HOURS_MODEL, 0.3)["status"] == "cutoff"


@pytest.mark.xfail(reason="The widened search misses the plan", strict=False)
def test_cutoff_excludes_inexact_share_plan(directory):
    assert solve_near_optimum(directory, SHARE_MODEL, 0)["status"] == "optimal"
