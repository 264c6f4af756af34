"""The oracles agree with plain enumeration."""

import itertools
from dataclasses import replace
from pathlib import Path

import pytest

from faultcheck.models import (
    OVERTIME_CAPACITY,
    OVERTIME_COST,
    ModelSpec,
    create_model,
    evaluate_solution,
    get_answer,
    maximize_levels,
    maximize_profit,
)
from faultcheck.mps import read_mps


def list_feasible_profits(model):
    for values in itertools.product(*(range(upper + 1) for upper in model.upper_bounds)):
        if all(
            sum(weight * values[index] for index, weight in row.weights.items()) <= row.capacity
            for row in model.rows
        ):
            yield sum(profit * value for profit, value in zip(model.profits, values, strict=True))


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("family", ["count", "count_cutoff"])
def test_count_matches_enumeration(family, seed):
    spec = ModelSpec(family, 12, seed)
    model = create_model(spec)
    profits = list_feasible_profits(model)
    assert get_answer(spec) == sum(profit >= (model.minimum_profit or 0) for profit in profits) > 0


@pytest.mark.parametrize("seed", range(3))
def test_optimum_matches_enumeration(seed):
    spec = ModelSpec("blocks", 16, seed)
    assert get_answer(spec) == max(list_feasible_profits(create_model(spec)))


@pytest.mark.parametrize("family", ["levels", "levels_with_tolerance"])
def test_optima_of_levels_match_enumeration(family):
    model = create_model(ModelSpec(family, 15, 1))
    first_profits = list(list_feasible_profits(replace(model, profits=model.first_profits)))
    limit = max(first_profits) - model.first_tolerance
    pairs = zip(first_profits, list_feasible_profits(model), strict=True)
    last_profit = max(last for first, last in pairs if first >= limit)
    assert maximize_levels(model) == (max(first_profits), last_profit)


@pytest.mark.parametrize(
    "text, message",
    [
        ("item_0 2", "domain"),
        ("item_0 0.5", "domain"),
        ("item_99 1", "domain"),
        ("\n".join(f"item_{index} 1" for index in range(10)), "activity"),
        ("=obj= 0.5", "=obj="),
    ],
)
def test_bad_solution_is_rejected(text, message):
    with pytest.raises(ValueError, match=message):
        evaluate_solution(create_model(ModelSpec("blocks", 10, 1)), text)


@pytest.mark.parametrize("seed", range(3))
def test_mixed_optimum_matches_the_best_fixed_overtime(seed):
    spec = ModelSpec("mixed", 14, seed)
    model = create_model(spec)
    linking_row = model.rows[0]
    profits = []
    for excess in range(linking_row.capacity * 2):
        rows = [replace(linking_row, capacity=linking_row.capacity + excess), *model.rows[1:]]
        profit = maximize_profit(replace(model, rows=rows, has_overtime=False))
        profits.append(profit - excess * OVERTIME_COST / OVERTIME_CAPACITY)
    assert get_answer(spec) == pytest.approx(max(profits))


@pytest.mark.parametrize("program", ["gurobi", "pulp"])
def test_fixed_binaries_stay_fixed(program):
    directory = Path(__file__).parents[3] / "crates/shared/model/tests/data/writers"
    columns = read_mps(directory / f"{program}_plain.mps").columns
    bounds = [(columns[name].lower, columns[name].upper) for name in ("frozen", "banned", "open")]
    assert bounds == [(1, 1), (0, 0), (0, 1)]
