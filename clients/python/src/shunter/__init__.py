"""Python interface of the Shunter MIP solver.

`solve` runs one model on this machine or on a cluster. `Client` gives full control of a cluster's
jobs. The modules `shunter.pulp` and `shunter.pyomo` hold the plugins for those libraries,
and `milp` replaces `scipy.optimize.milp`.
"""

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

if TYPE_CHECKING:
    from .matrix_model import milp as milp
else:

    def __getattr__(name: str) -> object:
        """Import `milp` at its first use, because only it needs SciPy."""
        if name != "milp":
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        from .matrix_model import milp

        return milp
