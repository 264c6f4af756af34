"""The exact lexicographic optimum of a model with objective levels."""

import time
from dataclasses import dataclass, replace

from gmpy2 import mpq

from oracle.model import INFINITY, Model, Rational, Row, Values, parse_number
from oracle.search import Search
from oracle.solve import Options, build_penalized_model, solve_model


@dataclass
class Level:
    costs: Values
    absolute_tolerance: float = 0
    relative_tolerance: float = 0

    def compute_stated_tolerance(self, value: Rational) -> Rational:
        relative_tolerance = parse_number(self.relative_tolerance) * abs(value)
        return max(parse_number(self.absolute_tolerance), relative_tolerance)


@dataclass(frozen=True)
class LevelOptima:
    """The first level is the violation, which is 0 without relaxed rows."""

    objectives: list[Rational]
    # The solution of each level.
    solutions: list[Values]
    # Whether these are the optima in the numbers of the file.
    is_literal: bool


def replace_costs(model: Model, costs: Values) -> Model:
    columns = {name: replace(x, cost=costs.get(name, mpq(0))) for name, x in model.columns.items()}
    return replace(model, columns=columns, constant=mpq(0))


def solve_levels(
    model: Model, levels: list[Level], options: Options, deadline: float
) -> LevelOptima | None:
    """The costs of `model` follow `levels`. Returns `None` if a level has no optimum."""
    model, violation_names = build_penalized_model(model, options)
    last_level = Level({name: column.cost for name, column in model.columns.items()})
    optima = LevelOptima([], [], options.feasibility_tolerance == 0)
    for level in [Level(dict.fromkeys(violation_names, mpq(1))), *levels, last_level]:
        result = Search(replace_costs(model, level.costs), deadline).find_optimum()
        if result.status != "optimal":
            return None
        optima.objectives.append(result.objective)
        optima.solutions.append(result.values)
        if costs := {name: cost for name, cost in level.costs.items() if cost}:
            limit = result.objective + level.compute_stated_tolerance(result.objective)
            limit_row = {f"limit {len(optima.objectives)}": Row(-INFINITY, limit, costs)}
            model = replace(model, rows=model.rows | limit_row)
    return optima


def find_reference_optima(
    model: Model, levels: list[Level], options: Options, timeout_seconds: float = 60
) -> LevelOptima | None:
    """Returns the optimum in the numbers of the file, unless the model is feasible only through its
    allowances. Raises `TimeoutError` after `timeout_seconds` of processor time."""
    deadline = time.process_time() + timeout_seconds
    literal = solve_levels(model, levels, replace(options, feasibility_tolerance=mpq(0)), deadline)
    if literal and not literal.objectives[0]:
        return literal
    canonical = solve_levels(model, levels, options, deadline)
    return literal if literal and canonical and canonical.objectives[0] else canonical


def needs_allowances(model: Model, options: Options, values: Values, is_feasible: bool) -> bool:
    """Returns whether the integer and semicontinuous choices of `values` have no point in the
    numbers of the file, or only with a violation although the plan `is_feasible`."""
    columns = dict(model.columns)
    for name, column in model.columns.items():
        value = values.get(name, mpq(0))
        if column.is_integer or (column.is_semicontinuous and not value):
            columns[name] = replace(column, lower=value, upper=value, is_semicontinuous=False)
        else:
            columns[name] = replace(column, is_semicontinuous=False)
    fixed = replace_costs(replace(model, columns=columns), {})
    result = solve_model(fixed, replace(options, feasibility_tolerance=mpq(0)))
    return result.status == "infeasible" or (is_feasible and result.total_violation > 0)
