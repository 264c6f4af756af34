"""Python interface of the Shunter MIP solver.

`solve` runs one model on this machine or on a cluster. `Client` gives full control of a cluster's
jobs. The modules `shunter.pulp` and `shunter.pyomo` hold the plugins for those libraries.
"""

from .client import Client
from .errors import NoQuorumError, NoSolutionError, OutcomeUnknownError, ShunterError
from .solver import solve
from .types import (
    JobOptions,
    JobState,
    JobStatus,
    JobUpdate,
    LevelStatus,
    PlanSummary,
    Result,
    ViolatedRow,
)

__all__ = [
    "Client",
    "JobOptions",
    "JobState",
    "JobStatus",
    "JobUpdate",
    "LevelStatus",
    "NoQuorumError",
    "NoSolutionError",
    "OutcomeUnknownError",
    "PlanSummary",
    "Result",
    "ShunterError",
    "ViolatedRow",
    "solve",
]
