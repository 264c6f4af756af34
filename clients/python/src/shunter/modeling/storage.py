"""The data of a model. Its methods expect input that `validation` has converted.

A column or row has an id, which never changes, and an index, which counts those that have not been
removed. Handles hold ids, so a removal updates no handle.
"""

import copy
import dataclasses
import math
from array import array
from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property
from typing import Any

import numpy as np

from .validation import Indices, Vector, create_input_error

RANGE_SENSE = "R"


@dataclasses.dataclass(frozen=True, eq=False)
class Matrix:
    """Entries without zeros or repetitions, sorted by column and row. They refer to indices."""

    column_ids: Indices
    row_ids: Indices
    columns: Indices
    rows: Indices
    values: Vector

    @cached_property
    def column_starts(self) -> Indices:
        return np.searchsorted(self.columns, np.arange(len(self.column_ids) + 1))

    @cached_property
    def row_order(self) -> Indices:
        return np.argsort(self.rows, kind="stable")

    @cached_property
    def row_starts(self) -> Indices:
        return np.searchsorted(self.rows[self.row_order], np.arange(len(self.row_ids) + 1))

    def get_column_terms(self, index: int) -> dict[int, float]:
        """Return the coefficients of a column by row id."""
        entries = slice(*self.column_starts[index : index + 2])
        ids = self.row_ids[self.rows[entries]]
        return dict(zip(ids.tolist(), self.values[entries].tolist(), strict=True))

    def get_row_terms(self, index: int) -> dict[int, float]:
        """Return the coefficients of a row by column id."""
        entries = self.row_order[slice(*self.row_starts[index : index + 2])]
        ids = self.column_ids[self.columns[entries]]
        return dict(zip(ids.tolist(), self.values[entries].tolist(), strict=True))


@dataclasses.dataclass(frozen=True)
class OrderedSet:
    name: str
    order: int
    # By column id.
    weights: Mapping[int, float]


@dataclasses.dataclass(frozen=True)
class Objective:
    """One of several prioritized objectives."""

    name: str
    priority: float
    weight: float
    absolute_tolerance: float
    relative_tolerance: float
    # By column id.
    costs: Mapping[int, float]
    offset: float


class Table:
    """The columns or the rows, by id."""

    def __init__(self, noun: str, name_prefix: str) -> None:
        self.noun, self.name_prefix = noun, name_prefix
        self.lower, self.upper = array("d"), array("d")
        # The type of a column, or the sense of a row.
        self.kinds = bytearray()
        # An empty name stands for the prefix and the id.
        self.names: list[str] = []
        self.removed_ids: set[int] = set()
        self._ids: Indices = np.arange(0)
        self._ids_by_name: dict[str, int] | None = None

    def __len__(self) -> int:
        return len(self.names) - len(self.removed_ids)

    def append_element(self, lower: float, upper: float, kind: str, name: str) -> int:
        self.lower.append(lower)
        self.upper.append(upper)
        self.kinds.append(ord(kind))
        self.names.append(name)
        self._ids_by_name = None
        return len(self.names) - 1

    def append_elements(
        self, lower: Vector, upper: Vector, kinds: bytes, names: Sequence[str] | None
    ) -> Indices:
        extend_array(self.lower, lower)
        extend_array(self.upper, upper)
        self.kinds += kinds
        self.names += [""] * len(kinds) if names is None else names
        self._ids_by_name = None
        return np.arange(len(self.names) - len(kinds), len(self.names))

    def remove_elements(self, ids: Iterable[int]) -> None:
        self.removed_ids.update(ids)
        self._ids, self._ids_by_name = np.arange(0), None

    def get_ids(self) -> Indices:
        """Return the id of each index."""
        if len(self._ids) != len(self):
            self._ids = np.delete(np.arange(len(self.names)), list(self.removed_ids))
        return self._ids

    def get_id(self, name: str, index: Any) -> int:
        if not isinstance(index, int | np.integer) or not 0 <= index < len(self):
            raise create_input_error(f"{name} is {index!r}; expected 0 <= index < {len(self)}")
        return int(self.get_ids()[index] if self.removed_ids else index)

    def get_index(self, element_id: int) -> int:
        return int(self.get_ids().searchsorted(element_id)) if self.removed_ids else element_id

    def get_name(self, element_id: int) -> str:
        return self.names[element_id] or f"{self.name_prefix}{element_id}"

    def set_name(self, element_id: int, name: str) -> None:
        self.names[element_id], self._ids_by_name = name, None

    def find_id(self, name: str) -> int | None:
        if self._ids_by_name is None:
            ids = reversed(self.get_ids().tolist())
            self._ids_by_name = {self.get_name(element_id): element_id for element_id in ids}
        return self._ids_by_name.get(name)

    def check_ids(self, ids: Iterable[int]) -> None:
        """Refuse the id of a removed element."""
        if self.removed_ids and (removed_ids := self.removed_ids.intersection(ids)):
            name = self.get_name(min(removed_ids))
            raise create_input_error(f"{self.noun} {name} has been removed from the model")


