"""`milp`, which has the signature of `scipy.optimize.milp`."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray
from scipy import sparse
from scipy.optimize import Bounds, LinearConstraint, OptimizeResult

from .modeling.core import ModelCore
from .modeling.validation import (
    INFINITE_LIMIT,
    convert_coefficient,
    convert_lower,
    convert_upper,
    convert_vector,
)

Vector = NDArray[np.float64]
# By `integrality`.
VARIABLE_TYPES = "CISN"
OPTION_NAMES = {"disp": "verbose", "mip_rel_gap": "gap"}
STATUS_CODES = {
    "optimal": 0,
    "gap_limit": 0,
    "larger_gap_limit": 1,
    "time_limit": 1,
    "infeasible": 2,
    "cutoff": 2,
    "unbounded": 3,
}
OTHER_STATUS_CODE = 4
MAX_GAP = 1e15


def milp(
    c: ArrayLike,
    *,
    integrality: ArrayLike | None = None,
    bounds: Any = None,
    constraints: Any = None,
    options: Mapping[str, Any] | None = None,
) -> OptimizeResult:
    """Minimize `c @ x`, with the arguments and the result of `scipy.optimize.milp`.

    `options` has `disp`, `time_limit`, `mip_rel_gap`, and the options of `shunter.solve`, for which
    the variables are `x0`, `x1`, ... and the rows `r0`, `r1`, ... The result also has `job`.
    """
    costs = np.atleast_1d(np.asarray(c, dtype=float))
    if costs.ndim != 1 or not costs.size or not np.isfinite(costs).all():
        raise ValueError(f"c has the shape {costs.shape}; expected a vector of finite numbers")
    types = broadcast_vector("integrality", 0 if integrality is None else integrality, costs.size)
    if (invalid_types := np.setdiff1d(types, range(4))).size:
        raise ValueError(f"integrality contains {invalid_types[0]}; expected 0, 1, 2 or 3")
    if not isinstance(bounds, Bounds):
        bounds = Bounds(0, np.inf) if bounds is None else Bounds(*bounds)
    rows = stack_constraints(constraints, costs.size)
    options = {OPTION_NAMES.get(name, name): value for name, value in (options or {}).items()}
    if options.get("time_limit") == np.inf:
        del options["time_limit"]
    if options.get("gap") == np.inf:
        options["gap"] = MAX_GAP
    with build_model(costs, types, bounds, rows).open_solve(options) as solution:
        job, stop_reason = solution.job, solution.status
    status = STATUS_CODES.get(stop_reason, OTHER_STATUS_CODE)
    fields: dict[str, Any] = {
        "x": None,
        "fun": job.objective,
        "mip_node_count": job.node_count,
        "mip_dual_bound": job.bound,
        "mip_gap": job.gap,
    }
    if status > STATUS_CODES["time_limit"]:
        fields = dict.fromkeys(fields)
    elif "values" in solution.vectors:
        fields["x"] = solution.vectors["values"].copy()
    message = f"{stop_reason}: {job.detail}" if job.detail else stop_reason
    return OptimizeResult(status=status, success=status == 0, message=message, job=job, **fields)


def broadcast_vector(name: str, values: ArrayLike, size: int) -> Vector:
    vector = np.asarray(values, dtype=float)
    if vector.shape not in [(), (1,), (size,)]:
        raise ValueError(f"{name} has the shape {vector.shape}; expected 1 or {size} values")
    if np.isnan(vector).any():
        raise ValueError(f"{name} contains NaN or None; use inf for a missing limit")
    return np.broadcast_to(vector, size)


def list_constraints(constraints: Any) -> list[LinearConstraint]:
    """Accept a `LinearConstraint`, a tuple of its arguments, or a sequence of either."""
    if constraints is None:
        return []
    if isinstance(constraints, LinearConstraint):
        return [constraints]
    # The second element of (A, lb, ub) has only numbers, whereas a constraint has a matrix.
    if len(constraints) == 3 and contains_only_numbers(constraints[1]):
        return [LinearConstraint(*constraints)]
    return [
        item if isinstance(item, LinearConstraint) else LinearConstraint(*item)
        for item in constraints
    ]


def contains_only_numbers(value: Any) -> bool:
    if isinstance(value, list | tuple):
        return all(map(np.isscalar, value))
    return not isinstance(value, LinearConstraint)


def stack_constraints(constraints: Any, column_count: int) -> LinearConstraint:
    parts = [*list_constraints(constraints), LinearConstraint(np.empty((0, column_count)))]
    for part in parts:
        if part.A.shape[1] != column_count:
            raise ValueError(f"A has the shape {part.A.shape}; expected {column_count} columns")
    matrices = [sparse.csc_array(part.A, dtype=float) for part in parts]
    matrix = sparse.vstack(matrices, format="csc")
    matrix.sum_duplicates()
    if (invalid_values := matrix.data[~np.isfinite(matrix.data)]).size:
        raise ValueError(f"A contains {invalid_values[0]}; expected finite numbers")
    lower, upper = zip(*[(part.lb, part.ub) for part in parts], strict=True)
    return LinearConstraint(matrix, np.concatenate(lower), np.concatenate(upper))


def convert_limits(name: str, limits: Any, size: int) -> tuple[Vector, Vector]:
    lower = broadcast_vector(f"{name}.lb", limits.lb, size)
    upper = broadcast_vector(f"{name}.ub", limits.ub, size)
    # No number meets a lower limit of infinity. A model states that with crossed limits.
    is_empty = (lower >= INFINITE_LIMIT) | (upper <= -INFINITE_LIMIT)
    return (
        convert_vector(convert_lower, f"{name}.lb", np.where(is_empty, 1.0, lower), (size,)),
        convert_vector(convert_upper, f"{name}.ub", np.where(is_empty, 0.0, upper), (size,)),
    )


def build_model(costs: Vector, types: Vector, bounds: Bounds, rows: LinearConstraint) -> ModelCore:
    core = ModelCore("milp")
    core.add_columns(
        *convert_limits("bounds", bounds, costs.size),
        convert_vector(convert_coefficient, "c", costs, costs.shape),
        "".join([VARIABLE_TYPES[code] for code in types.astype(int).tolist()]).encode(),
        [f"x{column}" for column in range(costs.size)],
    )
    # Each side of a range is a row with a name of its own, for `relax_rows` and `conflict`.
    sides: list[tuple[int, str, float, float]] = []
    limits = [vector.tolist() for vector in convert_limits("constraints", rows, rows.A.shape[0])]
    for row, (lower, upper) in enumerate(zip(*limits, strict=True)):
        if lower != -np.inf:
            sides.append((row, f"r{row}", lower, upper if lower == upper else np.inf))
        if upper != np.inf and lower != upper:
            sides.append((row, f"r{row}" if lower == -np.inf else f"r{row}_upper", -np.inf, upper))
    sources, names, lower_sides, upper_sides = (
        [side[field] for side in sides] for field in range(4)
    )
    core.add_rows(np.array(lower_sides), np.array(upper_sides), None, list(map(str, names)))
    entries = rows.A[np.array(sources, dtype=int), :].tocoo()
    values = convert_vector(convert_coefficient, "A", entries.data, entries.data.shape)
    core.set_entries(entries.row, entries.col, values)
    return core
