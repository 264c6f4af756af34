"""Evaluates the multipliers of a root bound, which form a decomposition without blocks."""

import math
from fractions import Fraction
from functools import cache

from .decomposition import Decomposition, Term
from .export import JsonObject
from .model import Model, Row, read_presolved_model

#: A cut is first solved on at most this many rows around its columns.
NEARBY_ROW_COUNT = 500


@cache
def convert_to_decimal(value: float) -> Fraction:
    """An integer stands for itself, and any other value for its shortest decimal."""
    return Fraction(str(value) if value % 1 else value)


class DualCertificate(Decomposition):
    def __init__(self, record: JsonObject, model: Model) -> None:
        self._is_ray, self._needs_correction = record["is_ray"], record["may_need_correction"]
        if record["relaxed_mps"] is not None:
            model = read_presolved_model(record["relaxed_mps"])
        terms = {"linking_rows": record["rows"], "copies": [], "blocks": []}
        super().__init__(record | terms, model)
        self._row_list = list(self.rows.values())

    def convert_number(self, value: float) -> Fraction:
        return convert_to_decimal(value)

    def get_objective(self) -> tuple[float, list[float]]:
        return (0.0, [0.0] * len(self.model.costs)) if self._is_ray else super().get_objective()

    def list_nearby_rows(self, row: Row) -> list[Row]:
        """Searches breadth-first from the columns of `row`."""
        rows, known_indices = [row], set()
        for column in (column for known_row in rows for column in known_row.entries):
            for index, _ in self.model.columns[column]:
                if index not in known_indices:
                    known_indices.add(index)
                    rows.append(self._row_list[index])
            if len(rows) > NEARBY_ROW_COUNT:
                break
        return rows[1 : 1 + NEARBY_ROW_COUNT]

    def sum_terms(self) -> Term:
        total = super().sum_terms()
        if self._is_ray:
            return math.inf if total > 0 else -math.inf
        return total

    def check_bound(self) -> bool:
        """Rounded multipliers cannot always give an unbounded column a cost of exactly 0."""
        if self._needs_correction and self.sum_terms() == -math.inf:
            return False
        return super().check_bound()
