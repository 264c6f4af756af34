"""The constants of gurobipy."""

from typing import Final


class NameNamespace:
    """Each attribute is its own name, as in `GRB.Attr.X`. The user of the name validates it."""

    def __getattr__(self, name: str) -> str:
        if name.startswith("_"):
            raise AttributeError(name)
        return name


class Status:
    LOADED: Final = 1
    OPTIMAL: Final = 2
    INFEASIBLE: Final = 3
    INF_OR_UNBD: Final = 4
    UNBOUNDED: Final = 5
    CUTOFF: Final = 6
    TIME_LIMIT: Final = 9
    INTERRUPTED: Final = 11
    NUMERIC: Final = 12
    SUBOPTIMAL: Final = 13
    INPROGRESS: Final = 14


class Callback:
    MIPSOL: Final = 4
    MIPSOL_OBJ: Final = 4002
    MIPSOL_OBJBST: Final = 4003
    MIPSOL_OBJBND: Final = 4004
    MIPSOL_NODCNT: Final = 4005
    RUNTIME: Final = 6002
    # No callback is made at these points, but programs compare `where` with them.
    POLLING: Final = 0
    PRESOLVE: Final = 1
    SIMPLEX: Final = 2
    MIP: Final = 3
    MIPNODE: Final = 5
    MESSAGE: Final = 6


class GRB(Status):
    INFINITY: Final = 1e100
    UNDEFINED: Final = 1e101
    MINIMIZE: Final = 1
    MAXIMIZE: Final = -1
    CONTINUOUS: Final = "C"
    BINARY: Final = "B"
    INTEGER: Final = "I"
    SEMICONT: Final = "S"
    SEMIINT: Final = "N"
    LESS_EQUAL: Final = "<"
    GREATER_EQUAL: Final = ">"
    EQUAL: Final = "="
    SOS_TYPE1: Final = 1
    SOS_TYPE2: Final = 2
    BASIC: Final = 0
    NONBASIC_LOWER: Final = -1
    NONBASIC_UPPER: Final = -2
    SUPERBASIC: Final = -3
    Attr: Final = NameNamespace()
    Param: Final = NameNamespace()
    Status: Final = Status
    Callback: Final = Callback


STATUS_CODES = {
    "queued": GRB.INPROGRESS,
    "running": GRB.INPROGRESS,
    "optimal": GRB.OPTIMAL,
    # As in Gurobi, this means optimal within the requested gap.
    "gap_limit": GRB.OPTIMAL,
    "counted": GRB.OPTIMAL,
    "larger_gap_limit": GRB.SUBOPTIMAL,
    "unverified": GRB.SUBOPTIMAL,
    "infeasible": GRB.INFEASIBLE,
    "infeasible_or_unbounded": GRB.INF_OR_UNBD,
    "unbounded": GRB.UNBOUNDED,
    "cutoff": GRB.CUTOFF,
    "time_limit": GRB.TIME_LIMIT,
    "cancelled": GRB.INTERRUPTED,
    "failed": GRB.NUMERIC,
}
