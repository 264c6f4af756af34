"""Builds a model whose numbers have passed through a decimal format."""

import math
from collections.abc import Mapping
from random import Random

from oracle.model import Column, Model, Rational, Row, parse_number

EXPORT_FORMATS = [".2f", ".4f", ".6f", ".6f", ".8f", ".6g", ".9g", ".12g", ".15g", ".17g"]


class Builder:
    def __init__(self, seed: int) -> None:
        self.random = Random(seed)
        self.model = Model()
        self.number_format = ".15g"  # Removes the binary64 noise of the generator's arithmetic.

    def choose_export_format(self) -> None:
        self.number_format = self.random.choice(EXPORT_FORMATS)

    def round_number(self, number: float) -> Rational:
        return parse_number(number if number % 1 == 0 else format(number, self.number_format))

    def add_column(
        self,
        cost: float = 0,
        lower: float = 0,
        upper: float = math.inf,
        is_integer: bool = False,
        is_semicontinuous: bool = False,
    ) -> str:
        name = f"x{len(self.model.columns)}"
        lower, upper, cost = map(self.round_number, (lower, upper, cost))
        self.model.columns[name] = Column(lower, upper, cost, is_integer, is_semicontinuous)
        return name

    def add_binary(self, cost: float = 0) -> str:
        return self.add_column(cost, upper=1, is_integer=True)

    def add_range(
        self,
        lower: float,
        terms: Mapping[str, float],
        upper: float,
        indicator: tuple[str, int] | None = None,
    ) -> None:
        rounded_terms = {name: self.round_number(value) for name, value in terms.items()}
        nonzeros = {name: value for name, value in rounded_terms.items() if value}
        row = Row(self.round_number(lower), self.round_number(upper), nonzeros, indicator)
        if nonzeros:
            self.model.rows[f"r{len(self.model.rows)}"] = row

    def add_row(
        self,
        terms: Mapping[str, float],
        relation: str,
        side: float,
        indicator: tuple[str, int] | None = None,
    ) -> None:
        lower = -math.inf if relation == "<=" else side
        self.add_range(lower, terms, math.inf if relation == ">=" else side, indicator)
