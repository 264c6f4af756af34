"""The attributes of variables and constraints, under the names of gurobipy."""

import dataclasses
import math
from collections.abc import Callable, Sequence
from typing import Any, Generic, Self, TypeVar, overload

import numpy as np

from .constants import GRB
from .core import ModelCore
from .solution import BasisStatus
from .storage import RANGE_SENSE, derive_sense
from .validation import (
    convert_coefficient,
    convert_lower,
    convert_name,
    convert_number,
    convert_sense,
    convert_sides,
    convert_type,
    convert_upper,
    create_input_error,
)

T = TypeVar("T")
# By `BasisStatus`.
VARIABLE_BASIS_CODES = (GRB.NONBASIC_LOWER, GRB.BASIC, GRB.NONBASIC_UPPER, GRB.SUPERBASIC)


@dataclasses.dataclass(frozen=True)
class Accessor:
    """Each function takes the model and an id. `convert` validates a value for `store`."""

    load: Callable[[ModelCore, Any], Any]
    convert: Callable[[ModelCore, int, Any], Any] | None = None
    store: Callable[[ModelCore, int, Any], None] | None = None
    # Whether `load` also takes an array of ids.
    is_vectorized: bool = False


def access_result(key: str) -> Accessor:
    return Accessor(
        lambda core, ids: core.get_solution().select_elements(key, ids), is_vectorized=True
    )


def access_number(
    name: str, convert: Callable[[str, Any], float], get_array: Callable[[ModelCore], Any]
) -> Accessor:
    return Accessor(
        lambda core, column: get_array(core)[column],
        lambda _core, _column, value: convert(name, value),
        lambda core, column, value: get_array(core).__setitem__(column, value),
    )


def convert_start(_core: ModelCore, _column: int, value: Any) -> float | None:
    return (
        None
        if convert_number("Start", value) == GRB.UNDEFINED
        else convert_coefficient("Start", value)
    )


def store_start(core: ModelCore, column: int, value: float | None) -> None:
    if value is None:
        core.start_values.pop(column, None)
    else:
        core.start_values[column] = value


def convert_basis_code(name: str, value: Any) -> BasisStatus:
    if value not in VARIABLE_BASIS_CODES:
        raise create_input_error(f"{name} is {value!r}; expected 0, -1, -2 or -3")
    return BasisStatus(VARIABLE_BASIS_CODES.index(value))


def get_side(core: ModelCore, row: int) -> float:
    """The side of a range is its upper one."""
    return (core.rows.lower if core.rows.kinds[row] == ord(">") else core.rows.upper)[row]


def convert_side(core: ModelCore, row: int, value: Any) -> tuple[float, float, str]:
    if (sense := chr(core.rows.kinds[row])) == RANGE_SENSE:
        name = core.rows.get_name(row)
        raise create_input_error(f"constraint {name} is a range; set Lower or Upper, not RHS")
    return *convert_sides(sense, "RHS", value), sense


def convert_row_sense(core: ModelCore, row: int, value: Any) -> tuple[float, float, str]:
    sense = convert_sense("Sense", value)
    return *convert_sides(sense, "RHS", get_side(core, row)), sense


def attach_sense(lower: float, upper: float) -> tuple[float, float, str]:
    return lower, upper, derive_sense(lower, upper)


def store_sides(core: ModelCore, row: int, sides: tuple[float, float, str]) -> None:
    core.set_row_sides(row, *sides)


def compute_slack(core: ModelCore, row: int) -> float:
    solution = core.get_solution()
    activity: float = solution.select_elements("activities", row)
    # The side may have changed since the solve.
    snapshot = solution.snapshot
    index = snapshot.row_ids.searchsorted(row)
    lower, upper = snapshot.row_lower.item(index), snapshot.row_upper.item(index)
    return float((lower if upper == math.inf and lower > -math.inf else upper) - activity)


def load_status(core: ModelCore, key: str, element_id: int) -> int:
    status = getattr(core.linear_program, key).get(element_id)
    return int(core.get_solution().select_elements(key, element_id) if status is None else status)


