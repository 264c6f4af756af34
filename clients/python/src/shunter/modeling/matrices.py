"""Arrays of variables, constraints and linear expressions. This module needs SciPy.

None of these classes has `__len__`: NumPy and SciPy would then convert an operand element by
element, instead of leaving the operation to it.
"""

import math
from collections.abc import Iterator
from typing import Any, ClassVar, NoReturn

import numpy as np
from scipy import sparse

from .attributes import AliasedAttribute, load_values, store_values
from .core import ModelCore
from .expressions import (
    Comparison,
    Constr,
    Handle,
    LinearOperators,
    LinExpr,
    Var,
    get_handle_ids,
    refuse_product,
    subtract_constants,
)
from .validation import (
    Indices,
    Vector,
    broadcast_array,
    convert_array,
    convert_coefficient,
    convert_vector,
    create_input_error,
)


class HandleArray:
    _handle_type: ClassVar[type[Handle]]

    def __init__(self, core: ModelCore, ids: Indices) -> None:
        self._core, self._ids = core, ids

    @classmethod
    def fromlist(cls, handles: Any) -> Any:
        elements = np.array(handles, dtype=object)
        if not elements.size or not isinstance(first := elements.flat[0], Handle):
            raise create_input_error(f"expected a nonempty list of {cls._handle_type.__name__}")
        ids = get_handle_ids(first._core, cls._handle_type, "the list", elements.flat)
        return cls(first._core, np.array(ids, dtype=np.intp).reshape(elements.shape))

    @property
    def shape(self) -> tuple[int, ...]:
        return self._ids.shape

    @property
    def size(self) -> int:
        return self._ids.size

    @property
    def ndim(self) -> int:
        return self._ids.ndim

    @property
    def T(self) -> Any:
        return type(self)(self._core, self._ids.T)

    def reshape(self, *shape: Any) -> Any:
        return type(self)(self._core, self._ids.reshape(*shape))

    def __getitem__(self, key: Any) -> Any:
        ids = self._ids[key]
        if np.ndim(ids):
            return type(self)(self._core, ids)
        return self._handle_type._get_handle(self._core, int(ids))

    def __iter__(self) -> Iterator[Any]:
        return (self[index] for index in range(len(self._ids)))

    def tolist(self) -> Any:
        handles = np.fromiter(self._handle_type._get_handles(self._core, self._ids), dtype=object)
        return handles.reshape(self.shape).tolist()

    def getAttr(self, name: str) -> Any:
        values = load_values(self._core, self._handle_type is Var, name, self._ids.ravel().tolist())
        return np.asarray(values).reshape(self.shape)

    def setAttr(self, name: str, values: Any) -> None:
        elements = broadcast_array(name, np.asarray(values, dtype=object), self.shape).tolist()
        is_variable = self._handle_type is Var
        store_values(self._core, is_variable, name, self._ids.ravel().tolist(), elements)

    def __setattr__(self, name: str, value: Any) -> None:
        if not name.startswith("_") and not hasattr(type(self), name):
            raise AttributeError(f"unsupported attribute {name!r}")
        super().__setattr__(name, value)

    def __repr__(self) -> str:
        return f"<shunter.{type(self).__name__} {self.shape}>"


