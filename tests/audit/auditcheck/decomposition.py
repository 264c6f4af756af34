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


class Decomposition:
    """`cuts` and `box` are claimed to hold for the points up to `objective_limit`."""

    def __init__(self, record: JsonObject, model: Model) -> None:
        self.model, self.reported_bound = copy.copy(model), parse_value(record["bound"])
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

    def convert_number(self, value: float) -> Fraction:
        """Block costs are derived from the binary values of the model's numbers."""
        return Fraction(value)

    def get_objective(self) -> tuple[float, list[float]]:
        """Returns the constant and the costs of the objective that the terms bound."""
        return self.model.offset, self.model.costs

    def list_nearby_rows(self, row: Row) -> list[Row]:
        """Returns rows of the model that are likely to imply `row`."""
        blocks = [block for block in self.blocks if block.costs.keys() & row.entries.keys()]
        return [block_row for block in blocks for block_row in block.model_rows]

    def _minimize_product(self, factor: Fraction, lower: float, upper: float) -> Term:
        if math.isfinite(value := lower if factor > 0 else upper):
            return factor * self.convert_number(value)
        return -math.inf if factor else factor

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
        costs = dict(enumerate(map(self.convert_number, self.get_objective()[1])))
        for row, multiplier in self._links:
            for column, coefficient in row.entries.items() if multiplier else ():
                costs[column] -= Fraction(multiplier) * self.convert_number(coefficient)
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

    def sum_terms(self) -> Term:
        terms = [convert_to_term(block.bound) for block in self.blocks]
        # One empty block leaves no point, whatever the other terms are.
        is_empty = math.inf in terms
        terms.append(self.convert_number(self.get_objective()[0]))
        for row, multiplier in self._links:
            terms.append(self._minimize_product(Fraction(multiplier), row.lower, row.upper))
        for column, cost in self._master_costs.items():
            terms.append(
                self._minimize_product(cost, self.box.lower[column], self.box.upper[column])
            )
        return math.inf if is_empty else sum(terms)

    def check_bound(self) -> bool:
        """Checks that the reported bound follows from the terms. Returns whether it decided."""
        proven = min(self.sum_terms(), self.objective_limit)
        message = f"the certificate reports {self.reported_bound}, but sums to {float(proven)}"
        require(self.reported_bound <= proven, message)
        return True
