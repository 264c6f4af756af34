"""Variables, constraints and linear expressions, with the interface of gurobipy."""

from collections.abc import Iterable, Mapping
from decimal import Decimal
from numbers import Real
from typing import Any, ClassVar, NoReturn, Self

import numpy as np

from ..sides import DECIMAL_CONTEXT
from .attributes import (
    CONSTRAINT_ACCESSORS,
    VARIABLE_ACCESSORS,
    Accessor,
    AliasedAttribute,
    find_accessor,
    store_values,
)
from .core import ModelCore
from .storage import Table
from .validation import INFINITE_LIMIT, convert_coefficient, convert_number, create_input_error

# The abstract class comes last, because a test against it is slow.
NUMBER_TYPES = (float, int, np.bool_, Decimal, Real)


class Handle:
    """Refers to a column or a row of one model."""

    __slots__ = ("_core", "_id")
    _accessors: ClassVar[Mapping[str, Accessor]]

    def __init__(self, core: ModelCore, element_id: int) -> None:
        self._core, self._id = core, element_id

    @classmethod
    def _get_handle(cls, core: ModelCore, element_id: int) -> Self:
        handles = core.handles.setdefault(cls, {})
        if (handle := handles.get(element_id)) is None:
            handle = handles[element_id] = cls(core, element_id)
        return handle

    @classmethod
    def _get_handles(cls, core: ModelCore, ids: Any) -> list[Self]:
        return [cls._get_handle(core, element_id) for element_id in np.ravel(ids).tolist()]

    def _get_table(self) -> Table:
        return self._core.columns if isinstance(self, Var) else self._core.rows

    @property
    def index(self) -> int:
        """The position in `getVars` or `getConstrs`, or -1 after a removal."""
        table = self._get_table()
        return -1 if self._id in table.removed_ids else table.get_index(self._id)

    def getAttr(self, name: str) -> Any:
        accessor = self._accessors.get(name) or find_accessor(isinstance(self, Var), name)[1]
        self._get_table().check_ids((self._id,))
        return accessor.load(self._core, self._id)

    def setAttr(self, name: str, value: Any) -> None:
        store_values(self._core, isinstance(self, Var), name, (self._id,), (value,))

    def sameAs(self, other: object) -> bool:
        return self is other

    def __repr__(self) -> str:
        return f"<shunter.{type(self).__name__} {self._get_table().get_name(self._id)}>"


def get_handle_ids(
    core: ModelCore, handle_type: type[Handle], name: str, handles: Iterable[Any]
) -> list[int]:
    """Refuse anything but the present variables or constraints of `core`."""
    ids = []
    for handle in handles:
        if not isinstance(handle, handle_type):
            raise create_input_error(f"{name} has {handle!r}; expected a {handle_type.__name__}")
        if handle._core is not core:
            raise create_input_error(f"{name} has {handle!r}, which belongs to another model")
        ids.append(handle._id)
    (core.columns if handle_type is Var else core.rows).check_ids(ids)
    return ids


def refuse_product() -> NoReturn:
    raise create_input_error("a product of variables is not linear, and is not supported")


class LinearOperators:
    """An operation with an array gives an `MLinExpr`."""

    __slots__ = ()
    # With this, NumPy leaves an operation to the methods below.
    __array_ufunc__ = None

    def _copy_expression(self) -> "LinExpr":
        return LinExpr(self)

    def _convert_to_array(self) -> Any:
        from .matrices import convert_operand

        return convert_operand(self)

    def _combine(self, own_factor: float, other: Any, other_factor: float) -> Any:
        if isinstance(other, np.ndarray):
            return self._convert_to_array() * own_factor + other * other_factor
        if not isinstance(other, SCALAR_TYPES):
            return NotImplemented
        result = self._copy_expression() if own_factor == 1 else self * own_factor
        result.add(other, other_factor)
        return result

    def __add__(self, other: Any) -> "LinExpr":
        return self._combine(1.0, other, 1.0)  # type: ignore[no-any-return]

    __radd__ = __add__

    def __sub__(self, other: Any) -> "LinExpr":
        return self._combine(1.0, other, -1.0)  # type: ignore[no-any-return]

    def __rsub__(self, other: Any) -> "LinExpr":
        return self._combine(-1.0, other, 1.0)  # type: ignore[no-any-return]

    def __mul__(self, factor: Any) -> "LinExpr":
        if isinstance(factor, NUMBER_TYPES):
            result = LinExpr()
            result.add(self, float(factor))
            return result
        if isinstance(factor, LinearOperators):
            for constant, other in ((factor, self), (self, factor)):
                if isinstance(constant, LinExpr) and not constant._terms:
                    return other * constant._constant
            refuse_product()
        if isinstance(factor, np.ndarray):
            return self._convert_to_array() * factor  # type: ignore[no-any-return]
        return NotImplemented

    __rmul__ = __mul__

    def __truediv__(self, divisor: Any) -> "LinExpr":
        if isinstance(divisor, LinearOperators):
            refuse_product()
        number, result = convert_number("the divisor", divisor), self._copy_expression()
        # A product with the reciprocal would be rounded twice.
        result._constant /= number
        result._terms = {column: value / number for column, value in result._terms.items()}
        return result

    def __pow__(self, exponent: Any) -> NoReturn:
        refuse_product()

    def __neg__(self) -> "LinExpr":
        return self * -1.0

    def __pos__(self) -> "LinExpr":
        return self._copy_expression()

    def _compare(self, sense: str, other: Any) -> Any:
        if isinstance(other, np.ndarray):
            return self._convert_to_array()._compare(sense, other)
        if not isinstance(other, SCALAR_TYPES):
            return NotImplemented
        return TempConstr(self, sense, other)

    def __le__(self, other: Any) -> "TempConstr":
        return self._compare("<", other)  # type: ignore[no-any-return]

    def __ge__(self, other: Any) -> "TempConstr":
        return self._compare(">", other)  # type: ignore[no-any-return]

    def __eq__(self, other: Any) -> "TempConstr":  # type: ignore[override]
        return self._compare("=", other)  # type: ignore[no-any-return]

    def __lt__(self, other: Any) -> NoReturn:
        raise create_input_error("a constraint has <=, >= or ==; found <, > or !=")

    __gt__ = __ne__ = __lt__


