"""The oracle itself: its rule on models with known answers, and its search against HiGHS."""

import highspy
import pytest
from gmpy2 import mpq

from generators.rounded import format_mps, generate_model
from oracle.model import INFINITY, Column, Model, Row, parse_number
from oracle.mps import parse_mps
from oracle.solve import Options, solve_model


def solve_rounded_model(seed, is_intended):
    objective = solve_model(
        parse_mps(format_mps(generate_model(seed, is_intended))), Options()
    ).objective
    return None if objective is None else float(objective)


@pytest.mark.parametrize(
    ("coefficient", "side", "tolerance", "expected"),
    [
        (1, 2.3 - 0.3, None, 2),
        (1, 2.3 - 0.3, 0, 1),
        (1, 2.9999999, None, 2),
        (1, 2.9999999, mpq("1e-7"), 3),
        (2.5, 12.4999999, None, 5),
        (2.5, 12.499999, None, 4),
        (0.1 + 0.2, 0.899999, None, 2),
        (0.150001, 0.15, None, 0),
        (0.666667, 2, None, 3),
    ],
)
def test_largest_integer_within_row(coefficient, side, tolerance, expected):
    row = Row(-INFINITY, parse_number(side), {"x": parse_number(coefficient)})
    model = Model({"x": Column(cost=mpq(-1), is_integer=True)}, {"limit": row}, sign=-1)
    assert solve_model(model, Options(feasibility_tolerance=tolerance)).objective == expected


def test_rule_gives_most_intended_answers():
    differing_seeds = [
        seed
        for seed in range(100)
        if solve_rounded_model(seed, False) != pytest.approx(solve_rounded_model(seed, True), 1e-5)
    ]
    assert differing_seeds == [1, 21, 31, 51, 86, 91]


def test_search_agrees_with_highs(tmp_path):
    # In the other families, HiGHS's tolerances decide the optimum.
    for seed in [seed for seed in range(100) if seed % 10 in (0, 1, 2, 8, 9)]:
        (tmp_path / "model.mps").write_text(format_mps(generate_model(seed, is_intended=True)))
        solver = highspy.Highs()
        solver.silent()
        solver.readModel(str(tmp_path / "model.mps"))
        solver.setOptionValue("mip_rel_gap", 0)
        solver.run()
        assert solve_rounded_model(seed, True) == pytest.approx(solver.getObjectiveValue()), seed