def extend_array(target: "array[Any]", values: Any) -> None:
    target.frombytes(np.asarray(values, dtype=target.typecode).tobytes())


def derive_sense(lower: float, upper: float) -> str:
    if lower == upper:
        return "="
    return "<" if lower == -math.inf else ">" if upper == math.inf else RANGE_SENSE


class Storage:
    def __init__(self, name: str) -> None:
        self.name = name
        self.columns, self.rows = Table("variable", "C"), Table("constraint", "R")
        self.costs = array("d")
        self.objective_offset = 0.0
        self.is_maximization = False
        # If there are any, they replace `costs` and `objective_offset`.
        self.objectives: dict[int, Objective] = {}
        # By row id: the column id and the value under which the row holds.
        self.indicators: dict[int, tuple[int, bool]] = {}
        self.sets: list[OrderedSet] = []
        # By column id.
        self.start_values: dict[int, float] = {}
        # Row ids, column ids and values. Of several entries with the same ids, the last one counts.
        self._entries: tuple[array[Any], ...] = array("q"), array("q"), array("d")
        self._matrix: Matrix | None = None

    def add_column(
        self, lower: float, upper: float, cost: float, variable_type: str, name: str
    ) -> int:
        if variable_type == "B":
            lower, upper = max(lower, 0.0), min(upper, 1.0)
        self.costs.append(cost)
        self._matrix = None
        return self.columns.append_element(lower, upper, variable_type, name)

    def add_columns(
        self,
        lower: Vector,
        upper: Vector,
        costs: Vector,
        types: bytes,
        names: Sequence[str] | None = None,
    ) -> Indices:
        extend_array(self.costs, costs)
        self._matrix = None
        return self.columns.append_elements(*limit_binaries(lower, upper, types), types, names)

    def add_row(
        self, lower: float, upper: float, sense: str, name: str, terms: Mapping[int, float]
    ) -> int:
        row_id = self.rows.append_element(lower, upper, sense, name)
        self.set_entries([row_id] * len(terms), terms.keys(), terms.values())
        return row_id

    def add_rows(
        self,
        lower: Vector,
        upper: Vector,
        senses: bytes | None = None,
        names: Sequence[str] | None = None,
    ) -> Indices:
        if senses is None:
            senses = "".join(map(derive_sense, lower.tolist(), upper.tolist())).encode()
        self._matrix = None
        return self.rows.append_elements(lower, upper, senses, names)

    def set_entries(
        self, row_ids: Iterable[int], column_ids: Iterable[int], values: Iterable[float]
    ) -> None:
        self._matrix = None
        additions: tuple[Any, ...] = (row_ids, column_ids, values)
        for target, elements in zip(self._entries, additions, strict=True):
            if isinstance(elements, np.ndarray):
                extend_array(target, elements)
            else:
                target.extend(elements)

    def set_row_sides(self, row_id: int, lower: float, upper: float, sense: str) -> None:
        rows = self.rows
        rows.lower[row_id], rows.upper[row_id], rows.kinds[row_id] = lower, upper, ord(sense)

    def set_costs(self, costs: Mapping[int, float], offset: float) -> None:
        self.costs = array("d", bytes(8 * len(self.costs)))
        for column_id, cost in costs.items():
            self.costs[column_id] = cost
        self.objective_offset, self.objectives = offset, {}

    def remove_elements(
        self, column_ids: set[int], row_ids: set[int], sets: Sequence[OrderedSet] = ()
    ) -> None:
        """Refuse to remove a column that a remaining logical constraint has."""
        indicators = {row: item for row, item in self.indicators.items() if row not in row_ids}
        removed_sets = set(map(id, sets))
        remaining_sets = [item for item in self.sets if id(item) not in removed_sets]
        uses = [(self.rows.get_name(row), [item[0]]) for row, item in indicators.items()]
        uses += [(item.name, list(item.weights)) for item in remaining_sets]
        for name, used_ids in uses:
            if conflicts := column_ids.intersection(used_ids):
                column = self.columns.get_name(min(conflicts))
                raise create_input_error(f"variable {column} is in the constraint {name!r}")
        self.indicators, self.sets, self._matrix = indicators, remaining_sets, None
        self.columns.remove_elements(column_ids)
        self.rows.remove_elements(row_ids)
        for column_id in column_ids:
            self.start_values.pop(column_id, None)

    def is_binary(self, column_id: int) -> bool:
        columns = self.columns
        is_within_unit_range = columns.lower[column_id] >= 0 and columns.upper[column_id] <= 1
        kind = chr(columns.kinds[column_id])
        return kind == "B" or (kind == "I" and is_within_unit_range)

    def copy_to(self, target: "Storage") -> None:
        for name in vars(Storage("")):
            # A matrix is immutable.
            setattr(
                target,
                name,
                self._matrix if name == "_matrix" else copy.deepcopy(getattr(self, name)),
            )

    def relax_logic(self) -> None:
        """Make each column continuous, and remove the logical constraints."""
        columns = self.columns
        for column_id, kind in enumerate(columns.kinds.decode()):
            lower, upper = columns.lower[column_id], columns.upper[column_id]
            if kind == "B":
                columns.lower[column_id], columns.upper[column_id] = max(lower, 0), min(upper, 1)
            elif kind in "SN":
                columns.lower[column_id], columns.upper[column_id] = min(lower, 0), max(upper, 0)
        columns.kinds = bytearray(b"C" * len(columns.kinds))
        self.remove_elements(set(), set(self.indicators), self.sets)

    def get_matrix(self) -> Matrix:
        """Return one object for as long as no column, row or entry changes."""
        if self._matrix is None:
            matrix = self._build_matrix()
            # This drops the entries that have been replaced or removed.
            self._entries = array("q"), array("q"), array("d")
            row_ids, column_ids = matrix.row_ids[matrix.rows], matrix.column_ids[matrix.columns]
            self.set_entries(row_ids, column_ids, matrix.values)
            self._matrix = matrix
        return self._matrix

    def _build_matrix(self) -> Matrix:
        row_ids, column_ids, values = map(np.array, self._entries)
        keys = column_ids * len(self.rows.names) + row_ids
        order = np.argsort(keys, kind="stable")
        is_last = np.diff(keys[order], append=-1) != 0
        rows = map_to_indices(self.rows)[row_ids[order]]
        columns = map_to_indices(self.columns)[column_ids[order]]
        values = values[order]
        is_kept = is_last & (values != 0) & (rows >= 0) & (columns >= 0)
        ids = self.columns.get_ids(), self.rows.get_ids()
        return Matrix(*ids, columns[is_kept], rows[is_kept], values[is_kept])


def map_to_indices(table: Table) -> Indices:
    """Return the index of each id, or -1 for a removed one."""
    indices = np.full(len(table.names), -1)
    indices[table.get_ids()] = np.arange(len(table))
    return indices


def limit_binaries(lower: Vector, upper: Vector, types: bytes) -> tuple[Vector, Vector]:
    if b"B" not in types:
        return lower, upper
    is_binary = np.frombuffer(types, dtype=np.uint8) == ord("B")
    return (
        np.where(is_binary, np.maximum(lower, 0.0), lower),
        np.where(is_binary, np.minimum(upper, 1.0), upper),
    )