SCALAR_TYPES = (LinearOperators, *NUMBER_TYPES)


class Var(Handle, LinearOperators):
    __slots__ = ()
    __hash__ = object.__hash__
    _accessors = VARIABLE_ACCESSORS

    LB = AliasedAttribute[float]()
    UB = AliasedAttribute[float]()
    Obj = AliasedAttribute[float]()
    VType = AliasedAttribute[str]()
    VarName = AliasedAttribute[str]()
    Start = AliasedAttribute[float]()
    VBasis = AliasedAttribute[int]()
    X = AliasedAttribute[float]()
    RC = AliasedAttribute[float]()
    UnbdRay = AliasedAttribute[float]()


class Constr(Handle):
    __slots__ = ()
    _accessors = CONSTRAINT_ACCESSORS

    RHS = AliasedAttribute[float]()
    Sense = AliasedAttribute[str]()
    Lower = AliasedAttribute[float]()
    Upper = AliasedAttribute[float]()
    ConstrName = AliasedAttribute[str]()
    CBasis = AliasedAttribute[int]()
    Pi = AliasedAttribute[float]()
    Slack = AliasedAttribute[float]()
    FarkasDual = AliasedAttribute[float]()


def pair_terms(coefficients: Any, handles: Any) -> list[tuple[Any, Any]]:
    """Accept one coefficient and one handle, or two sequences of equal length."""
    if isinstance(handles, Handle):
        return [(coefficients, handles)]
    coefficients, handles = list(coefficients), list(handles)
    if len(coefficients) != len(handles):
        raise create_input_error(
            f"coeffs has {len(coefficients)} elements; expected {len(handles)}"
        )
    return list(zip(coefficients, handles, strict=True))


class LinExpr(LinearOperators):
    """A constant and one term for each variable. `+=` and `add` change it in place.

    The arguments are an expression, a number, `(coeffs, vars)`, or a list of `(coeff, var)`.
    """

    __slots__ = ("_constant", "_core", "_terms")
    __hash__ = None  # type: ignore[assignment]

    def __init__(self, first: Any = None, variables: Any = None) -> None:
        self._core: ModelCore | None = None
        # By column id.
        self._terms: dict[int, float] = {}
        self._constant = 0.0
        if variables is not None:
            self.addTerms(first, variables)
        elif isinstance(first, list | tuple):
            self.addTerms([term[0] for term in first], [term[1] for term in first])
        elif first is not None:
            self.add(first)

    @classmethod
    def _wrap_terms(cls, core: ModelCore | None, terms: dict[int, float], constant: float) -> Self:
        expression = cls()
        expression._core, expression._terms, expression._constant = core, terms, constant
        return expression

    def _adopt_model(self, core: ModelCore | None) -> None:
        if self._core is not None and core is not None:
            raise create_input_error("an expression has variables of two different models")
        self._core = self._core or core

    def add(self, expr: Any, mult: float = 1.0) -> None:
        terms = self._terms
        if isinstance(expr, Var):
            if expr._core is not self._core:
                self._adopt_model(expr._core)
            terms[expr._id] = terms.get(expr._id, 0.0) + mult
        elif isinstance(expr, LinExpr):
            if expr._core is not self._core:
                self._adopt_model(expr._core)
            if mult == 1 and not terms:
                terms.update(expr._terms)
            else:
                for column, value in expr._terms.items():
                    terms[column] = terms.get(column, 0.0) + mult * value
            self._constant += mult * expr._constant
        elif hasattr(expr, "_convert_to_scalar"):
            self.add(expr._convert_to_scalar(), mult)
        else:
            self._constant += mult * convert_number("a term", expr)

    def addTerms(self, coeffs: Any, vars: Any) -> None:
        terms = LinExpr()
        for coefficient, variable in pair_terms(coeffs, vars):
            if not isinstance(variable, Var):
                raise create_input_error(f"vars has {variable!r}; expected a Var")
            terms.add(variable, convert_number("a coefficient", coefficient))
        self.add(terms)

    def addConstant(self, constant: float) -> None:
        self.add(constant)

    def __iadd__(self, other: Any) -> Self:
        if not isinstance(other, SCALAR_TYPES):
            return NotImplemented
        self.add(other)
        return self

    def __isub__(self, other: Any) -> Self:
        if not isinstance(other, SCALAR_TYPES):
            return NotImplemented
        self.add(other, -1.0)
        return self

    def copy(self) -> "LinExpr":
        return LinExpr(self)

    def size(self) -> int:
        return len(self._terms)

    def getConstant(self) -> float:
        return self._constant

    def getCoeff(self, index: int) -> float:
        return list(self._terms.values())[index]

    def getVar(self, index: int) -> Var:
        column = list(self._terms)[index]
        assert self._core is not None
        return Var._get_handle(self._core, column)

    def getValue(self) -> float:
        if self._core is None:
            return self._constant
        ids = np.array(list(self._terms), dtype=np.intp)
        values = self._core.get_solution().select_elements("values", ids)
        return self._constant + float(values @ list(self._terms.values()))

    def _validate_terms(self, core: ModelCore) -> dict[int, float]:
        """Return the terms, if they can be stored in `core`."""
        if self._terms and self._core is not core:
            raise create_input_error(f"{self.getVar(0)!r} belongs to another model")
        core.columns.check_ids(self._terms)
        if not sum(map(abs, self._terms.values())) < INFINITE_LIMIT:
            for column, value in self._terms.items():
                convert_coefficient(f"the coefficient of {core.columns.get_name(column)}", value)
        return self._terms

    def __repr__(self) -> str:
        core = self._core
        terms = [
            f"{value!r} {core.columns.get_name(column)}"
            for column, value in self._terms.items()
            if core
        ]
        return f"<shunter.LinExpr {' + '.join([*terms, repr(self._constant)])}>"


