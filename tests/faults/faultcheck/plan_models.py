"""Models with logical constraints, and jobs that fix variables, relax rows and penalize changes.

A model has independent blocks and one row that links them. Each block has an indicator constraint,
an SOS1, an SOS2 and a semi-integer variable. The optimum comes from an enumeration of each block
and a dynamic program over the activity of the link.
"""

import itertools
import math
import random
from collections.abc import Callable
from dataclasses import dataclass
from functools import lru_cache

from .mps import parse_solution

#: `open` is the indicator of the row `limit`, and `load` is semi-integer.
DOMAINS = {"open": (0, 1), "a": (0, 1, 2), "b": (0, 1, 2), "c": (0, 1, 2), "d": (0, 1, 2, 3)}
DOMAINS["load"] = (0, 2, 3)
RELAXED_ROW_PATTERN = "demand_*"

#: One value for each variable of a block, in the order of DOMAINS.
Point = tuple[int, ...]


@dataclass(frozen=True)
class PlanSpec:
    """Determines a model and the options of its job."""

    plan_seed: int
    block_count: int
    has_fixings: bool
    row_penalty: int | None
    change_penalty: int | None


def compute_product(coefficients: Point, point: Point) -> int:
    return sum(coefficient * value for coefficient, value in zip(coefficients, point, strict=True))


@dataclass(frozen=True)
class Block:
    names: tuple[str, ...]
    costs: Point
    link_weights: Point
    demand_weights: Point
    demand: int
    limit: int
    #: A feasible point. The fixings have its values, and changes are counted from it.
    reference: Point
    fixed_indices: tuple[int, ...]
    points: list[Point]

    def compute_shortfall(self, point: Point) -> int:
        return max(0, self.demand - compute_product(self.demand_weights, point))

    def count_changes(self, point: Point) -> int:
        return sum(abs(a - b) for a, b in zip(point, self.reference, strict=True))


def draw_block(generator: random.Random, index: int, spec: PlanSpec) -> Block:
    def draw_weights(lower: int, upper: int) -> Point:
        return tuple(generator.randint(lower, upper) for _ in DOMAINS)

    costs, link_weights, weights = draw_weights(-90, 60), draw_weights(1, 4), draw_weights(1, 9)
    limit = generator.randint(1, 3)
    points: list[Point] = [
        (is_open, a, b, c, d, load)
        for is_open, a, b, c, d, load in itertools.product(*DOMAINS.values())
        if not (is_open and a + d > limit) and not (b and d) and not (a and c)
    ]
    reference = generator.choice(points)
    excess = generator.choice([0, 3, 60]) if spec.row_penalty else -generator.randint(0, 5)
    demand = compute_product(weights, reference) + excess
    fixed = tuple(generator.sample(range(len(DOMAINS)), index % 3 if spec.has_fixings else 0))
    points = [
        point
        for point in points
        if all(point[position] == reference[position] for position in fixed)
        and (spec.row_penalty or compute_product(weights, point) >= demand)
    ]
    names = tuple(f"{name}_{index}" for name in DOMAINS)
    return Block(names, costs, link_weights, weights, demand, limit, reference, fixed, points)


