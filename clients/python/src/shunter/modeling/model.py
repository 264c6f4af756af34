"""`Model`, with the names of gurobipy."""

import dis
import functools
import itertools
import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from types import CodeType
from typing import TYPE_CHECKING, Any, NoReturn, Self

import numpy as np

from ..types import Result, StrPath
from .attributes import AliasedAttribute, load_values, store_values
from .constants import GRB
from .containers import convert_to_tuple, tupledict
from .core import ModelCore
from .expressions import (
    Column,
    Constr,
    Handle,
    LinExpr,
    TempConstr,
    Var,
    get_handle_ids,
    subtract_constants,
)
from .indexed import IndexedModel
from .model_attributes import CALLBACK_ATTRIBUTES, get_model_attribute, set_model_attribute
from .parameters import Parameters
from .storage import Objective, OrderedSet, derive_sense
from .validation import (
    Indices,
    broadcast_array,
    convert_array,
    convert_characters,
    convert_coefficient,
    convert_lower,
    convert_name,
    convert_sense,
    convert_sides,
    convert_type,
    convert_upper,
    convert_vector,
    create_input_error,
)

if TYPE_CHECKING:
    from .matrices import MConstr, MLinExpr, MVar


def format_names(name: Any, keys: Iterable[Any], shape: tuple[int, ...]) -> list[str] | None:
    """Return `name[KEY]` for each key, or the elements of `name` if it is not a string."""
    if not isinstance(name, str):
        names = broadcast_array("name", np.asarray(name, dtype=object), shape)
        return [convert_name("name", item) for item in names]
    return [format_name(name, key) for key in keys] if name else None


def format_name(name: str, key: Any) -> str:
    return name and f"{name}[{','.join(map(str, convert_to_tuple(key)))}]"


def list_keys(indices: Sequence[Any]) -> list[Any]:
    """Return the keys of `addVars`: the flattened product of ranges and iterables."""
    axes = [range(axis) if isinstance(axis, int | np.integer) else list(axis) for axis in indices]
    if len(axes) == 1:
        return list(axes[0])
    tuples = [list(map(convert_to_tuple, axis)) for axis in axes]
    return [sum(fields, ()) for fields in itertools.product(*tuples)]


def get_generator_key(generator: Any, position: int) -> Any:
    """Return the loop variables of a generator expression, which gurobipy uses as the key."""
    frame = getattr(generator, "gi_frame", None)
    if frame is None or frame.f_code.co_name != "<genexpr>":
        return position
    variables, names = frame.f_locals, list_loop_variables(frame.f_code)
    fields = [
        field for name in names if name in variables for field in convert_to_tuple(variables[name])
    ]
    return fields[0] if len(fields) == 1 else tuple(fields)


@functools.lru_cache
def list_loop_variables(code: CodeType) -> list[str]:
    """Return them in the order of the loops. `co_varnames` lacks those that a closure uses."""
    names: list[str] = []
    for instruction in dis.get_instructions(code):
        if instruction.opname.startswith(("STORE_FAST", "STORE_DEREF")):
            operands = convert_to_tuple(instruction.argval)
            names += operands[: instruction.opname.count("STORE")]
    return [name for name in dict.fromkeys(names) if name not in code.co_freevars]