VARIABLE_ACCESSORS = {
    "LB": access_number("LB", convert_lower, lambda core: core.columns.lower),
    "UB": access_number("UB", convert_upper, lambda core: core.columns.upper),
    "Obj": access_number("Obj", convert_coefficient, lambda core: core.costs),
    "VType": Accessor(
        lambda core, column: chr(core.columns.kinds[column]),
        lambda _core, _column, value: ord(convert_type("VType", value)),
        lambda core, column, code: core.columns.kinds.__setitem__(column, code),
    ),
    "VarName": Accessor(
        lambda core, column: core.columns.get_name(column),
        lambda _core, _column, value: convert_name("VarName", value),
        lambda core, column, name: core.columns.set_name(column, name),
    ),
    "Start": Accessor(
        lambda core, column: core.start_values.get(column, GRB.UNDEFINED),
        convert_start,
        store_start,
    ),
    "VBasis": Accessor(
        lambda core, column: VARIABLE_BASIS_CODES[load_status(core, "column_statuses", column)],
        lambda _core, _column, value: convert_basis_code("VBasis", value),
        lambda core, column, value: core.linear_program.column_statuses.__setitem__(column, value),
    ),
    "X": access_result("values"),
    "RC": access_result("reduced_costs"),
    "UnbdRay": access_result("unbounded_ray"),
}
CONSTRAINT_ACCESSORS = {
    "RHS": Accessor(get_side, convert_side, store_sides),
    "Sense": Accessor(lambda core, row: chr(core.rows.kinds[row]), convert_row_sense, store_sides),
    "Lower": Accessor(
        lambda core, row: core.rows.lower[row],
        lambda core, row, value: attach_sense(convert_lower("Lower", value), core.rows.upper[row]),
        store_sides,
    ),
    "Upper": Accessor(
        lambda core, row: core.rows.upper[row],
        lambda core, row, value: attach_sense(core.rows.lower[row], convert_upper("Upper", value)),
        store_sides,
    ),
    "ConstrName": Accessor(
        lambda core, row: core.rows.get_name(row),
        lambda _core, _row, value: convert_name("ConstrName", value),
        lambda core, row, name: core.rows.set_name(row, name),
    ),
    "CBasis": Accessor(
        lambda core, row: -int(load_status(core, "row_statuses", row) != BasisStatus.kBasic),
        lambda _core, _row, value: convert_basis_code("CBasis", value),
        lambda core, row, value: core.linear_program.row_statuses.__setitem__(row, value),
    ),
    "Pi": access_result("row_duals"),
    "Slack": Accessor(compute_slack),
    # Gurobi's multiplier of an upper side is positive.
    "FarkasDual": Accessor(
        lambda core, ids: 0.0 - core.get_solution().select_elements("farkas_ray", ids),
        is_vectorized=True,
    ),
}


def find_accessor(is_variable: bool, name: str) -> tuple[str, Accessor]:
    accessors = VARIABLE_ACCESSORS if is_variable else CONSTRAINT_ACCESSORS
    for key, accessor in accessors.items():
        if key.lower() == name.lower():
            return key, accessor
    raise AttributeError(f"unsupported attribute {name!r}; expected one of: {', '.join(accessors)}")


def load_values(core: ModelCore, is_variable: bool, name: str, ids: Sequence[int]) -> Any:
    """Return an array or a list."""
    accessor = find_accessor(is_variable, name)[1]
    (core.columns if is_variable else core.rows).check_ids(ids)
    if accessor.is_vectorized:
        return accessor.load(core, np.array(ids, dtype=np.intp))
    return [accessor.load(core, element_id) for element_id in ids]


def store_values(
    core: ModelCore, is_variable: bool, name: str, ids: Sequence[int], values: Sequence[Any]
) -> None:
    name, accessor = find_accessor(is_variable, name)
    if accessor.convert is None or accessor.store is None:
        raise AttributeError(f"the attribute {name} is a result, and cannot be set")
    (core.columns if is_variable else core.rows).check_ids(ids)
    converted = [accessor.convert(core, *entry) for entry in zip(ids, values, strict=True)]
    for element_id, value in zip(ids, converted, strict=True):
        accessor.store(core, element_id, value)


class AliasedAttribute(Generic[T]):
    """A descriptor that also has the spellings that gurobipy programs use, such as `varName`."""

    name: str

    def __set_name__(self, owner: type, name: str) -> None:
        self.name = name
        for alias in {name.lower(), name.upper(), name[0].lower() + name[1:]} - {name}:
            setattr(owner, alias, self)

    @overload
    def __get__(self, instance: None, owner: type) -> Self: ...
    @overload
    def __get__(self, instance: object, owner: type) -> T: ...
    def __get__(self, instance: Any, owner: type) -> Any:
        return self if instance is None else instance.getAttr(self.name)

    def __set__(self, instance: Any, value: Any) -> None:
        instance.setAttr(self.name, value)
