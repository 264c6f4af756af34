"""Reports the better solutions of a solve to a function, which may stop the solve."""

from collections.abc import Callable

from .solution_order import may_have_better_solution
from .types import JobStatus, Result

SolutionCallback = Callable[[Result], object]


class Monitor:
    def __init__(self, on_solution: SolutionCallback | None = None) -> None:
        self.on_solution = on_solution
        self.is_stop_requested = False
        # The beginnings of the warnings that do not apply to this caller.
        self.hidden_warnings: tuple[str, ...] = ()
        self._last_job: JobStatus | None = None

    def request_stop(self) -> None:
        """Any thread may call this. The solve stops at its next status."""
        self.is_stop_requested = True

    def needs_solution(self, job: JobStatus) -> bool:
        return self.on_solution is not None and may_have_better_solution(job, self._last_job)

    def report_solution(self, result: Result) -> None:
        if self.on_solution is not None and self.needs_solution(result.job):
            self._last_job = result.job
            if self.on_solution(result):
                self.request_stop()