class Model(IndexedModel):
    """A linear or mixed-integer program in memory.

    `options` are those of `shunter.solve`, such as `cluster`, or parameters such as `TimeLimit`.
    A change takes effect at once. The results describe the last solve until the next one.
    """

    ModelName = AliasedAttribute[str]()
    ModelSense = AliasedAttribute[int]()
    ObjCon = AliasedAttribute[float]()
    NumVars = AliasedAttribute[int]()
    NumConstrs = AliasedAttribute[int]()
    NumNZs = AliasedAttribute[int]()
    NumIntVars = AliasedAttribute[int]()
    NumBinVars = AliasedAttribute[int]()
    IsMIP = AliasedAttribute[int]()
    Status = AliasedAttribute[int]()
    SolCount = AliasedAttribute[int]()
    ObjVal = AliasedAttribute[float]()
    ObjBound = AliasedAttribute[float]()
    MIPGap = AliasedAttribute[float]()
    Runtime = AliasedAttribute[float]()
    NodeCount = AliasedAttribute[int]()
    IterCount = AliasedAttribute[int]()

    def __init__(self, name: str = "", **options: Any) -> None:
        super().__init__(ModelCore(convert_name("name", name)), options)

    def __setattr__(self, name: str, value: Any) -> None:
        if name.startswith("_"):
            super().__setattr__(name, value)
        else:
            self.setAttr(name, value)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_details: object) -> None:
        self.dispose()

    def __repr__(self) -> str:
        return f"<shunter.Model {self.ModelName!r}: {self.NumConstrs} rows, {self.NumVars} columns>"

    @property
    def Params(self) -> Parameters:
        return Parameters(self._solve_options)

    params = Params
    setParam = IndexedModel.setOptionValue
    write = IndexedModel.writeModel

    def update(self) -> None:
        """Do nothing, because each change has already taken effect."""

    def reset(self) -> None:
        """Discard the solution and the basis, and unload the model from its child process."""
        self._core.discard_solution()

    dispose = close = reset

    def copy(self) -> "Model":
        """Return a model with the same data and options, and no solution."""
        model = Model(**self._solve_options)
        self._core.copy_to(model._core)
        return model

    def relax(self) -> "Model":
        """Return a copy without integrality and logical constraints."""
        model = self.copy()
        model._core.relax_logic()
        return model

    def addVar(
        self,
        lb: float = 0.0,
        ub: float = math.inf,
        obj: float = 0.0,
        vtype: str = GRB.CONTINUOUS,
        name: str = "",
        column: Column | None = None,
    ) -> Var:
        core = self._core
        terms = {} if column is None else column._validate_terms(core)
        column_id = core.add_column(
            convert_lower("lb", lb),
            convert_upper("ub", ub),
            convert_coefficient("obj", obj),
            convert_type("vtype", vtype),
            convert_name("name", name),
        )
        if terms:
            core.set_entries(terms.keys(), [column_id] * len(terms), terms.values())
        return Var._get_handle(core, column_id)

    def _add_columns(
        self, shape: tuple[int, ...], keys: Iterable[Any], arguments: Sequence[Any]
    ) -> Indices:
        lower, upper, costs, types, name = arguments
        return self._core.add_columns(
            convert_vector(convert_lower, "lb", lower, shape),
            convert_vector(convert_upper, "ub", upper, shape),
            convert_vector(convert_coefficient, "obj", costs, shape),
            convert_characters(convert_type, "vtype", types, shape),
            format_names(name, keys, shape),
        )

    def addVars(
        self,
        *indices: Any,
        lb: Any = 0.0,
        ub: Any = math.inf,
        obj: Any = 0.0,
        vtype: Any = GRB.CONTINUOUS,
        name: Any = "",
    ) -> tupledict:
        """Add a variable for each key. An argument is a value, a sequence or a mapping."""
        keys = list_keys(indices)
        if len(set(keys)) < len(keys):
            raise create_input_error("indices has one key twice")
        arguments = []
        for parameter, values in {
            "lb": lb,
            "ub": ub,
            "obj": obj,
            "vtype": vtype,
            "name": name,
        }.items():
            if isinstance(values, Mapping):
                if missing_keys := [key for key in keys if key not in values]:
                    raise create_input_error(f"{parameter} has no value for {missing_keys[0]!r}")
                values = [values[key] for key in keys]
            elif not isinstance(values, str):
                values = np.asarray(values, dtype=object).ravel()
            arguments.append(values)
        ids = self._add_columns((len(keys),), keys, arguments)
        return tupledict(zip(keys, Var._get_handles(self._core, ids), strict=True))

    def addMVar(
        self,
        shape: int | tuple[int, ...],
        lb: Any = 0.0,
        ub: Any = math.inf,
        obj: Any = 0.0,
        vtype: Any = GRB.CONTINUOUS,
        name: Any = "",
    ) -> "MVar":
        from .matrices import MVar

        shape = convert_to_tuple(shape)
        if not all(isinstance(length, int | np.integer) and length >= 0 for length in shape):
            raise create_input_error(f"shape is {shape}; expected integers of at least 0")
        keys = itertools.product(*map(range, shape))
        ids = self._add_columns(shape, keys, (lb, ub, obj, vtype, name))
        return MVar(self._core, ids.reshape(shape))

    def addConstr(self, constraint: Any, name: Any = "") -> Any:
        """Add a comparison of expressions. Return a `Constr`, or an `MConstr` for arrays."""
        if isinstance(constraint, bool | np.bool_):
            # `sum` of no terms is the number 0, whose comparison is a truth value.
            constraint = TempConstr(0, "<", 0 if constraint else -1)
        if isinstance(constraint, TempConstr):
            return self._add_row(constraint, convert_name("name", name))
        if not hasattr(constraint, "sides"):
            raise create_input_error(f"the constraint is {constraint!r}; expected a comparison")
        return self._add_rows(constraint.expression, constraint.sense, constraint.sides, name)

    def _add_row(self, constraint: TempConstr, name: str) -> Constr:
        core, sense = self._core, constraint.sense
        terms = constraint.expression._validate_terms(core)
        sides = convert_sides(sense, "the right-hand side", constraint.side)
        condition = constraint.condition and self._convert_condition(*constraint.condition)
        row_id = core.add_row(*sides, sense, name, terms)
        if condition:
            core.indicators[row_id] = condition
        return Constr._get_handle(core, row_id)

    def _convert_condition(self, variable: Var, value: Any) -> tuple[int, bool]:
        (column,) = get_handle_ids(self._core, Var, "binvar", [variable])
        if value not in (0, 1):
            raise create_input_error(f"binval is {value!r}; expected 0 or 1")
        if not self._core.is_binary(column):
            raise create_input_error(f"the indicator variable {variable.VarName} is not binary")
        return column, bool(value)

    def _add_rows(self, expression: "MLinExpr", sense: Any, sides: Any, name: Any) -> "MConstr":
        from .matrices import MConstr

        core, shape = self._core, expression.shape
        positions, columns, values = expression._validate_entries(core)
        senses = convert_characters(convert_sense, "sense", sense, shape)
        codes, flat_shape = np.frombuffer(senses, dtype="S1"), (expression.size,)
        sides = broadcast_array("b", convert_array("b", sides), flat_shape)
        lower = np.where(codes == b"<", -np.inf, sides)
        upper = np.where(codes == b">", np.inf, sides)
        ids = core.add_rows(
            convert_vector(convert_lower, "the right-hand side", lower, flat_shape),
            convert_vector(convert_upper, "the right-hand side", upper, flat_shape),
            senses,
            format_names(name, itertools.product(*map(range, shape)), shape)
            if shape
            else [convert_name("name", name)],
        )
        core.set_entries(ids[positions], columns, values)
        return MConstr(core, ids.reshape(shape))

    def addMConstr(self, A: Any, x: Any, sense: Any, b: Any, name: Any = "") -> "MConstr":
        """Add `A @ x SENSE b`. With None as `x`, `A` has a column for each variable."""
        from .matrices import MVar

        core = self._core
        if x is None:
            x = MVar(core, core.columns.get_ids())
        elif not isinstance(x, MVar):
            x = MVar(core, np.array(get_handle_ids(core, Var, "x", x), dtype=np.intp))
        if x.ndim != 1:
            raise create_input_error(f"x has the shape {x.shape}; expected one dimension")
        return self._add_rows(x.__rmatmul__(A), sense, b, name)

    def addLConstr(
        self, lhs: Any, sense: str | None = None, rhs: Any = None, name: str = ""
    ) -> Any:
        if sense is not None:
            lhs = TempConstr(lhs, convert_sense("sense", sense), rhs)
        return self.addConstr(lhs, name)

    def addConstrs(self, constraints: Iterable[Any], name: str = "") -> tupledict:
        """Add all `constraints` or none. The keys are the loop variables of the generator."""
        name, iterator, added = convert_name("name", name), iter(constraints), []
        try:
            for position, constraint in enumerate(iterator):
                key = get_generator_key(iterator, position)
                added.append((key, self.addConstr(constraint, format_name(name, key))))
        except BaseException:
            self.remove([handle for _, handle in added])
            raise
        return tupledict(added)

    def addRange(self, expr: Any, lower: float, upper: float, name: str = "") -> Constr:
        """Add one row with two sides. Unlike in Gurobi, it needs no further variable."""
        core, expression = self._core, LinExpr(expr)
        constant = convert_coefficient("the constant", expression._constant)
        lower = subtract_constants(convert_lower("lower", lower), constant)
        upper = subtract_constants(convert_upper("upper", upper), constant)
        sense, terms = derive_sense(lower, upper), expression._validate_terms(core)
        row_id = core.add_row(lower, upper, sense, convert_name("name", name), terms)
        return Constr._get_handle(core, row_id)

    def addGenConstrIndicator(
        self,
        binvar: Var,
        binval: bool,
        lhs: Any,
        sense: str | None = None,
        rhs: Any = None,
        name: str = "",
    ) -> Constr:
        """Add a row that holds if `binvar` has `binval`."""
        if isinstance(lhs, TempConstr):
            lhs, sense, rhs = lhs.expression, lhs.sense, lhs.side
        constraint = TempConstr(lhs, convert_sense("sense", sense), rhs)
        constraint.condition = binvar, binval
        return self._add_row(constraint, convert_name("name", name))

    def addSOS(self, type: int, vars: Iterable[Var], wts: Any = None) -> OrderedSet:
        core = self._core
        if type not in (GRB.SOS_TYPE1, GRB.SOS_TYPE2):
            raise create_input_error(f"type is {type!r}; expected 1 or 2")
        ids = get_handle_ids(core, Var, "vars", vars)
        wts = np.arange(1, len(ids) + 1) if wts is None else wts
        weights = convert_vector(convert_coefficient, "wts", wts, (len(ids),)).tolist()
        if len(set(ids)) < len(ids) or (type == GRB.SOS_TYPE2 and len(set(weights)) < len(ids)):
            raise create_input_error("the set has one variable or one weight twice")
        core.sets.append(
            OrderedSet(f"sos-{len(core.sets)}", int(type), dict(zip(ids, weights, strict=True)))
        )
        return core.sets[-1]

    def _convert_objective(self, expr: Any) -> tuple[dict[int, float], float]:
        expression = LinExpr(expr)
        offset = convert_coefficient("the objective constant", expression._constant)
        return expression._validate_terms(self._core), offset

    def setObjective(self, expr: Any, sense: int | None = None) -> None:
        """Replace all objectives."""
        costs, offset = self._convert_objective(expr)
        if sense is not None:
            self.changeObjectiveSense(sense)
        self._core.set_costs(costs, offset)

    def setObjectiveN(
        self,
        expr: Any,
        index: int,
        priority: int = 0,
        weight: float = 1.0,
        abstol: float = 1e-6,
        reltol: float = 0.0,
        name: str = "",
    ) -> None:
        """Set one of several objectives. Until it is set, objective 0 is the ordinary one."""
        core = self._core
        if not isinstance(index, int) or index < 0:
            raise create_input_error(f"index is {index!r}; expected an integer of at least 0")
        arguments = {"priority": priority, "weight": weight, "abstol": abstol, "reltol": reltol}
        priority_value, weight, abstol, reltol = itertools.starmap(
            convert_coefficient, arguments.items()
        )
        if min(abstol, reltol) < 0:
            raise create_input_error(f"abstol is {abstol} and reltol {reltol}; expected at least 0")
        name = convert_name("name", name) or f"OBJ{index}"
        objective = Objective(
            name, priority_value, weight, abstol, reltol, *self._convert_objective(expr)
        )
        if not core.objectives and (any(core.costs) or core.objective_offset):
            costs, offset = self._convert_objective(self.getObjective())
            core.objectives[0] = Objective("OBJ0", 0, 1.0, 1e-6, 0.0, costs, offset)
        core.objectives[index] = objective

    def getObjective(self, index: int | None = None) -> LinExpr:
        core = self._core
        if index is None and not core.objectives:
            costs, offset = dict(enumerate(core.costs)), core.objective_offset
        elif objective := core.objectives.get(index or 0):
            costs, offset = dict(objective.costs), objective.offset
        else:
            raise create_input_error(f"the model has no objective with the index {index or 0}")
        removed_ids = core.columns.removed_ids
        terms = {key: cost for key, cost in costs.items() if cost and key not in removed_ids}
        return LinExpr._wrap_terms(core, terms, offset)

    def chgCoeff(self, constr: Constr, var: Var, newvalue: float) -> None:
        core = self._core
        ids = (
            get_handle_ids(core, Constr, "constr", [constr]),
            get_handle_ids(core, Var, "var", [var]),
        )
        core.set_entries(*ids, [convert_coefficient("newvalue", newvalue)])

    def getCoeff(self, constr: Constr, var: Var) -> float:
        (column,) = get_handle_ids(self._core, Var, "var", [var])
        return self.getRow(constr)._terms.get(column, 0.0)

    def getRow(self, constr: Constr) -> LinExpr:
        core = self._core
        get_handle_ids(core, Constr, "constr", [constr])
        return LinExpr._wrap_terms(core, core.get_matrix().get_row_terms(constr.index), 0.0)

    def getCol(self, var: Var) -> Column:
        core = self._core
        get_handle_ids(core, Var, "var", [var])
        terms = core.get_matrix().get_column_terms(var.index)
        return Column(terms.values(), Constr._get_handles(core, list(terms)))

    def getA(self) -> Any:
        """Return the coefficients as a SciPy matrix."""
        from scipy import sparse

        matrix, shape = self._core.get_matrix(), (self.NumConstrs, self.NumVars)
        return sparse.csr_matrix((matrix.values, (matrix.rows, matrix.columns)), shape)

    def remove(self, items: Any) -> None:
        """Remove variables, constraints and sets, given alone or in any containers."""
        core, elements = self._core, list(flatten_items(items))
        sets = [item for item in elements if isinstance(item, OrderedSet)]
        variables = [item for item in elements if isinstance(item, Var)]
        constraints = [item for item in elements if not isinstance(item, Var | OrderedSet)]
        if not {*map(id, sets)} <= {*map(id, core.sets)}:
            raise create_input_error("items has a set that is not part of the model")
        column_ids = set(get_handle_ids(core, Var, "items", variables))
        core.remove_elements(
            column_ids, set(get_handle_ids(core, Constr, "items", constraints)), sets
        )

    def getVars(self) -> list[Var]:
        return Var._get_handles(self._core, self._core.columns.get_ids())

    def getConstrs(self) -> list[Constr]:
        return Constr._get_handles(self._core, self._core.rows.get_ids())

    def getVarByName(self, name: str) -> Var | None:
        column_id = self._core.columns.find_id(name)
        return None if column_id is None else Var._get_handle(self._core, column_id)

    def getConstrByName(self, name: str) -> Constr | None:
        row_id = self._core.rows.find_id(name)
        return None if row_id is None else Constr._get_handle(self._core, row_id)

    def _select_objects(self, name: str, objects: Any) -> tuple[bool, list[int]]:
        """Return whether `name` is an attribute of variables, and the ids of `objects` or all."""
        core, is_variable = self._core, not hasattr(Constr, name.lower())
        if objects is None:
            return is_variable, (core.columns if is_variable else core.rows).get_ids().tolist()
        handle_type = Var if is_variable else Constr
        return is_variable, get_handle_ids(core, handle_type, "objs", flatten_items(objects))

    def getAttr(self, name: str, objs: Any = None) -> Any:
        """Return an attribute of the model, or of `objs`, which by default are all that have it."""
        if objs is None and not is_element_attribute(name):
            return get_model_attribute(self._core, name)
        is_variable, ids = self._select_objects(name, objs)
        values = load_values(self._core, is_variable, name, ids)
        values = values.tolist() if isinstance(values, np.ndarray) else values
        if isinstance(objs, Mapping):
            return tupledict(zip(objs, values, strict=True))
        if hasattr(objs, "shape"):
            return np.reshape(values, objs.shape)
        return values[0] if isinstance(objs, Handle) else values

    def setAttr(self, name: str, objs: Any, values: Any = None) -> None:
        """Set an attribute of `objs`. Without `objs`, set that of the model or of all objects."""
        if values is None:
            objs, values = None, objs
            if not is_element_attribute(name):
                return set_model_attribute(self._core, name, values)
        is_variable, ids = self._select_objects(name, objs)
        if isinstance(objs, Mapping) and isinstance(values, Mapping):
            values = [values[key] for key in objs]
        elements = broadcast_array("values", np.asarray(values, dtype=object).ravel(), (len(ids),))
        store_values(self._core, is_variable, name, ids, elements.tolist())

    def optimize(self, callback: Callable[["Model", int], object] | None = None) -> None:
        """Solve. `callback(model, GRB.Callback.MIPSOL)` follows each better solution."""

        def report_solution(_result: Result) -> None:
            assert callback is not None
            callback(self, GRB.Callback.MIPSOL)

        self._run_solve({} if callback is None else {"on_solution": report_solution})

    def terminate(self) -> None:
        """Stop the running solve, from a callback or from another thread."""
        self._core.stop_solve()

    def cbGetSolution(self, vars: Any) -> Any:
        return self.getAttr("X", vars)

    def cbGet(self, what: int) -> Any:
        if what not in CALLBACK_ATTRIBUTES:
            raise create_input_error(f"what is {what}; expected one of {list(CALLBACK_ATTRIBUTES)}")
        return self.getAttr(CALLBACK_ATTRIBUTES[what])

    def cbLazy(self, *_constraint: Any) -> NoReturn:
        raise create_input_error(
            "cbLazy is not supported; add the violated rows after a solve, and solve again"
        )


def is_element_attribute(name: str) -> bool:
    return any(
        isinstance(getattr(owner, name.lower(), None), AliasedAttribute) for owner in (Var, Constr)
    )


def flatten_items(items: Any) -> Iterable[Any]:
    if isinstance(items, Mapping):
        items = list(items.values())
    elif hasattr(items, "tolist"):
        items = items.tolist()
    if isinstance(items, Iterable) and not isinstance(items, str):
        for item in items:
            if isinstance(item, Handle):
                yield item
            else:
                yield from flatten_items(item)
    else:
        yield items


def read(path: StrPath, *, format: str | None = None, **options: Any) -> Model:
    """Return the model in any file that `shunter.solve` takes. `options` are those of `Model`."""
    model = Model(**options)
    model.readModel(path, format)
    return model
