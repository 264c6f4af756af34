"""A dual simplex in rational arithmetic."""

import time

from gmpy2 import mpq

from oracle.model import Model, Rational


class DualSimplex:
    """A sparse tableau over the columns of a model, followed by its row activities."""

    def __init__(self, model: Model, deadline: float) -> None:
        indices = {name: index for index, name in enumerate(model.columns)}
        self.deadline = deadline
        self.costs = {j: c.cost for j, c in enumerate(model.columns.values()) if c.cost}
        self.values = [mpq(0)] * (len(indices) + len(model.rows))
        self.tableau = {
            len(indices) + i: {indices[name]: value for name, value in row.terms.items()}
            for i, row in enumerate(model.rows.values())
        }

    def shift_nonbasic(self, index: int, step: Rational) -> None:
        self.values[index] += step
        for basic, terms in self.tableau.items():
            if index in terms:
                self.values[basic] += terms[index] * step

    def exchange_basis(self, leaving: int, entering: int) -> None:
        terms = self.tableau.pop(leaving)
        pivot = terms.pop(entering)
        definition = {j: -value / pivot for j, value in terms.items()} | {leaving: 1 / pivot}
        for target in (self.costs, *self.tableau.values()):
            if factor := target.pop(entering, 0):
                for j, value in definition.items():
                    if total := target.pop(j, 0) + factor * value:
                        target[j] = total
        self.tableau[entering] = definition

    def solve_relaxation(self, lower: list[Rational], upper: list[Rational]) -> Rational | None:
        """Returns the optimum within `lower` and `upper`, or None if there is no point."""
        values, costs = self.values, self.costs
        if any(low > high for low, high in zip(lower, upper, strict=True)):
            return None
        for j in set(range(len(values))) - self.tableau.keys():
            cost, clamped = costs.get(j, 0), min(max(values[j], lower[j]), upper[j])
            if step := (lower[j] if cost > 0 else upper[j] if cost < 0 else clamped) - values[j]:
                self.shift_nonbasic(j, step)
        iteration_count = 0
        while time.process_time() < self.deadline:
            steps = {i: min(max(values[i], lower[i]), upper[i]) - values[i] for i in self.tableau}
            if not any(steps.values()):
                return sum((cost * values[j] for j, cost in costs.items()), mpq(0))
            # Bland's rule is slower, but does not cycle.
            iteration_count += 1
            uses_bland = iteration_count > 10 * len(values)
            violated = [i for i, step in steps.items() if step]
            leaving = min(violated) if uses_bland else max(violated, key=lambda i: abs(steps[i]))
            terms, step = self.tableau[leaving], steps[leaving]
            ratios = [
                (abs(costs.get(j, 0) / value), 0 if uses_bland else -abs(value), j)
                for j, value in terms.items()
                if (values[j] < upper[j] if (value > 0) == (step > 0) else values[j] > lower[j])
            ]
            if not ratios:
                return None
            entering = min(ratios)[2]
            self.shift_nonbasic(entering, step / terms[entering])
            self.exchange_basis(leaving, entering)
        raise TimeoutError(f"process time exceeded deadline={self.deadline:.1f} s")
