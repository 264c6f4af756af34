"""Converts the numbers that users pass, with the limits of the file readers."""

import math
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..errors import ShunterError

Vector = NDArray[np.float64]
Indices = NDArray[np.intp]

# A bound or side of this magnitude is infinite, and a coefficient is refused.
INFINITE_LIMIT = 1e20
VARIABLE_TYPES = ("C", "B", "I", "S", "N")
SENSES = {"<": "<", "<=": "<", ">": ">", ">=": ">", "=": "=", "==": "="}


def create_input_error(message: str) -> ShunterError:
    return ShunterError("bad_input", message)


def convert_number(name: str, value: Any) -> float:
    """Return `value` as a float, which may be NaN."""
    if not isinstance(value, str | bytes):
        try:
            return float(value)
        except (TypeError, ValueError, OverflowError):
            pass
    raise create_input_error(f"{name} is {value!r}; expected a number")


def convert_coefficient(name: str, value: Any) -> float:
    number = convert_number(name, value)
    if not abs(number) < INFINITE_LIMIT:
        raise create_input_error(f"{name} is {number}; expected a magnitude below 1e20")
    return number


def convert_coefficients(owner: str, values: Collection[Any]) -> list[float]:
    """Convert the few coefficients of one row."""
    with suppress(TypeError, ValueError, OverflowError):
        if sum(map(abs, values)) < INFINITE_LIMIT:
            return list(map(float, values))
    return [convert_coefficient(f"a coefficient of {owner}", value) for value in values]


def convert_lower(name: str, value: Any) -> float:
    number = convert_number(name, value)
    if not number < INFINITE_LIMIT:
        raise create_input_error(f"{name} is {number}; expected a number below 1e20, or -inf")
    return number if number > -INFINITE_LIMIT else -math.inf


def convert_upper(name: str, value: Any) -> float:
    number = convert_number(name, value)
    if not number > -INFINITE_LIMIT:
        raise create_input_error(f"{name} is {number}; expected a number above -1e20, or inf")
    return number if number < INFINITE_LIMIT else math.inf


def convert_type(name: str, value: Any) -> str:
    if not isinstance(value, str) or value.upper() not in VARIABLE_TYPES:
        raise create_input_error(f"{name} is {value!r}; expected one of {VARIABLE_TYPES}")
    return value.upper()


def convert_sense(name: str, value: Any) -> str:
    if not isinstance(value, str) or value not in SENSES:
        raise create_input_error(f"{name} is {value!r}; expected '<', '>' or '='")
    return SENSES[value]


def convert_name(name: str, value: Any) -> str:
    if not isinstance(value, str):
        raise create_input_error(f"{name} is {value!r}; expected a string")
    return str(value)


def convert_sides(sense: str, name: str, side: Any) -> tuple[float, float]:
    """Return the lower and the upper side of a row with `sense`."""
    lower = -math.inf if sense == "<" else convert_lower(name, side)
    return lower, math.inf if sense == ">" else convert_upper(name, side)


def convert_array(name: str, values: Any) -> Vector:
    """Return `values` as an array of floats, which may be NaN."""
    try:
        array = np.asarray(values)
        if array.dtype.kind in "biufO":
            return array.astype(np.float64, copy=False)
    except (TypeError, ValueError, OverflowError):
        pass
    raise create_input_error(f"{name} is not a number or a rectangular array of real numbers")


def broadcast_array(name: str, values: Any, shape: tuple[int, ...]) -> NDArray[Any]:
    """Return the flat form of `values` with `shape`."""
    try:
        return np.broadcast_to(values, shape).ravel()
    except ValueError:
        actual_shape = np.asarray(values, dtype=object).shape
        raise create_input_error(f"{name} has the shape {actual_shape}; expected {shape}") from None


def convert_vector(
    convert_element: Callable[[str, Any], float], name: str, values: Any, shape: tuple[int, ...]
) -> Vector:
    """Apply one of the conversions above to each element of `values`, broadcast to `shape`."""
    vector = broadcast_array(name, convert_array(name, values), shape)
    if not vector.size:
        return vector
    # Each conversion accepts an interval. `argmin` and `argmax` also find a NaN.
    for index in (vector.argmin(), vector.argmax()):
        convert_element(f"{name}[{index}]", vector[index])
    return np.where(np.abs(vector) < INFINITE_LIMIT, vector, np.copysign(np.inf, vector))


def convert_characters(
    convert_element: Callable[[str, Any], str], name: str, values: Any, shape: tuple[int, ...]
) -> bytes:
    """As `convert_vector`, for types or senses."""
    if isinstance(values, str):
        return convert_element(name, values).encode() * math.prod(shape)
    elements = broadcast_array(name, np.asarray(values, dtype=object), shape).tolist()
    return "".join([convert_element(name, element) for element in elements]).encode()


def convert_indices(name: str, values: Any, limit: int, count: int | None = None) -> Indices:
    """Return a vector of integers below `limit`, which has `count` elements if that is given."""
    indices = np.asarray(values)
    if indices.ndim != 1 or (indices.size and indices.dtype.kind not in "iu"):
        raise create_input_error(f"{name} is not a vector of integers")
    if count is not None and indices.size != count:
        raise create_input_error(f"{name} has {indices.size} elements; expected {count}")
    if indices.size and not 0 <= indices.min() <= indices.max() < limit:
        index = indices.min() if indices.min() < 0 else indices.max()
        raise create_input_error(f"{name} has the index {index}; expected 0 <= index < {limit}")
    return indices.astype(np.intp, copy=False)