def quicksum(terms: Iterable[Any]) -> LinExpr:
    """Add `terms` in linear time. The built-in `sum` copies each partial sum."""
    result = LinExpr()
    for term in terms:
        result.add(term)
    return result


def subtract_constants(minuend: float, subtrahend: float) -> float:
    """Subtract as a file reader does: in binary, `4.4 - 2.4` is not 2."""
    if minuend and subtrahend and abs(minuend) + abs(subtrahend) < INFINITE_LIMIT:
        decimals = Decimal(repr(minuend)), Decimal(repr(subtrahend))
        return float(DECIMAL_CONTEXT.subtract(*decimals))
    return minuend - subtrahend


class Comparison:
    """A constraint that is not yet part of a model."""

    def __bool__(self) -> bool:
        raise create_input_error(
            "a constraint has no truth value; for `lower <= expression <= upper`, use addRange"
        )


class TempConstr(Comparison):
    """`expression SENSE side`. `(binary == 1) >> constraint` makes it conditional."""

    def __init__(self, left: Any, sense: str, right: Any) -> None:
        self.expression, self.sense = LinExpr(left), sense
        left_constant, right = self.expression._constant, LinExpr(right)
        self.expression.add(right, -1.0)
        self.expression._constant = 0.0
        self.side = subtract_constants(right._constant, left_constant)
        self.condition: tuple[Var, float] | None = None
        self._operands = left, right

    def __bool__(self) -> bool:
        """Compare two variables by identity, so that `variable in variables` works."""
        left, right = self._operands
        if self.sense == "=" and isinstance(left, Var) and list(right._terms.values()) == [1.0]:
            return right.getVar(0) is left and not right._constant
        return super().__bool__()

    def __rshift__(self, constraint: "TempConstr") -> "TempConstr":
        if self.sense != "=" or list(self.expression._terms.values()) != [1.0]:
            raise create_input_error("the left side of >> must be `binary == 0` or `binary == 1`")
        result = TempConstr(constraint.expression, constraint.sense, constraint.side)
        result.condition = self.expression.getVar(0), self.side
        return result


class Column:
    """The coefficients of a variable in existing constraints, for `addVar(column=...)`."""

    def __init__(self, coeffs: Any = (), constrs: Any = ()) -> None:
        self._terms = pair_terms(coeffs, constrs)

    def addTerms(self, coeffs: Any, constrs: Any) -> None:
        self._terms += pair_terms(coeffs, constrs)

    def size(self) -> int:
        return len(self._terms)

    def getCoeff(self, index: int) -> float:
        return float(self._terms[index][0])

    def getConstr(self, index: int) -> Constr:
        constraint: Constr = self._terms[index][1]
        return constraint

    def _validate_terms(self, core: ModelCore) -> dict[int, float]:
        ids = get_handle_ids(core, Constr, "column", (term[1] for term in self._terms))
        terms: dict[int, float] = {}
        for row, (value, _) in zip(ids, self._terms, strict=True):
            total = terms.get(row, 0.0) + convert_number("a coefficient of column", value)
            terms[row] = convert_coefficient("a coefficient of column", total)
        return terms