class ArrayOperators:
    """Broadcasts as NumPy does."""

    __array_ufunc__ = None

    def __add__(self, other: Any) -> "MLinExpr":
        left, right = broadcast_operands(self, other)
        constants = left._constants + right._constants
        return MLinExpr(left._core or right._core, left._matrix + right._matrix, constants)

    __radd__ = __add__

    def __sub__(self, other: Any) -> "MLinExpr":
        return self + convert_operand(other) * -1.0

    def __rsub__(self, other: Any) -> "MLinExpr":
        return (-self).__add__(other)

    def __neg__(self) -> "MLinExpr":
        return self * -1.0

    def __mul__(self, other: Any) -> "MLinExpr":
        if isinstance(other, ArrayOperators | LinearOperators):
            refuse_product()
        left, right = broadcast_operands(self, other)
        matrix, factors = left._matrix.copy(), right._constants
        matrix.data *= np.repeat(factors.ravel(), np.diff(matrix.indptr))
        return MLinExpr(left._core, matrix, left._constants * factors)

    __rmul__ = __mul__

    def __truediv__(self, divisor: Any) -> "MLinExpr":
        left, right = broadcast_operands(self, convert_array("the divisor", divisor))
        matrix, divisors = left._matrix.copy(), right._constants
        matrix.data /= np.repeat(divisors.ravel(), np.diff(matrix.indptr))
        return MLinExpr(left._core, matrix, left._constants / divisors)

    def __rmatmul__(self, matrix: Any) -> "MLinExpr":
        operand = convert_operand(self)
        if isinstance(matrix, ArrayOperators):
            refuse_product()
        if not sparse.issparse(matrix):
            matrix = convert_array("the matrix", matrix)
        if {matrix.ndim, operand.ndim} - {1, 2} or matrix.shape[-1] != operand.shape[0]:
            raise create_input_error(
                f"cannot multiply the shapes {matrix.shape} and {operand.shape}"
            )
        shape = matrix.shape[:-1] + operand.shape[1:]
        mapping = sparse.csr_array(matrix if matrix.ndim == 2 else matrix.reshape(1, -1))
        if operand.ndim == 2:
            mapping = sparse.kron(mapping, sparse.identity(operand.shape[1]), format="csr")
        return operand._apply_mapping(mapping, shape)

    def __matmul__(self, matrix: Any) -> "MLinExpr":
        if isinstance(matrix, ArrayOperators):
            refuse_product()
        matrix = matrix if sparse.issparse(matrix) else convert_array("the matrix", matrix)
        return convert_operand(self).T.__rmatmul__(matrix.T).T

    def sum(self, axis: int | None = None) -> "MLinExpr":
        operand = convert_operand(self)
        kept_shape = operand._constants.sum(axis, keepdims=True).shape
        targets = np.arange(math.prod(kept_shape)).reshape(kept_shape)
        entries = np.broadcast_to(targets, operand.shape).ravel(), np.arange(operand.size)
        mapping = sparse.csr_array((np.ones(operand.size), entries), (targets.size, operand.size))
        return operand._apply_mapping(mapping, operand._constants.sum(axis).shape)

    def _convert_to_scalar(self) -> LinExpr:
        operand = convert_operand(self)
        if operand.size != 1:
            raise create_input_error(f"the expression has the shape {operand.shape}; expected ()")
        terms = zip(operand._matrix.indices.tolist(), operand._matrix.data.tolist(), strict=True)
        return LinExpr._wrap_terms(operand._core, dict(terms), operand._constants.item())

    def _compare(self, sense: str, other: Any) -> "MTempConstr":
        return MTempConstr(*broadcast_operands(self, other), sense)

    def __le__(self, other: Any) -> "MTempConstr":
        return self._compare("<", other)

    def __ge__(self, other: Any) -> "MTempConstr":
        return self._compare(">", other)

    def __eq__(self, other: Any) -> "MTempConstr":  # type: ignore[override]
        return self._compare("=", other)

    def __pow__(self, exponent: Any) -> NoReturn:
        refuse_product()


class MVar(HandleArray, ArrayOperators):
    _handle_type = Var

    LB = AliasedAttribute[Vector]()
    UB = AliasedAttribute[Vector]()
    Obj = AliasedAttribute[Vector]()
    VType = AliasedAttribute[Any]()
    VarName = AliasedAttribute[Any]()
    Start = AliasedAttribute[Vector]()
    VBasis = AliasedAttribute[Indices]()
    X = AliasedAttribute[Vector]()
    RC = AliasedAttribute[Vector]()
    UnbdRay = AliasedAttribute[Vector]()


class MConstr(HandleArray):
    _handle_type = Constr

    RHS = AliasedAttribute[Vector]()
    Sense = AliasedAttribute[Any]()
    Lower = AliasedAttribute[Vector]()
    Upper = AliasedAttribute[Vector]()
    ConstrName = AliasedAttribute[Any]()
    CBasis = AliasedAttribute[Indices]()
    Pi = AliasedAttribute[Vector]()
    Slack = AliasedAttribute[Vector]()
    FarkasDual = AliasedAttribute[Vector]()


