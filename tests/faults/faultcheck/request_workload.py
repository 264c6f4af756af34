"""The clients of the scenario `requests`: jobs with starts, fixings, penalties and logical
constraints, whose writes are lost, duplicated and delayed.

Each job has one owner, which therefore knows what its options must be. Another client keeps a
counting job in the queue, so that the small jobs stay active while they are changed.
"""

import math
import random
from collections import Counter
from contextlib import suppress
from dataclasses import asdict
from functools import partial

from .client import REQUEST_TIMEOUT_SECONDS, HttpClient
from .history import WRITE_KINDS, JsonObject, Operation, get_time
from .models import ModelSpec
from .plan_models import RELAXED_ROW_PATTERN, PlanModel, PlanSpec, create_plan_model
from .unreliable_writer import DELIVERY_FAULTS, UnreliableWriter
from .workload import Workload

OWNER_COUNT = 4
BLOCKING_MODEL = ModelSpec("count", 70, 1)
BLOCKING_SECONDS = 0.7
FUTURE_DEADLINE, PAST_DEADLINE = "2999-01-01T00:00:00Z", "2001-01-01T00:00:00Z"


class RequestWorkload(Workload):
    def start(self, addresses: list[str]) -> None:
        self._write_counts = Counter[str]()
        self._last_timeout_times: dict[str, float] = {}
        self._write_expectation_start = math.inf
        for address in addresses:
            self.add_address(address)
        self._owner_threads.append(self._start_client("blocker", self._block_queue))
        for name in (f"planner-{index}" for index in range(OWNER_COUNT)):
            self._owner_threads.append(self._start_client(name, partial(self._own_plans, name)))

    def warm_up(self) -> None:
        self.expect_progress("before the first fault")

    def drain(self) -> None:
        def is_covered() -> bool:
            return min(self._write_counts[kind] for kind in WRITE_KINDS) >= 2 * len(DELIVERY_FAULTS)

        self.expect("availability", "each kind of write has met each fault", is_covered)
        super().drain()

    def expect_write(self, situation: str) -> None:
        self._write_expectation_start = get_time()
        super().expect_write(situation)
        self._write_expectation_start = math.inf

    def _record(self, operation: Operation) -> Operation:
        if operation.end - operation.start >= REQUEST_TIMEOUT_SECONDS:
            self._last_timeout_times[operation.address] = operation.end
        return super()._record(operation)

    def _list_target_addresses(self) -> list[str]:
        """Omits an address at which a request has timed out during the current `expect_write`.

        Each client reads several times between two writes, so a paused replica could otherwise
        block all clients before any of them sends a write to the majority.
        """
        return [
            address
            for address in self._addresses
            if self._last_timeout_times.get(address, 0.0) < self._write_expectation_start
        ] or self._addresses

    def _block_queue(self, generator: random.Random, client: HttpClient) -> None:
        send = partial(self._send, generator, client)
        while not self._is_draining.is_set():
            request = self._create_request(BLOCKING_MODEL, count=True)
            if submit := self._send_until_answered(partial(send, "submit", None, request)):
                self._follow_job(
                    submit.jobs[0]["job_id"],
                    send,
                    lambda job: job["elapsed_seconds"] > BLOCKING_SECONDS,
                )

    def _own_plans(self, name: str, generator: random.Random, client: HttpClient) -> None:
        with suppress(InterruptedError):
            while not self._is_draining.is_set():
                self._run_job(name, generator, client)

    def _draw_submit(self, generator: random.Random) -> tuple[PlanModel, JsonObject]:
        spec = PlanSpec(
            plan_seed=self._seed * 1000 + generator.randrange(2),
            block_count=generator.choice([4, 25]),
            has_fixings=generator.random() < 0.5,
            row_penalty=generator.choice([None, 7, 1_000_000]),
            change_penalty=generator.choice([None, 0, 25]),
        )
        model = create_plan_model(spec)
        options: JsonObject = {"format": "lp", "deadline": FUTURE_DEADLINE}
        options["request_id"] = f"{self._request_prefix}-{next(self._unique_numbers)}"
        request: JsonObject = {"model": asdict(spec), "options": options}
        if spec.has_fixings:
            request["fix"] = model.format_fixings()
        if spec.row_penalty:
            options["relax_rows"] = [f"{RELAXED_ROW_PATTERN}={spec.row_penalty}"]
        if spec.change_penalty is not None:
            options["change_penalty"] = spec.change_penalty
            request["start"] = model.format_plan(model.reference)
        return model, request

    def _draw_change(self, generator: random.Random, model: PlanModel) -> JsonObject:
        change: JsonObject = {"time_limit": 1_000_000 + next(self._unique_numbers)}
        if generator.random() < 0.4:
            plan = model.minimize(lambda block, point: generator.random())
            change["start"] = model.format_plan(generator.choice([plan, plan, model.optimum]))
        return change

    def _run_job(self, name: str, generator: random.Random, client: HttpClient) -> None:
        send = partial(self._send, generator, client)
        writer = UnreliableWriter(
            self._credentials,
            self._list_target_addresses,
            self._record,
            self._recorder,
            self._is_stopped,
            self._write_counts,
        )
        model, request = self._draw_submit(generator)
        if not (jobs := writer.send_write("submit", None, request).jobs):
            return
        job_id = self._long_job_ids[name] = jobs[0]["job_id"]

        def read_settings() -> list[tuple[bool, float]]:
            read: Operation | None = self._send_until_answered(partial(send, "status", job_id))
            if read is None:
                raise InterruptedError
            return [(job["status"] == "cancelled", job["time_limit"]) for job in read.jobs]

        def deliver_late_attempts(count: int) -> None:
            for write, answer in generator.sample(writer.answered_writes, count):
                before = read_settings()
                writer.deliver_late(write, answer)
                after = read_settings()
                description = f"a late {write.kind} leaves job {job_id} at {before}, got {after}"
                self._recorder.record_check("request_id", description, before == after)

        for _ in range(generator.randint(0, 3)):
            for kind in generator.choice([["update"], ["cancel", "resume"]]):
                change = {} if kind == "cancel" else self._draw_change(generator, model)
                writer.send_write(kind, job_id, change)
                deliver_late_attempts(1)
        if generator.random() < 0.3:
            change = {"deadline": PAST_DEADLINE, "start": model.format_plan(model.optimum)}
            writer.send_write("update", job_id, change)
        elif generator.random() < 0.3:
            # It is refused while the job is active, and has to stay refused afterwards.
            writer.send_write("delete", job_id, {})
        self._follow_job(job_id, send)
        self._send_until_answered(partial(send, "solution", job_id))
        if generator.random() < 0.7:
            writer.send_write("delete", job_id, {})
        deliver_late_attempts(len(writer.answered_writes))
