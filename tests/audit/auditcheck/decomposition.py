"""Rebuilds the blocks from the presolved model, and sums their bounds in exact arithmetic.

For any multipliers, the objective of a feasible point is the sum of its Lagrangian costs in the
blocks, its costs outside them, and the multiples of its row activities. Each term is bounded.
"""

import copy
import math
from dataclasses import dataclass
from fractions import Fraction

from .export import JsonObject, parse_value, require
from .model import Box, Model, Row

#: A float is infinite.
Term = Fraction | float


@dataclass(frozen=True)
class Block:
    name: str
    model_rows: list[Row]
    cuts: list[Row]
    #: The Lagrangian cost of each column.
    costs: dict[int, Fraction]
    bound: float
    tree: JsonObject | None


def parse_cut(cut: JsonObject) -> Row:
    entries = dict(zip(cut["columns"], cut["coefficients"], strict=True))
    return Row(parse_value(cut["lower"]), parse_value(cut["upper"]), entries)


def convert_to_term(value: float) -> Term:
    return Fraction(value) if math.isfinite(value) else value


def minimize_product(factor: Fraction, lower: float, upper: float) -> Term:
    return factor * convert_to_term(lower if factor > 0 else upper) if factor else factor


class Decomposition:
    """`cuts` and `box` are claimed to hold for the points up to `objective_limit`."""

    def __init__(self, record: JsonObject, model: Model) -> None:
        self.model, self._reported_bound = copy.copy(model), parse_value(record["bound"])
        self.model.is_integer = list(model.is_integer)
        for column in record["implied_integers"]:
            self.model.is_integer[column] = True
        self.objective_limit = parse_value(record["objective_limit"])
        self.cuts = [parse_cut(cut) for cut in record["cuts"]]
        self.box = Box(list(model.box.lower), list(model.box.upper))
        for entry in record["column_bounds"]:
            self.box.lower[entry["column"]] = parse_value(entry["lower"])
            self.box.upper[entry["column"]] = parse_value(entry["upper"])
        rows = zip(model.row_names, model.list_rows(), strict=True)
        self.rows = {int(name.removeprefix("r")): row for name, row in rows}
        self.blocks = [self._parse_block(*entry) for entry in enumerate(record["blocks"])]
        self._links = [
            *((self.rows[link["row"]], link["multiplier"]) for link in record["linking_rows"]),
            *zip(self.cuts, (cut["multiplier"] for cut in record["cuts"]), strict=True),
        ]
        self._master_costs = self._distribute_costs(record["copies"])

    def _parse_block(self, index: int, block: JsonObject) -> Block:
        rows = [self.rows[row] for row in block["rows"]]
        cuts = [self.cuts[cut] for cut in block["cuts"]]
        name, costs = f"block {index}", dict.fromkeys(block["columns"], Fraction(0))
        is_known = all(column in range(len(self.model.names)) for column in costs)
        require(is_known, f"{name} has an unknown column")
        has_all_columns = all(row.entries.keys() <= costs.keys() for row in rows + cuts)
        require(has_all_columns, f"{name} lacks a column of one of its rows")
        return Block(name, rows, cuts, costs, parse_value(block["bound"]), block["tree"])

    def _distribute_costs(self, copies: list[JsonObject]) -> dict[int, Fraction]:
        """Sets the costs of the blocks, and returns those of the columns outside them."""
        costs = dict(enumerate(map(Fraction, self.model.costs)))
        for row, multiplier in self._links:
            for column, coefficient in row.entries.items() if multiplier else ():
                costs[column] -= Fraction(multiplier) * Fraction(coefficient)
        owners: dict[int, Block] = {}
        for block in self.blocks:
            for column in block.costs.keys() & costs.keys():
                owners[column], block.costs[column] = block, costs.pop(column)
        for entry in copies:
            column, multiplier = entry["column"], Fraction(entry["multiplier"])
            block = self.blocks[entry["block"]]
            require(column in block.costs, f"{block.name} has no copy of column {column}")
            owners[column].costs[column] -= multiplier
            block.costs[column] += multiplier
        return costs

    def derive_bound(self) -> float:
        """Returns the reported bound, after checking that it follows from those of the blocks."""
        terms = [convert_to_term(block.bound) for block in self.blocks]
        # One empty block leaves no point, whatever the other terms are.
        is_empty = math.inf in terms
        terms.append(Fraction(self.model.offset))
        for row, multiplier in self._links:
            terms.append(minimize_product(Fraction(multiplier), row.lower, row.upper))
        for column, cost in self._master_costs.items():
            terms.append(minimize_product(cost, self.box.lower[column], self.box.upper[column]))
        proven = min(math.inf if is_empty else sum(terms), self.objective_limit)
        message = f"the decomposition reports {self._reported_bound}, but sums to {float(proven)}"
        require(self._reported_bound <= proven, message)
        return self._reported_bound
