"""The clients of the scenario `plans`: those of `mixed`, and users of jobs with three levels.

The users add starts at random times, and check that each fetched plan is no worse than every plan
that was fetched, and every start that was accepted, before its request. The history gets their
verdicts, but not their operations, because these jobs have no oracle.
"""

import random
from dataclasses import dataclass

from .client import HttpClient
from .client_pool import ACTIVE_STATUSES
from .history import JsonObject, Operation
from .plan_order_model import PlanOrderModel, Values, is_worse
from .workload import Workload

USER_COUNT = 3
FIRST_CHANGE_COUNT = 30
#: Each level gets a share of this limit, and a resume extends it by a random part of it.
TIME_LIMIT_SECONDS = 3.0
RESUME_PROBABILITY = 0.5


@dataclass
class PlanJob:
    job_id: str
    best_levels: list[float]
    source: str


def format_plan(values: Values) -> str:
    return "=obj= 0\n" + "".join(f"{name} {value!r}\n" for name, value in values.items() if value)


def parse_plan(text: str) -> Values:
    return {name: float(value) for name, value in map(str.split, text.splitlines()[1:])}


class PlanOrderWorkload(Workload):
    #: While this is false, a worse plan is no violation, and becomes the one to compare with.
    has_plan_order = True

    def start(self, addresses: list[str]) -> None:
        self._model = PlanOrderModel(self._seed)
        self._model_path = self._output_directory / "plan-order.lp"
        self._model_path.write_text(self._model.format_lp())
        self._plan_job: PlanJob | None = None
        self._fetched_level_indices: set[int] = set()
        self._start_count = 0
        super().start(addresses)
        self._start_loop("planner", self._continue_job, 0.2)
        for index in range(USER_COUNT):
            self._start_loop(f"plan-reader-{index}", self._check_plan, 0.05)
        self._start_loop("plan-writer", self._add_start, 0.25)

    def drain(self) -> None:
        def is_covered() -> bool:
            return {0, 2} <= self._fetched_level_indices and self._start_count >= 10

        description = "starts were accepted, and plans were fetched at the first and last level"
        self.expect("availability", description, is_covered, timeout_seconds=300)
        super().drain()

    def _send_unrecorded(
        self,
        generator: random.Random,
        client: HttpClient,
        kind: str,
        job_id: str | None = None,
        request: JsonObject | None = None,
    ) -> Operation:
        return client.send(generator.choice(self._addresses), kind, job_id, request)

    def _continue_job(self, generator: random.Random, client: HttpClient) -> None:
        """Resumes the job once it has stopped, or submits the next one."""
        if self._plan_job:
            job_id = self._plan_job.job_id
            jobs = self._send_unrecorded(generator, client, "status", job_id).jobs
            if not jobs or jobs[0]["status"] in ACTIVE_STATUSES:
                return
            self._recorder.record_check(
                "P1",
                f"job {job_id} stops by its time limit: {jobs[0]}",
                jobs[0]["status"] == "time_limit",
            )
            if generator.random() < RESUME_PROBABILITY:
                limit = jobs[0]["elapsed_seconds"] + generator.uniform(0.3, 2) * TIME_LIMIT_SECONDS
                self._send_unrecorded(generator, client, "resume", job_id, {"time_limit": limit})
                return
        values = self._model.draw_plan(generator, FIRST_CHANGE_COUNT)
        request = {
            "model": {"path": str(self._model_path)},
            "options": {"time_limit": TIME_LIMIT_SECONDS},
            "start": format_plan(values),
        }
        for job in self._send_unrecorded(generator, client, "submit", None, request).jobs:
            self._plan_job = PlanJob(
                job["job_id"], self._model.evaluate_levels(values), "its start"
            )

    def _add_start(self, generator: random.Random, client: HttpClient) -> None:
        if job := self._plan_job:
            values = self._model.draw_plan(generator, round(job.best_levels[1]))
            request = {"start": format_plan(values)}
            operation = self._send_unrecorded(generator, client, "update", job.job_id, request)
            if operation.outcome == "ok":
                self._start_count += 1
                self._acknowledge_plan(job, self._model.evaluate_levels(values), operation)

    def _check_plan(self, generator: random.Random, client: HttpClient) -> None:
        if not (job := self._plan_job):
            return
        with self._lock:
            best_levels, source, is_checked = job.best_levels, job.source, self.has_plan_order
        operation = self._send_unrecorded(generator, client, "solution", job.job_id)
        if operation.outcome == "no_solution":
            self._recorder.record_check("P2", f"{operation.describe()} has a plan", False)
        if operation.outcome != "ok" or not operation.text:
            return
        levels = self._model.evaluate_levels(parse_plan(operation.text))
        if is_checked and is_worse(levels, best_levels):
            description = (
                f"{levels} of {operation.describe()} is no worse than {best_levels} of {source}"
            )
            self._recorder.record_check("P2", description, False)
        self._acknowledge_plan(job, levels, operation)
        is_current = [level["is_current"] for level in operation.jobs[0]["levels"]]
        self._fetched_level_indices.add(is_current.index(True))

    def _acknowledge_plan(self, job: PlanJob, levels: list[float], operation: Operation) -> None:
        with self._lock:
            if is_worse(job.best_levels, levels) or not self.has_plan_order:
                job.best_levels, job.source = levels, operation.describe()
