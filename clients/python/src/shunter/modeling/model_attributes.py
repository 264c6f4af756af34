"""The attributes of a model, under the names of gurobipy."""

import math
from collections.abc import Callable
from typing import Any

from .constants import GRB, STATUS_CODES
from .core import ModelCore
from .snapshot import Snapshot
from .solution import UnavailableError
from .validation import convert_coefficient, convert_name, create_input_error

CALLBACK_ATTRIBUTES = {
    GRB.Callback.MIPSOL_OBJ: "ObjVal",
    GRB.Callback.MIPSOL_OBJBST: "ObjVal",
    GRB.Callback.MIPSOL_OBJBND: "ObjBound",
    GRB.Callback.MIPSOL_NODCNT: "NodeCount",
    GRB.Callback.RUNTIME: "Runtime",
}


def get_objective(core: ModelCore) -> float:
    solution = core.get_solution()
    if solution.objective is None:
        raise UnavailableError(f"there is no objective value; the status is {solution.status}")
    return solution.objective


def get_bound(core: ModelCore) -> float:
    solution = core.get_solution()
    trivial_bound = math.inf if solution.snapshot.is_maximization else -math.inf
    return trivial_bound if solution.bound is None else solution.bound


def get_gap(core: ModelCore) -> float:
    gap = core.get_solution().job.gap
    return math.inf if gap is None else gap


def count_types(core: ModelCore, types: bytes) -> int:
    return sum(map(Snapshot(core).types.count, types))


def convert_sense(sense: Any) -> bool:
    """Return whether `sense`, which may be an `ObjSense` of highspy, maximizes."""
    if (sense := getattr(sense, "value", sense)) not in (GRB.MINIMIZE, GRB.MAXIMIZE):
        raise create_input_error(f"sense is {sense!r}; expected 1 (minimize) or -1 (maximize)")
    return bool(sense == GRB.MAXIMIZE)


GETTERS: dict[str, Callable[[ModelCore], Any]] = {
    "modelname": lambda core: core.name,
    "modelsense": lambda core: GRB.MAXIMIZE if core.is_maximization else GRB.MINIMIZE,
    "objcon": lambda core: core.objective_offset,
    "numvars": lambda core: len(core.columns),
    "numconstrs": lambda core: len(core.rows),
    "numnzs": lambda core: len(core.get_matrix().values),
    "numintvars": lambda core: count_types(core, b"BIN"),
    "numbinvars": lambda core: count_types(core, b"B"),
    "ismip": lambda core: int(not Snapshot(core).is_linear_program),
    "status": lambda core: STATUS_CODES[core.solution.status] if core.solution else GRB.LOADED,
    "solcount": lambda core: int(core.solution is not None and "values" in core.solution.vectors),
    "objval": get_objective,
    "objbound": get_bound,
    "mipgap": get_gap,
    "runtime": lambda core: core.get_solution().job.elapsed_seconds,
    "nodecount": lambda core: core.get_solution().job.node_count,
    "itercount": lambda core: core.get_solution().iteration_count,
}
# The field of `ModelCore`, and the conversion of its value.
SETTERS: dict[str, tuple[str, Callable[[Any], Any]]] = {
    "modelname": ("name", lambda value: convert_name("ModelName", value)),
    "modelsense": ("is_maximization", convert_sense),
    "objcon": ("objective_offset", lambda value: convert_coefficient("ObjCon", value)),
}


def get_model_attribute(core: ModelCore, name: str) -> Any:
    if name.lower() not in GETTERS:
        raise AttributeError(f"unsupported attribute {name!r}")
    return GETTERS[name.lower()](core)


def set_model_attribute(core: ModelCore, name: str, value: Any) -> None:
    if name.lower() not in SETTERS:
        raise AttributeError(
            f"cannot set the attribute {name!r}; parameters are in Params, and your own data needs "
            "a name that starts with an underscore"
        )
    field, convert = SETTERS[name.lower()]
    setattr(core, field, convert(value))
