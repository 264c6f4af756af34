"""The value from which the limit of a level follows, computed in rational arithmetic.

It is the optimum of the levels so far, in order, with the integer values of the level's solution,
without allowances, and without the margins of the earlier limits.
"""

import math
from dataclasses import dataclass
from fractions import Fraction

from .exact_search import ExactTableau, Limit, Limits, convert_limits
from .export import JsonObject, parse_value, require
from .model import Box, Model

#: Allowances that improve a level by more than this fraction of its size break no tie, and stay.
MAX_TIE_GAIN = 1e-3
MAX_ALLOWANCE = 1e-6
#: The error of a value plus its stated tolerance.
ROUNDING_ULP_COUNT = 4


@dataclass(frozen=True)
class EarlierLevel:
    #: Its value plus its stated tolerance, as the activity of its row.
    limit: float
    #: Later completions keep their own optimum of this level if it is this near to `limit`.
    ignored_distance: float


def read_literal_sides(entries: list[list[float]], canonical: Box, max_allowance: float) -> Box:
    """Returns `canonical` with the sides of `entries`, which only an allowance may move."""
    lower, upper = list(canonical.lower), list(canonical.upper)
    for number, *sides in entries:
        index, (low, high) = int(number), map(parse_value, sides)
        for outer, inner in (-lower[index], -low), (upper[index], high):
            is_near = outer == inner or 0 < outer - inner <= max_allowance + 2 * math.ulp(inner)
            require(is_near, f"the side {inner} of a completion is no allowance away from {outer}")
        lower[index], upper[index] = low, high
    return Box(lower, upper)


class LevelCompletion:
    """`model` is that of the next level, whose last rows have the costs of the levels so far."""

    def __init__(
        self, model: Model, values: list[float], earlier: list[EarlierLevel], timeout_seconds: float
    ) -> None:
        self._model, self._values, self._earlier = model, values, earlier
        self._timeout_seconds = timeout_seconds
        rows = [row.entries for row in model.list_rows()]
        first_limit_row = len(rows) - len(earlier) - 1
        self._level_costs = rows[first_limit_row:]
        self._rows = {
            index: entries
            for index, entries in enumerate(rows[:first_limit_row])
            if not all(model.is_integer[column] for column in entries)
        }

    def compute_value(
        self, completion: JsonObject, tolerance: float | None, rounding_sign: int
    ) -> float | None:
        """Returns None if the integer values have no exact point. Raises TimeoutError.

        `tolerance` is the feasibility tolerance of the job. `rounding_sign` is the direction in
        which the earlier limits get their rounding error, which a dual value can amplify.
        """
        model, max_allowance = self._model, max(MAX_ALLOWANCE, tolerance or 0.0)
        literal = (
            read_literal_sides(completion["columns"], model.box, max_allowance),
            read_literal_sides(completion["rows"], model.row_box, max_allowance),
        )
        literal_limits = self._create_limits(*literal, completion)
        limits = self._create_limits(model.box, model.row_box, completion)
        if literal_limits != limits:
            optima = self._minimize_levels(limits, literal_limits, rounding_sign)
            if optima and all(map(self._is_tied, self._level_costs, optima)):
                return float(optima[-1])
        optima = self._minimize_levels(limits, limits, rounding_sign)
        return float(optima[-1]) if optima else None

    def _create_limits(self, box: Box, row_box: Box, completion: JsonObject) -> Limits:
        unbounded_columns = set(completion["unbounded_columns"])
        limits, row_limits = convert_limits(box), convert_limits(row_box)
        for column, value in enumerate(self._values):
            if self._model.is_integer[column]:
                limits[column] = (Fraction(value), Fraction(value))
            elif column in unbounded_columns:
                limits[column] = (limits[column][0], math.inf)
        if completion["is_violation_excluded"]:
            require(bool(self._earlier) and self._earlier[0].limit == 0, "the violation is not 0")
            for column in self._level_costs[0]:
                limits[column] = (Fraction(0), Fraction(0))
        return limits + [row_limits[row] for row in self._rows]

    def _is_tied(self, costs: dict[int, float], optimum: Fraction) -> bool:
        terms = [cost * self._values[column] for column, cost in costs.items()]
        size = max(1.0, math.fsum(map(abs, terms)))
        return optimum <= math.fsum(terms) + MAX_TIE_GAIN * size

    def _minimize_levels(
        self, limits: Limits, literal_limits: Limits, rounding_sign: int
    ) -> list[Fraction] | None:
        """Returns the optima within `limits`, at the least distance from `literal_limits`."""
        column_count, rows = len(self._values), list(self._rows.values())
        variables = [*({column: 1.0} for column in range(column_count)), *rows]
        narrowed = [j for j, pair in enumerate(literal_limits) if pair != limits[j]]
        # Each narrowed variable gets a further row, with a column for each side that it may miss.
        distances = range(column_count, column_count + 2 * len(narrowed))
        pairs = zip(narrowed, distances[::2], strict=True)
        rows += [variables[j] | {column: -1.0, column + 1: 1.0} for j, column in pairs]
        objectives = [dict.fromkeys(distances, 1.0), *self._level_costs]
        free: tuple[Limit, Limit] = (-math.inf, math.inf)
        limits = [
            *limits[:column_count],
            *[(Fraction(0), math.inf)] * len(distances),
            *limits[column_count:],
            *(literal_limits[j] for j in narrowed),
            *[free] * len(objectives),
        ]
        start = self._values + [0.0] * len(distances)
        tableau, optima = ExactTableau(rows + objectives, start, self._timeout_seconds), []
        first_index = len(limits) - len(objectives)
        for index, level in enumerate([None, *self._earlier, None], first_index):
            if (optimum := tableau.minimize_variable(index, limits)) is None:
                return None
            optima.append(optimum)
            if level and level.limit - optimum > level.ignored_distance:
                error = rounding_sign * ROUNDING_ULP_COUNT * math.ulp(level.limit)
                optimum = max(optimum, Fraction(level.limit + error))
            limits[index] = (-math.inf, optimum)
        return optima[1:]
