"""The outcome of one solve of a snapshot."""

import dataclasses
import enum
from collections.abc import Callable, Mapping
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..errors import NoSolutionError
from ..types import JobStatus, Result
from .snapshot import Snapshot
from .validation import Indices, Vector

COLUMN_VECTORS = ("values", "reduced_costs", "unbounded_ray", "column_statuses")
REQUIREMENTS = {
    "values": "a solution",
    "activities": "a solution",
    "reduced_costs": "an optimal linear program, or the option duals",
    "row_duals": "an optimal linear program, or the option duals",
    "unbounded_ray": "an unbounded linear program that is solved without a job",
    "farkas_ray": "an infeasible linear program that is solved without a job",
    "column_statuses": "a linear program that is solved without a job",
    "row_statuses": "a linear program that is solved without a job",
}


class BasisStatus(enum.IntEnum):
    """As in highspy. For a row, it describes the activity."""

    kLower = 0
    kBasic = 1
    kUpper = 2
    kZero = 3


class UnavailableError(NoSolutionError, AttributeError):
    """As in gurobipy, a result that the last solve does not have is an `AttributeError`."""

    def __init__(self, message: str) -> None:
        NoSolutionError.__init__(self, "no_solution", message)


@dataclasses.dataclass(eq=False)
class Solution:
    """`vectors` has the keys of `REQUIREMENTS`, by index. Numbers are in the model's own sense."""

    snapshot: Snapshot
    status: str
    objective: float | None
    bound: float | None
    iteration_count: int
    vectors: dict[str, NDArray[Any]]
    # A re-solve should not pay for a status or a result by name that nobody reads.
    create_job: Callable[["Solution"], JobStatus]
    create_result: Callable[["Solution"], Result]
    _vectors_by_id: dict[str, Vector] = dataclasses.field(default_factory=dict)

    @cached_property
    def job(self) -> JobStatus:
        return self.create_job(self)

    @cached_property
    def result(self) -> Result:
        return self.create_result(self)

    def get_vector(self, key: str) -> NDArray[Any]:
        if key == "activities" and key not in self.vectors and "values" in self.vectors:
            matrix = self.snapshot.matrix
            products = matrix.values * self.vectors["values"][matrix.columns]
            activities = np.bincount(matrix.rows, products, len(matrix.row_ids))
            self.vectors[key] = activities.astype(np.float64)
        if key not in self.vectors:
            raise UnavailableError(
                f"the {key.replace('_', ' ')} are not available: that needs {REQUIREMENTS[key]}, "
                f"and the status is {self.status}"
            )
        return self.vectors[key]

    def select_elements(self, key: str, ids: Indices | int) -> Any:
        """Return the elements of a vector for one id or an array of them."""
        if (vector := self._vectors_by_id.get(key)) is None:
            snapshot = self.snapshot
            solved_ids = snapshot.column_ids if key in COLUMN_VECTORS else snapshot.row_ids
            # NaN marks the ids that the solve did not have. The last element is one of them.
            vector = np.full(solved_ids.max(initial=-1) + 2, np.nan)
            vector[solved_ids] = self.get_vector(key)
            self._vectors_by_id[key] = vector
        if isinstance(ids, int):
            if ids < len(vector) and (element := vector.item(ids)) == element:
                return element
        elif not np.isnan(elements := vector.take(ids, mode="clip")).any():
            return elements
        raise UnavailableError("the variable or constraint was not part of the last solve")


def name_nonzeros(labels: list[str], vector: Vector) -> dict[str, float]:
    indices = np.flatnonzero(vector)
    names = [labels[index] for index in indices.tolist()]
    return dict(zip(names, vector[indices].tolist(), strict=True))


def order_values(labels: list[str], values: Mapping[str, float]) -> Vector:
    return np.array([values.get(label, 0.0) for label in labels], dtype=np.float64)
