"""Branch and bound in rational arithmetic, with the shortest decimal of each number."""

import copy
import math
import time
from fractions import Fraction

from .model import Box, Model

#: A float is infinite.
Limit = Fraction | float
#: The lower and the upper limit of each variable.
Limits = list[tuple[Limit, Limit]]


def convert_limits(box: Box) -> Limits:
    def convert_limit(value: float) -> Limit:
        return Fraction(str(value)) if math.isfinite(value) else value

    return list(zip(map(convert_limit, box.lower), map(convert_limit, box.upper), strict=True))


class ExactTableau:
    """A simplex tableau. Its variables are the columns, and then the activity of each row."""

    def __init__(
        self, rows: list[dict[int, float]], values: list[float], time_limit_seconds: float
    ) -> None:
        self._deadline = time.process_time() + time_limit_seconds
        self.values = [Fraction(str(value)) for value in values]
        #: Whether each variable of the last infeasible tableau row would have to increase.
        self.conflict: dict[int, bool] = {}
        #: The nonbasic terms of each basic variable.
        self._tableau: dict[int, dict[int, Fraction]] = {}
        for entries in rows:
            terms = {column: Fraction(str(value)) for column, value in entries.items() if value}
            activity = sum(value * self.values[column] for column, value in terms.items())
            self._tableau[len(self.values)] = terms
            self.values.append(Fraction(activity))

    def minimize_variable(self, index: int, limits: Limits) -> Fraction | None:
        """Returns the least value of variable `index`, or None if it has none within `limits`."""
        if not self.solve_relaxation(limits):
            return None
        while True:
            costs = self._tableau.get(index, {index: Fraction(1)})
            movable = [j for j, cost in costs.items() if self.values[j] != limits[j][cost < 0]]
            if not movable:
                return self.values[index]
            entering = min(movable)
            sign = 1 if costs[entering] < 0 else -1
            rates = {j: terms[entering] for j, terms in self._tableau.items() if entering in terms}
            steps = [
                ((limit - self.values[j]) / (sign * rate), j)
                for j, rate in (rates | {entering: Fraction(1)}).items()
                if isinstance(limit := limits[j][sign * rate > 0], Fraction)
            ]
            if not steps:
                return None
            step, leaving = min(steps)
            self._shift_nonbasic(entering, sign * step)
            if leaving != entering:
                self._exchange_basis(leaving, entering)

    def solve_relaxation(self, limits: Limits) -> bool:
        """Returns whether values within `limits` exist. Bland's rule prevents cycles."""
        values = self.values

        def compute_step(index: int) -> Fraction:
            lower, upper = limits[index]
            return Fraction(min(max(values[index], lower), upper)) - values[index]

        if any(lower > upper for lower, upper in limits):
            return False
        for index in range(len(values)):
            if index not in self._tableau and (step := compute_step(index)):
                self._shift_nonbasic(index, step)
        while (leaving := min(filter(compute_step, self._tableau), default=None)) is not None:
            terms, step = self._tableau[leaving], compute_step(leaving)
            movable = [j for j, value in terms.items() if values[j] != limits[j][value * step > 0]]
            if not movable:
                self.conflict = {j: value * step > 0 for j, value in terms.items()}
                self.conflict[leaving] = step < 0
                return False
            entering = min(movable)
            self._shift_nonbasic(entering, step / terms[entering])
            self._exchange_basis(leaving, entering)
        return True

    def _shift_nonbasic(self, index: int, step: Fraction) -> None:
        if time.process_time() > self._deadline:
            raise TimeoutError
        self.values[index] += step
        for basic, terms in self._tableau.items():
            if index in terms:
                self.values[basic] += terms[index] * step

    def _exchange_basis(self, leaving: int, entering: int) -> None:
        terms = self._tableau.pop(leaving)
        pivot = terms.pop(entering)
        definition = {j: -value / pivot for j, value in terms.items()} | {leaving: 1 / pivot}
        for target in self._tableau.values():
            if factor := target.pop(entering, 0):
                for j, value in definition.items():
                    if total := target.pop(j, 0) + factor * value:
                        target[j] = total
        self._tableau[entering] = definition


class ExactSearch(ExactTableau):
    """The rows of its tableau are those of a model, and then its objective."""

    def __init__(self, model: Model, hint: list[float] | None, time_limit_seconds: float) -> None:
        """The search begins at the point `hint`, and with its integer values."""
        rows = [*(row.entries for row in model.list_rows()), dict(enumerate(model.costs))]
        super().__init__(rows, hint or [0.0] * len(model.names), time_limit_seconds)
        self._model, self._offset = model, Fraction(str(model.offset))
        self._hint = {
            j: self.values[j] for j, is_integer in enumerate(model.is_integer) if is_integer
        }

    def find_objective(self, box: Box, cutoff: float, minimum: float = -math.inf) -> float | None:
        """Returns the objective of a point of `box` below `cutoff`. None proves that it has none.

        Points with an objective below `minimum` are ignored. Raises TimeoutError.
        """
        if cutoff == -math.inf:
            return None
        root = self._create_limits(box, cutoff, minimum)
        pending = [root, self._fix_hint(root)]
        while pending:
            if not self.solve_relaxation(limits := pending.pop()):
                continue
            column = next((j for j in self._hint if self.values[j].denominator != 1), None)
            if column is None:
                return float(self.values[-1] + self._offset)
            floor = Fraction(math.floor(self.values[column]))
            sides: Limits = [(floor + 1, math.inf), (-math.inf, floor)]
            pending += [narrow_limits(limits, {column: side}) for side in sides]
        return None

    def exclude_hint(self, box: Box, cutoff: float) -> list[Box] | None:
        """Returns parts of `box` that have all its points below `cutoff`, but not the hint.

        Returns None if the hint's integer values have such a point. Raises TimeoutError.
        """
        limits = self._fix_hint(self._create_limits(box, cutoff, -math.inf))
        if any(lower > upper for lower, upper in limits) or self.solve_relaxation(limits):
            return None
        parts, rest = [], copy.deepcopy(box)
        for column in sorted(self.conflict.keys() & self._hint.keys()):
            part, value = copy.deepcopy(rest), float(self._hint[column])
            if self.conflict[column]:
                part.lower[column], rest.upper[column] = value + 1, value
            else:
                part.upper[column], rest.lower[column] = value - 1, value
            parts += [] if part.is_empty() else [part]
        return parts

    def _create_limits(self, box: Box, cutoff: float, minimum: float) -> Limits:
        upper: Limit = math.inf
        if math.isfinite(cutoff):
            upper = Fraction(math.nextafter(cutoff, -math.inf)) - self._offset
        lower: Limit = Fraction(minimum) - self._offset if math.isfinite(minimum) else -math.inf
        return [*convert_limits(box), *convert_limits(self._model.row_box), (lower, upper)]

    def _fix_hint(self, limits: Limits) -> Limits:
        return narrow_limits(limits, {j: (x, x) for j, x in self._hint.items()})


def narrow_limits(limits: Limits, changes: dict[int, tuple[Limit, Limit]]) -> Limits:
    narrowed = list(limits)
    for index, (lower, upper) in changes.items():
        narrowed[index] = max(limits[index][0], lower), min(limits[index][1], upper)
    return narrowed
