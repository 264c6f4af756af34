"""Writes a snapshot as MPS. It needs no binary, so the client package alone can submit a model."""

import itertools
import math
from collections.abc import Iterator
from decimal import Decimal

import numpy as np

from ..names import create_labels, encode_name, reserve_label
from .snapshot import Snapshot
from .storage import RANGE_SENSE, Objective, derive_sense

ROW_TYPES = {"<": "L", ">": "G", "=": "E", RANGE_SENSE: "G"}
# The reader adds a side and a width as decimals, and rounds nothing if all have this few digits.
MAX_RANGE_DIGIT_COUNT = 15


def format_number(value: float) -> str:
    return repr(value) if math.isfinite(value) else "1e30" if value > 0 else "-1e30"


def find_range_width(lower: float, upper: float) -> float | None:
    """Return the width from which the reader derives exactly `upper`, if there is one."""
    sides = Decimal(repr(lower)), Decimal(repr(upper))
    numbers = [number.normalize() for number in (*sides, sides[1] - sides[0])]
    is_short = all(len(number.as_tuple().digits) <= MAX_RANGE_DIGIT_COUNT for number in numbers)
    width = float(numbers[2])
    return width if is_short and 0 < width < 1e20 and sides[0] + numbers[2] == sides[1] else None


class MpsWriter:
    """A row whose two sides no range can state is written twice. `upper_labels` has the copies."""

    def __init__(self, snapshot: Snapshot) -> None:
        self._snapshot = snapshot
        self._sides = list(
            zip(snapshot.row_lower.tolist(), snapshot.row_upper.tolist(), strict=True)
        )
        self._senses = list(itertools.starmap(derive_sense, self._sides))
        used_labels = set(snapshot.row_labels)
        # Both by row index.
        self._widths: dict[int, float] = {}
        self.upper_labels: dict[int, str] = {}
        for row in [row for row, sense in enumerate(self._senses) if sense == RANGE_SENSE]:
            if (width := find_range_width(*self._sides[row])) is not None:
                self._widths[row] = width
            else:
                stem = f"{snapshot.row_labels[row]}_upper"
                self.upper_labels[row] = reserve_label(stem, used_labels)
        self._objectives: dict[str, Objective] = {
            reserve_label(encode_name(objective.name), used_labels): objective
            for objective in snapshot.objectives
        }
        self._cost_label = next(iter(self._objectives), None) or reserve_label("OBJ", used_labels)

    def format_file(self) -> str:
        sections = [
            self._format_rows(),
            self._format_columns(),
            self._format_sides(),
            self._format_bounds(),
            self._format_logic(),
        ]
        return "\n".join(itertools.chain(*sections, ["ENDATA\n"]))

    def _format_rows(self) -> Iterator[str]:
        snapshot = self._snapshot
        yield f"NAME {encode_name(snapshot.name or 'model')}"
        if snapshot.is_maximization:
            yield "OBJSENSE\n MAX"
        yield "ROWS" if self._objectives else f"ROWS\n N {self._cost_label}"
        for label, item in self._objectives.items():
            tolerances = f"{item.absolute_tolerance!r} {item.relative_tolerance!r}"
            yield f" N {label} {item.priority!r} {item.weight!r} {tolerances}"
        for sense, label in zip(self._senses, snapshot.row_labels, strict=True):
            yield f" {ROW_TYPES[sense]} {label}"
        yield from (f" L {label}" for label in self.upper_labels.values())

    def _format_columns(self) -> Iterator[str]:
        snapshot, matrix = self._snapshot, self._snapshot.matrix
        # Most matrices have few distinct values, and formatting a number is slow.
        values, value_indices = np.unique(matrix.values, return_inverse=True)
        texts, row_labels = list(map(repr, values.tolist())), snapshot.row_labels
        rows, value_indices = matrix.rows.tolist(), value_indices.tolist()
        entries = [
            f"{row_labels[row]} {texts[index]}"
            for row, index in zip(rows, value_indices, strict=True)
        ]
        starts, costs = matrix.column_starts.tolist(), snapshot.costs.tolist()
        yield "COLUMNS"
        is_in_marker = False
        for column, (column_id, label) in enumerate(snapshot.column_labels_by_id.items()):
            if (snapshot.types[column] in b"BI") != is_in_marker:
                is_in_marker = not is_in_marker
                yield " M 'MARKER' 'INTORG'" if is_in_marker else " M 'MARKER' 'INTEND'"
            start, end = starts[column], starts[column + 1]
            fields = [f"{self._cost_label} {costs[column]!r}"]
            if self._objectives:
                items = self._objectives.items()
                fields = [f"{row} {item.costs.get(column_id, 0.0)!r}" for row, item in items]
            fields += entries[start:end]
            if self.upper_labels:
                fields += [
                    f"{self.upper_labels[rows[entry]]} {texts[value_indices[entry]]}"
                    for entry in range(start, end)
                    if rows[entry] in self.upper_labels
                ]
            yield f" {label} " + f"\n {label} ".join(fields)
        if is_in_marker:
            yield " M 'MARKER' 'INTEND'"

    def _format_sides(self) -> Iterator[str]:
        labels = self._snapshot.row_labels
        offsets = {label: item.offset for label, item in self._objectives.items()}
        offsets = offsets or {self._cost_label: self._snapshot.objective_offset}
        yield "RHS"
        yield from (f" RHS {label} {-offset!r}" for label, offset in offsets.items() if offset)
        for label, sense, (lower, upper) in zip(labels, self._senses, self._sides, strict=True):
            if side := upper if sense == "<" else lower:
                yield f" RHS {label} {format_number(side)}"
        for row, label in self.upper_labels.items():
            yield f" RHS {label} {self._sides[row][1]!r}"
        if self._widths:
            yield "RANGES"
        yield from (f" RNG {labels[row]} {width!r}" for row, width in self._widths.items())

    def _format_bounds(self) -> Iterator[str]:
        snapshot = self._snapshot
        bounds = snapshot.column_lower.tolist(), snapshot.column_upper.tolist()
        yield "BOUNDS"
        for label, kind, lower, upper in zip(
            snapshot.column_labels, snapshot.types.decode(), *bounds, strict=True
        ):
            if kind in "SN":
                yield f" LO BND {label} {format_number(lower)}"
                yield f" {'SC' if kind == 'S' else 'SI'} BND {label} {format_number(upper)}"
                continue
            if lower == -math.inf:
                yield f" MI BND {label}"
            elif lower != 0 or upper < 0:
                yield f" LO BND {label} {lower!r}"
            if upper != math.inf:
                yield f" UP BND {label} {upper!r}"
            elif kind == "I":
                yield f" PL BND {label}"

    def _format_logic(self) -> Iterator[str]:
        snapshot = self._snapshot
        labels = snapshot.column_labels_by_id
        if snapshot.sets:
            yield "SOS"
        set_labels = create_labels([item.name for item in snapshot.sets])
        for set_label, item in zip(set_labels, snapshot.sets, strict=True):
            yield f" S{item.order} {set_label}"
            for column_id, weight in item.weights.items():
                yield f"    {set_label} {labels[column_id]} {weight!r}"
        if snapshot.indicators:
            yield "INDICATORS"
        for row_id, (column_id, value) in snapshot.indicators.items():
            row = int(snapshot.row_ids.searchsorted(row_id))
            for label in filter(None, [snapshot.row_labels[row], self.upper_labels.get(row)]):
                yield f" IF {label} {labels[column_id]} {int(value)}"
