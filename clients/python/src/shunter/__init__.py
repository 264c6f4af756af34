"""Python interface of the Shunter MIP solver.

`Model` builds, changes and re-solves a model in memory, and `solve` runs a model file, on this
machine or on a cluster. `Client` gives full control of a cluster's jobs. The modules `pulp`,
`pyomo`, `cvxpy` and `linopy` connect those libraries, and `milp` replaces `scipy.optimize.milp`.
"""

from importlib import import_module
from typing import TYPE_CHECKING

from .client import Client
from .errors import NoQuorumError, NoSolutionError, OutcomeUnknownError, ShunterError
from .solver import solve
from .types import (
    Duals,
    JobEvent,
    JobOptions,
    JobState,
    JobStatus,
    JobUpdate,
    LevelStatus,
    LogLine,
    PlanSummary,
    Result,
    ViolatedRow,
)

__all__ = [
    "Client",
    "Duals",
    "JobEvent",
    "JobOptions",
    "JobState",
    "JobStatus",
    "JobUpdate",
    "LevelStatus",
    "LogLine",
    "NoQuorumError",
    "NoSolutionError",
    "OutcomeUnknownError",
    "PlanSummary",
    "Result",
    "ShunterError",
    "ViolatedRow",
    "solve",
]

# So that a gurobipy program's `except GurobiError` works.
GurobiError = ShunterError

# These need NumPy or SciPy, whose import takes longer than a small solve.
LAZY_NAMES = {
    "matrix_model": ("milp",),
    "modeling.constants": ("GRB",),
    "modeling.containers": ("multidict", "tupledict", "tuplelist"),
    "modeling.expressions": ("Column", "Constr", "LinExpr", "Var", "quicksum"),
    "modeling.matrices": ("MConstr", "MLinExpr", "MVar"),
    "modeling.model": ("Model", "read"),
    "modeling.solution": ("BasisStatus",),
}

if TYPE_CHECKING:
    from .matrix_model import milp as milp
    from .modeling.constants import GRB as GRB
    from .modeling.containers import multidict as multidict
    from .modeling.containers import tupledict as tupledict
    from .modeling.containers import tuplelist as tuplelist
    from .modeling.expressions import Column as Column
    from .modeling.expressions import Constr as Constr
    from .modeling.expressions import LinExpr as LinExpr
    from .modeling.expressions import Var as Var
    from .modeling.expressions import quicksum as quicksum
    from .modeling.matrices import MConstr as MConstr
    from .modeling.matrices import MLinExpr as MLinExpr
    from .modeling.matrices import MVar as MVar
    from .modeling.model import Model as Model
    from .modeling.model import read as read
    from .modeling.solution import BasisStatus as BasisStatus
else:

    def __getattr__(name: str) -> object:
        for module, names in LAZY_NAMES.items():
            if name in names:
                globals()[name] = getattr(import_module(f".{module}", __name__), name)
                return globals()[name]
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
