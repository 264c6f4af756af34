"""What the checker knows about a job's model without trusting a reply."""

import math
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from functools import cache, partial
from pathlib import Path

from ..models import (
    FEASIBILITY_TOLERANCE,
    ModelSpec,
    create_model,
    evaluate_solution,
    get_answer,
    is_counting,
    maximize_levels,
)
from ..mps import LinearModel, compute_objective, parse_solution, read_mps
from ..plan_models import PlanSpec, create_plan_model


@dataclass(frozen=True)
class FirstLevel:
    """The first of two objective levels. `evaluate` returns the profit of a solution file."""

    best_profit: float
    tolerance: float
    evaluate: Callable[[str], float]


@dataclass(frozen=True)
class Oracle:
    """A profit is `sign * objective`, so that higher is better.

    `best_profit` belongs to a feasible point, or is -infinity if none is known. `evaluate` returns
    the objective of a solution file, and raises ValueError if it is not feasible.
    """

    name: str
    sign: int
    tolerance: float
    evaluate: Callable[[str], float]
    best_profit: float
    is_optimal: bool
    point_count: int | None
    first_level: FirstLevel | None = None


@cache
def create_first_level(family: str, item_count: int, seed: int) -> FirstLevel | None:
    model = create_model(ModelSpec(family, item_count, seed))
    if not (profits := model.first_profits):
        return None

    def evaluate(text: str) -> float:
        values = parse_solution(text)[1]
        return sum(profit * values.get(f"item_{index}", 0) for index, profit in enumerate(profits))

    return FirstLevel(maximize_levels(model)[0], model.first_tolerance, evaluate)


def create_generated_oracle(spec: ModelSpec) -> Oracle:
    model, answer = create_model(spec), get_answer(spec)
    known = str(spec), model.sign, model.tolerance, partial(evaluate_solution, model)
    if is_counting(spec.family):
        return Oracle(*known, best_profit=-math.inf, is_optimal=False, point_count=int(answer))
    best_profit = model.sign * model.to_objective(answer)
    first_level = create_first_level(spec.family, spec.item_count, spec.seed)
    return Oracle(*known, best_profit, is_optimal=True, point_count=None, first_level=first_level)


def create_plan_oracle(spec: PlanSpec) -> Oracle:
    model = create_plan_model(spec)

    def evaluate(text: str) -> float:
        return model.compute_objective(model.parse_plan(text))

    best_profit = model.sign * model.compute_objective(model.optimum)
    tolerance = max(1e-6, 1e-9 * abs(best_profit))
    return Oracle(str(spec), model.sign, tolerance, evaluate, best_profit, True, None)


def create_file_oracle(
    path: Path, answer: float | None, is_count: bool, solutions: Iterable[str]
) -> Oracle:
    """Without an optimum in `answer`, the best feasible one of `solutions` is the reference.

    The file `path` with the suffix `.sol` is one more such solution, if it exists.
    """
    model = read_mps(path)

    @cache
    def evaluate(text: str) -> float:
        stated_objective, values = parse_solution(text)
        objective = compute_objective(model, values)
        if not math.isclose(stated_objective, objective, rel_tol=1e-9, abs_tol=1e-6):
            raise ValueError(f"=obj= is {stated_objective}, but the values give {objective}")
        return objective

    profits = [-math.inf]
    if path.with_suffix(".sol").exists():
        profits.append(model.sign * evaluate(path.with_suffix(".sol").read_text()))
    for text in solutions:
        # `check_solutions` reports the infeasible ones.
        with suppress(ValueError):
            profits.append(model.sign * evaluate(text))
    optimum, point_count = (None, answer) if is_count else (answer, None)
    best_profit = max(profits) if optimum is None else model.sign * optimum
    return Oracle(
        path.name,
        model.sign,
        compute_tolerance(model, best_profit),
        evaluate,
        best_profit,
        is_optimal=optimum is not None,
        point_count=None if point_count is None else int(point_count),
    )


def compute_tolerance(model: LinearModel, profit: float) -> float:
    """Returns 0 for an integral objective, else the optimality and feasibility tolerances' sum."""
    columns = model.columns.values()
    if all(column.cost % 1 == 0 and (column.is_integer or not column.cost) for column in columns):
        return 0.0
    continuous_cost = sum(abs(column.cost) for column in columns if not column.is_integer)
    optimality_tolerance = max(1e-6, 1e-9 * abs(profit) if math.isfinite(profit) else 0.0)
    return optimality_tolerance + 2 * FEASIBILITY_TOLERANCE * continuous_cost
