"""The PuLP plugin: `problem.solve(shunter.pulp.Shunter())`."""

import tempfile
from pathlib import Path
from typing import Any

import pulp

from .errors import ShunterError
from .solver import find_binary, solve
from .types import Result, StrPath

# PuLP's own plugins report a reached gap as optimal. Here, only `sol_status` says "proven".
STATUS_BY_STATE = {
    "optimal": (pulp.LpStatusOptimal, pulp.LpSolutionOptimal),
    "gap_limit": (pulp.LpStatusOptimal, pulp.LpSolutionIntegerFeasible),
    "infeasible": (pulp.LpStatusInfeasible, pulp.LpSolutionInfeasible),
    "unbounded": (pulp.LpStatusUnbounded, pulp.LpSolutionUnbounded),
    "infeasible_or_unbounded": (pulp.LpStatusUndefined, pulp.LpSolutionNoSolutionFound),
}


class Shunter(pulp.LpSolver):  # type: ignore[misc]
    """Solves PuLP problems on this machine, or on `cluster`.

    The named parameters have PuLP's usual meanings. `options` are those of `shunter.solve`.
    After a solve, `result` holds the bound, the gap and the other status fields.
    """

    name = "Shunter"

    def __init__(
        self,
        mip: bool = True,
        msg: bool = True,
        timeLimit: float | None = None,
        gapRel: float | None = None,
        warmStart: bool = False,
        cluster: StrPath | None = None,
        **options: Any,
    ) -> None:
        super().__init__(mip=mip, msg=msg, timeLimit=timeLimit)
        self.warm_start = warmStart
        self.solve_options = {"gap": gapRel, "cluster": cluster, **options}
        self.result: Result | None = None

    def available(self) -> bool:
        return self.solve_options["cluster"] is not None or find_binary() is not None

    def actualSolve(self, lp: pulp.LpProblem) -> int:
        options = {"time_limit": self.timeLimit, "verbose": self.msg, **self.solve_options}
        with tempfile.TemporaryDirectory(prefix="shunter-") as directory:
            model_file = Path(directory, "model.mps")
            variables = write_model(lp, model_file, self.mip)
            start = {item.name: item.varValue for item in variables if item.varValue is not None}
            if self.warm_start and start:
                options["start"] = start
            try:
                self.result = solve(model_file, **options)
            except ShunterError as error:
                raise pulp.PulpSolverError(error.message) from error
        job, values = self.result.job, self.result.values
        if job.status == "failed" and values is None:
            raise pulp.PulpSolverError(f"job {job.job_id} failed: {job.detail}")
        for variable in variables:
            variable.varValue = None if values is None else values.get(variable.name, 0.0)
        has_solution = values is not None
        found = pulp.LpSolutionIntegerFeasible if has_solution else pulp.LpSolutionNoSolutionFound
        lp.assignStatus(*STATUS_BY_STATE.get(job.status, (pulp.LpStatusNotSolved, found)))
        return int(lp.status)


def write_model(problem: pulp.LpProblem, model_file: Path, is_mip: bool) -> list[pulp.LpVariable]:
    """Write `problem` as MPS, and return its variables."""
    # PuLP's MPS writer would drop the sets silently.
    if problem.sos1 or problem.sos2:
        raise pulp.PulpSolverError("Shunter does not support SOS constraints")
    problem.checkDuplicateVars()
    variables = problem.writeMPS(str(model_file), mip=is_mip, with_objsense=True)
    # It also omits the objective constant, on which the relative gap depends.
    if problem.objective is not None and problem.objective.constant:
        entry = (
            f"    RHS  {problem.objective.name or 'OBJ'}  {-float(problem.objective.constant)!r}"
        )
        model_file.write_text(model_file.read_text().replace("\nRHS\n", f"\nRHS\n{entry}\n", 1))
    return list(variables)
