"""A model with three objective levels and continuous variables, and plans of any quality for it.

| Level | Value of a plan | Why a search does not end it at once |
|---|---|---|
| `shortage` | 3, plus the `skip` variables | Demands of even activity and odd side |
| `changes` | The number of trains with another crew | Each change lowers the cost |
| `cost` | Crews, overtime and roster deviations | The rosters are a market split problem |

The model is large enough for a guide, which lowers the cost at the expense of changes.
"""

import random
from dataclasses import dataclass

Values = dict[str, float]
Terms = dict[str, float]

DUTY_COUNT, TRAIN_COUNT, SKIP_COUNT, DEPOT_COUNT = 70, 1000, 2, 52
DEMAND_COUNT, ROSTER_COUNT = 3, 8
#: A decimal coefficient leaves rounding errors in the rows of each plan.
HOURS_PER_OVERTIME = 0.7
#: Values of a level within this fraction are equal.
TOLERANCE = 1e-6


def format_terms(terms: Terms) -> str:
    return " ".join(f"{coefficient:+} {name}" for name, coefficient in terms.items())


def sum_terms(terms: Terms, values: Values) -> float:
    return sum(coefficient * values.get(name, 0.0) for name, coefficient in terms.items())


def is_worse(levels: list[float], other_levels: list[float]) -> bool:
    """Returns whether `levels` follow `other_levels` in the job's order."""
    for value, other in zip(levels, other_levels, strict=True):
        if abs(value - other) > TOLERANCE * max(1.0, abs(other)):
            return value > other
    return False


@dataclass(frozen=True)
class Equation:
    """`terms + under - over = side`."""

    name: str
    terms: Terms
    side: float

    def format_row(self) -> str:
        slacks = f"+ under_{self.name} - over_{self.name}"
        return f"{self.name}: {format_terms(self.terms)} {slacks} = {self.side}"

    def compute_slacks(self, values: Values) -> Values:
        excess = sum_terms(self.terms, values) - self.side
        return {f"under_{self.name}": max(0.0, -excess), f"over_{self.name}": max(0.0, excess)}


class PlanOrderModel:
    def __init__(self, seed: int) -> None:
        generator = random.Random(seed)
        self._duties = {
            f"duty_{index}": float(generator.randrange(2)) for index in range(DUTY_COUNT)
        }
        self._shifts = [f"shift_{index}" for index in range(DUTY_COUNT)]
        self._skips = [f"skip_{index}" for index in range(SKIP_COUNT)]
        self._demands, self._rosters = [], []
        for index in range(DEMAND_COUNT):
            terms: Terms = {name: 2 * generator.randrange(100) for name in self._duties}
            self._demands.append(
                Equation(f"demand_{index}", terms, sum_terms(terms, self._duties) + 1)
            )
        for index in range(ROSTER_COUNT):
            terms = {name: generator.randrange(100) for name in self._shifts}
            self._rosters.append(Equation(f"roster_{index}", terms, sum(terms.values()) // 2))
        changes: Terms = {f"other_{train}": 1 for train in range(TRAIN_COUNT)}
        crews: Terms = {f"own_{train}": 400 for train in range(TRAIN_COUNT)} | dict.fromkeys(
            changes, 390
        )
        self._binaries = [*self._duties, *self._shifts, *self._skips, *crews]
        self._levels: dict[str, Terms] = {
            "shortage": self._list_slacks(self._demands) | dict.fromkeys(self._skips, 1),
            "changes": changes,
            "cost": crews | self._list_slacks(self._rosters) | {"overtime": 0.3},
        }

    def format_lp(self) -> str:
        lines = ["Minimize multi-objectives"]
        for index, (name, terms) in enumerate(self._levels.items()):
            lines += [f" {name}: Priority={len(self._levels) - index}", f"  {format_terms(terms)}"]
        rows = [equation.format_row() for equation in self._demands + self._rosters]
        rows += [f"crew_{train}: own_{train} + other_{train} = 1" for train in range(TRAIN_COUNT)]
        changes = format_terms(self._levels["changes"])
        rows += [
            f"depot_{index}: {changes} <= {TRAIN_COUNT + index}" for index in range(DEPOT_COUNT)
        ]
        rows.append(f"hours: {' + '.join(self._shifts)} - {HOURS_PER_OVERTIME} overtime = 0")
        lines += ["Subject To", *(f" {row}" for row in rows), "Binaries", " ".join(self._binaries)]
        return "\n".join([*lines, "End", ""])

    def draw_plan(self, generator: random.Random, max_change_count: int) -> Values:
        """Returns a feasible plan. Most have the least shortage, so that later levels decide."""
        values = self._duties | {name: float(generator.random() < 0.1) for name in self._skips}
        values |= {name: float(generator.randrange(2)) for name in self._shifts}
        change_count = generator.randint(max(0, max_change_count - 2), max_change_count)
        values |= {
            f"{'other' if train < change_count else 'own'}_{train}": 1.0
            for train in range(TRAIN_COUNT)
        }
        values["overtime"] = sum(values[name] for name in self._shifts) / HOURS_PER_OVERTIME
        for equation in self._demands + self._rosters:
            values |= equation.compute_slacks(values)
        return values

    def evaluate_levels(self, values: Values) -> list[float]:
        return [sum_terms(terms, values) for terms in self._levels.values()]

    @staticmethod
    def _list_slacks(equations: list[Equation]) -> Terms:
        return {f"{kind}_{row.name}": 1 for row in equations for kind in ("under", "over")}