class MLinExpr(ArrayOperators):
    """`_matrix` has a row for each element of `_constants`, and a column for each variable id."""

    def __init__(self, core: ModelCore | None, matrix: Any, constants: Vector) -> None:
        self._core, self._matrix, self._constants = core, matrix, np.asarray(constants)

    @property
    def shape(self) -> tuple[int, ...]:
        return self._constants.shape

    @property
    def size(self) -> int:
        return self._constants.size

    @property
    def ndim(self) -> int:
        return self._constants.ndim

    @property
    def T(self) -> "MLinExpr":
        return self._select_elements(self._list_positions().T)

    def __getitem__(self, key: Any) -> "MLinExpr":
        return self._select_elements(self._list_positions()[key])

    def item(self) -> LinExpr:
        return self._convert_to_scalar()

    def getValue(self) -> Vector:
        if self._core is None:
            return self._constants.copy()
        entries = self._matrix.tocoo()
        values = self._core.get_solution().select_elements("values", entries.col)
        sums = np.bincount(entries.row, entries.data * values, self.size)
        return self._constants + sums.reshape(self.shape)

    def _list_positions(self) -> Indices:
        return np.arange(self.size).reshape(self.shape)

    def _select_elements(self, positions: Any) -> "MLinExpr":
        matrix = self._matrix[np.ravel(positions), :]
        return MLinExpr(self._core, matrix, self._constants.ravel()[positions])

    def _apply_mapping(self, mapping: Any, shape: tuple[int, ...]) -> "MLinExpr":
        if mapping.dtype.kind not in "biuf":
            raise create_input_error(
                f"the matrix has the type {mapping.dtype}; expected real numbers"
            )
        mapping = sparse.csr_array(mapping, dtype=np.float64)
        convert_vector(convert_coefficient, "the matrix", mapping.data, mapping.data.shape)
        constants = (mapping @ self._constants.ravel()).reshape(shape)
        return MLinExpr(self._core, mapping @ self._matrix, constants)

    def _validate_entries(self, core: ModelCore) -> tuple[Indices, Indices, Vector]:
        """Return the positions, column ids and values, if they can be stored in `core`."""
        if self._core not in (None, core):
            raise create_input_error("the expression has variables that belong to another model")
        entries = self._matrix.tocoo()
        core.columns.check_ids(entries.col.tolist() if core.columns.removed_ids else ())
        shape = entries.data.shape
        values = convert_vector(convert_coefficient, "the coefficients", entries.data, shape)
        return entries.row, entries.col, values

    def __repr__(self) -> str:
        return f"<shunter.MLinExpr {self.shape}>"


class MTempConstr(Comparison):
    """`expression SENSE sides`."""

    def __init__(self, left: MLinExpr, right: MLinExpr, sense: str) -> None:
        core, self.sense = left._core or right._core, sense
        self.expression = MLinExpr(core, left._matrix - right._matrix, np.zeros(left.shape))
        self.sides = right._constants.ravel()
        if left._constants.any():
            constants = self.sides.tolist(), left._constants.ravel().tolist()
            self.sides = np.array(list(map(subtract_constants, *constants)))


def convert_operand(operand: Any) -> MLinExpr:
    if isinstance(operand, MLinExpr):
        return operand
    if isinstance(operand, MVar):
        entries = np.ones(operand.size), operand._ids.ravel(), np.arange(operand.size + 1)
        matrix = sparse.csr_array(entries, (operand.size, len(operand._core.costs)))
        return MLinExpr(operand._core, matrix, np.zeros(operand.shape))
    if isinstance(operand, LinearOperators):
        scalar = LinExpr(operand)
        terms, width = scalar._terms, len(scalar._core.costs) if scalar._core else 0
        columns = np.array(list(terms), dtype=np.intp)
        matrix = sparse.csr_array((list(terms.values()), columns, [0, len(terms)]), (1, width))
        return MLinExpr(scalar._core, matrix, np.array(scalar._constant))
    constants = convert_array("the operand", operand).copy()
    return MLinExpr(None, sparse.csr_array((constants.size, 0)), constants)


def broadcast_operands(left: Any, right: Any) -> tuple[MLinExpr, MLinExpr]:
    """Return both operands with one shape, and with matrices of one width."""
    left, right = convert_operand(left), convert_operand(right)
    if left._core and right._core and left._core is not right._core:
        raise create_input_error("an expression has variables of two different models")
    try:
        shape = np.broadcast_shapes(left.shape, right.shape)
    except ValueError:
        raise create_input_error(
            f"the shapes {left.shape} and {right.shape} do not match"
        ) from None
    width = max(left._matrix.shape[1], right._matrix.shape[1])

    def expand_operand(operand: MLinExpr) -> MLinExpr:
        if operand.shape != shape:
            operand = operand._select_elements(np.broadcast_to(operand._list_positions(), shape))
        matrix = operand._matrix
        entries = matrix.data, matrix.indices, matrix.indptr
        widened = sparse.csr_array(entries, (operand.size, width))
        return MLinExpr(operand._core, widened, operand._constants)

    return expand_operand(left), expand_operand(right)
