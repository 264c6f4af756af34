"""An immutable copy of a model, by index. Edits during and after a solve do not affect it."""

from collections.abc import Sequence
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..names import create_labels
from .storage import Storage, Table, limit_binaries
from .validation import Indices


class Snapshot:
    def __init__(self, storage: Storage) -> None:
        columns, rows = storage.columns, storage.rows
        self.name, self.matrix = storage.name, storage.get_matrix()
        self.column_ids, self.row_ids = self.matrix.column_ids, self.matrix.row_ids
        self.types = copy_elements(columns, columns.kinds).tobytes()
        self.column_lower, self.column_upper = limit_binaries(
            copy_elements(columns, columns.lower), copy_elements(columns, columns.upper), self.types
        )
        self.costs = copy_elements(columns, storage.costs)
        self.row_lower = copy_elements(rows, rows.lower)
        self.row_upper = copy_elements(rows, rows.upper)
        self.objective_offset = storage.objective_offset
        self.is_maximization = storage.is_maximization
        # These three refer to ids.
        self.objectives = [storage.objectives[index] for index in sorted(storage.objectives)]
        self.indicators, self.sets = dict(storage.indicators), list(storage.sets)
        self._column_names, self._row_names = list(columns.names), list(rows.names)
        self._name_prefixes = columns.name_prefix, rows.name_prefix

    @property
    def is_linear_program(self) -> bool:
        has_logic = self.indicators or self.sets or self.objectives
        return self.types.count(b"C") == len(self.types) and not has_logic

    @cached_property
    def column_labels(self) -> list[str]:
        return label_elements(self._column_names, self._name_prefixes[0], self.column_ids)

    @cached_property
    def row_labels(self) -> list[str]:
        return label_elements(self._row_names, self._name_prefixes[1], self.row_ids)

    @cached_property
    def column_labels_by_id(self) -> dict[int, str]:
        return dict(zip(self.column_ids.tolist(), self.column_labels, strict=True))


def copy_elements(table: Table, elements: Any) -> NDArray[Any]:
    return np.array(elements)[table.get_ids()] if table.removed_ids else np.array(elements)


def label_elements(names: Sequence[str], prefix: str, ids: Indices) -> list[str]:
    return create_labels([names[item] or f"{prefix}{item}" for item in ids.tolist()])