class PlanModel:
    """Minimizes the cost. The stated objective is `-sign * cost`."""

    def __init__(self, spec: PlanSpec) -> None:
        generator = random.Random(spec.plan_seed)
        self.spec = spec
        self.sign = generator.choice([1, -1])
        self.blocks = [draw_block(generator, index, spec) for index in range(spec.block_count)]
        self.reference = [block.reference for block in self.blocks]
        self.capacity = self._sum_blocks(self._compute_link, self.reference)
        self.optimum = self.minimize(self._compute_charge)

    def _sum_blocks(self, compute: Callable[[Block, Point], int], plan: list[Point]) -> int:
        return sum(map(compute, self.blocks, plan))

    def _compute_link(self, block: Block, point: Point) -> int:
        return compute_product(block.link_weights, point)

    def _compute_cost(self, block: Block, point: Point) -> int:
        return compute_product(block.costs, point)

    def _compute_charge(self, block: Block, point: Point) -> int:
        return (
            self._compute_cost(block, point)
            + (self.spec.row_penalty or 0) * block.compute_shortfall(point)
            + (self.spec.change_penalty or 0) * block.count_changes(point)
        )

    def minimize(self, compute: Callable[[Block, Point], float]) -> list[Point]:
        """Returns the feasible plan with the least sum of `compute`."""
        states: dict[int, tuple[float, list[Point]]] = {0: (0, [])}
        for block in self.blocks:
            # The sort leaves the least value of each activity in the dictionary.
            ranked = sorted(
                ((compute(block, point), point) for point in block.points), reverse=True
            )
            options = {self._compute_link(block, point): (value, point) for value, point in ranked}
            previous, states = states, {}
            for activity, (total, plan) in previous.items():
                for weight, (value, point) in options.items():
                    best = states.get(activity + weight, (math.inf,))[0]
                    if activity + weight <= self.capacity and total + value < best:
                        states[activity + weight] = total + value, [*plan, point]
        return min(states.values())[1]

    def compute_objective(self, plan: list[Point]) -> int:
        """Returns the objective of the job, which includes the penalties."""
        return -self.sign * self._sum_blocks(self._compute_charge, plan)

    def describe_plan(self, plan: list[Point]) -> dict[str, int | None]:
        """Returns the expected fields of a status's `plan`."""
        return {
            "true_cost": -self.sign * self._sum_blocks(self._compute_cost, plan),
            "total_violation": self._sum_blocks(Block.compute_shortfall, plan),
            "change_count": self._sum_blocks(Block.count_changes, plan)
            if self.spec.change_penalty is not None
            else None,
        }

    def parse_plan(self, text: str) -> list[Point]:
        """Raises ValueError if the solution file is not feasible, or misstates its cost."""
        stated_cost, values = parse_solution(text)
        plan = []
        for block in self.blocks:
            point = tuple(values.pop(name, 0.0) for name in block.names)
            plan.append(tuple(map(int, point)))
            if plan[-1] != point or plan[-1] not in block.points:
                raise ValueError(f"{block.names} = {point} violates a constraint or a fixing")
        if values or self._sum_blocks(self._compute_link, plan) > self.capacity:
            raise ValueError(f"the row link is violated, or {list(values)} are unknown")
        cost = -self.sign * self._sum_blocks(self._compute_cost, plan)
        if not abs(stated_cost - cost) <= 1e-6:
            raise ValueError(f"=obj= is {stated_cost}, but the values give {cost}")
        return plan

    def format_plan(self, plan: list[Point]) -> str:
        lines = [f"=obj= {self.describe_plan(plan)['true_cost']}\n"]
        for block, point in zip(self.blocks, plan, strict=True):
            lines += [f"{name} {value}\n" for name, value in zip(block.names, point, strict=True)]
        return "".join(lines)

    def format_fixings(self) -> str:
        return "".join(
            f"{block.names[index]} {block.reference[index]}\n"
            for block in self.blocks
            for index in block.fixed_indices
        )

    def format_lp(self) -> str:
        def format_terms(block: Block, weights: Point, factor: int = 1) -> str:
            terms = zip(weights, block.names, strict=True)
            return "".join(f" {factor * weight:+} {name}" for weight, name in terms)

        costs, link, rows, bounds, sets = [], [], [], [], []
        for index, block in enumerate(self.blocks):
            is_open, a, b, c, d, load = block.names
            costs.append(format_terms(block, block.costs, -self.sign))
            link.append(format_terms(block, block.link_weights))
            demand_terms = format_terms(block, block.demand_weights)
            rows.append(f" demand_{index}:{demand_terms} >= {block.demand}")
            rows.append(f" limit_{index}: {is_open} = 1 -> {a} + {d} <= {block.limit}")
            for name, domain in zip(block.names, DOMAINS.values(), strict=True):
                bounds.append(f" {domain[name == load]} <= {name} <= {domain[-1]}")
            sets.append(f" either_{index}: S1:: {b}:1 {d}:2")
            sets.append(f" adjacent_{index}: S2:: {a}:1 {b}:2 {c}:3")
        lines = ["Maximize" if self.sign > 0 else "Minimize", " cost:", *costs]
        lines += ["Subject To", *rows, " link:", *link, f" <= {self.capacity}", "Bounds", *bounds]
        lines += ["Generals", *(" " + " ".join(block.names) for block in self.blocks)]
        lines += ["Semi-Continuous", *(f" {block.names[-1]}" for block in self.blocks)]
        return "\n".join([*lines, "SOS", *sets, "End", ""])


@lru_cache(maxsize=256)
def create_plan_model(spec: PlanSpec) -> PlanModel:
    return PlanModel(spec)
