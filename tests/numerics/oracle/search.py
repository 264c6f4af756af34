"""Branch and bound. It branches on logical constraints directly, so no big-M is involved."""

import heapq
import itertools
import math
from dataclasses import dataclass, field
from typing import TypeAlias

from gmpy2 import mpq

from oracle.model import INFINITY, Model, Rational, Row, Values
from oracle.simplex import DualSimplex

# An optimum below this value owes its magnitude to the substitute for infinite bounds.
UNBOUNDED_OBJECTIVE = -(10**32)

Interval: TypeAlias = tuple[Rational, Rational]
Node: TypeAlias = list[Interval]  # The range of each column, then of each row activity.
Branch: TypeAlias = dict[int, Interval]

ZERO: Interval = (mpq(0), mpq(0))


@dataclass(frozen=True)
class Result:
    status: str
    objective: Rational | None = None
    values: Values = field(default_factory=dict)
    solution_count: int | None = None
    total_violation: Rational = 0  # Of the rows that are relaxed without a penalty.


def tighten_sides(model: Model, row: Row) -> Interval:
    """Rounds the sides of a row of integer columns inward, which excludes no integer point."""
    if not row.terms or not all(model.columns[name].is_integer for name in row.terms):
        return row.lower, row.upper
    scale = math.lcm(*(value.denominator for value in row.terms.values()))
    step = mpq(math.gcd(*(int(value * scale) for value in row.terms.values())), scale)
    return math.ceil(row.lower / step) * step, math.floor(row.upper / step) * step


def restrict_node(node: Node, branch: Branch) -> Node:
    child = list(node)
    for index, (lower, upper) in branch.items():
        child[index] = (max(lower, node[index][0]), min(upper, node[index][1]))
    return child


def split_range(index: int, value: Rational) -> list[Branch]:
    floor = mpq(math.floor(value))
    return [{index: (-INFINITY, floor)}, {index: (floor + 1, INFINITY)}]


class Search:
    def __init__(self, model: Model, deadline: float) -> None:
        self.model = model
        self.simplex = DualSimplex(model, deadline)
        self.indices = {name: index for index, name in enumerate(model.columns)}
        self.root: Node = [
            (min(column.lower, mpq(0)), max(column.upper, mpq(0)))
            if column.is_semicontinuous
            else (column.lower, column.upper)
            for column in model.columns.values()
        ] + [
            (-(INFINITY**2), INFINITY**2) if row.indicator else tighten_sides(model, row)
            for row in model.rows.values()
        ]

    def solve_node(self, node: Node) -> Rational | None:
        return self.simplex.solve_relaxation([low for low, _ in node], [high for _, high in node])

    def find_branches(self) -> list[Branch]:
        """Returns a disjunction that the current point violates, or [] if it is a solution."""
        values, columns = self.simplex.values, list(enumerate(self.model.columns.values()))
        distances = [(abs(values[j] - round(values[j])), j) for j, c in columns if c.is_integer]
        distance, index = max(distances, default=(0, 0))
        if distance:
            return split_range(index, values[index])
        for index, column in columns:
            if values[index] and not column.lower <= values[index] <= column.upper:
                return [{index: ZERO}, {index: (column.lower, column.upper)}]
        for index, row in enumerate(self.model.rows.values(), len(columns)):
            if row.indicator and not row.lower <= values[index] <= row.upper:
                switch, active = self.indices[row.indicator[0]], mpq(row.indicator[1])
                if values[switch] == active:
                    enforced = {switch: (active, active), index: tighten_sides(self.model, row)}
                    return [{switch: (1 - active, 1 - active)}, enforced]
        for ordered_set in self.model.ordered_sets:
            members, width = [self.indices[name] for name in ordered_set.names], ordered_set.width
            branches = [
                dict.fromkeys(members[:start] + members[start + width :], ZERO)
                for start in range(len(members) - width + 1)
            ]
            if branches and all(any(values[j] for j in branch) for branch in branches):
                return branches
        return []

    def find_optimum(self) -> Result:
        """Searches best-first. Raises `TimeoutError` at the deadline."""
        sequence = itertools.count(0, -1)
        nodes = [(-math.inf, next(sequence), self.root)]
        best, result = math.inf, Result("infeasible")
        while nodes and nodes[0][0] < best:
            node = heapq.heappop(nodes)[2]
            bound = self.solve_node(node)
            if bound is None or bound >= best:
                continue
            if branches := self.find_branches():
                for branch in branches:
                    heapq.heappush(nodes, (bound, next(sequence), restrict_node(node, branch)))
            elif bound < UNBOUNDED_OBJECTIVE:
                return Result("unbounded")
            else:
                values = dict(zip(self.model.columns, self.simplex.values, strict=False))
                best, result = (
                    bound,
                    Result("optimal", self.model.compute_objective(values), values),
                )
        return result

    def count_solutions(self, cutoff: Rational | None) -> int:
        """Counts the integer assignments with a solution that is at least as good as `cutoff`."""
        model = self.model
        limit = math.inf if cutoff is None else model.sign * cutoff - model.constant
        integers = [j for j, column in enumerate(model.columns.values()) if column.is_integer]
        nodes, assignments = [self.root], set()
        while nodes:
            node = nodes.pop()
            bound = self.solve_node(node)
            if bound is None or bound > limit:
                continue
            index = next((j for j in integers if node[j][0] < node[j][1]), None)
            if index is None:
                branches = self.find_branches()
            else:
                branches = split_range(index, sum(node[index]) / 2)
            nodes += [restrict_node(node, branch) for branch in branches]
            if not branches:
                assignments.add(tuple(node[j][0] for j in integers))
        return len(assignments)
