"""The clients of the scenario `users`: those of `mixed`, and two submitters who run one
script, and so use the same request ids.

Each submits a base job and scenarios that start from its final plan, and deletes the base job as
soon as that has ended. A scenario has no running time, so its result is the start that it got.
"""

import itertools
import random
from contextlib import suppress
from dataclasses import asdict, replace
from functools import partial

from .client import HttpClient, qualify_request_id
from .client_pool import ACTIVE_STATUSES
from .history import JsonObject, Operation
from .models import ModelSpec
from .workload import Workload

USER_NAMES = ("first-planner", "second-planner")
SCENARIO_COUNT = 6
MIN_ROUND_COUNT = 3
#: The users' jobs go before the long ones.
PRIORITY = 2


class UsersWorkload(Workload):
    def start(self, addresses: list[str]) -> None:
        super().start(addresses)
        self._round_counts = dict.fromkeys(USER_NAMES, 0)
        self._user_clients: dict[str, HttpClient] = {}
        for user in USER_NAMES:
            self._owner_threads.append(self._start_client(user, partial(self._run_rounds, user)))
            self._warm_families.add(user)

    def drain(self) -> None:
        def is_covered() -> bool:
            return min(self._round_counts.values()) >= MIN_ROUND_COUNT

        self.expect("availability", "each user has checked several rounds", is_covered)
        super().drain()

    def _send_as_user(
        self,
        user: str,
        generator: random.Random,
        kind: str,
        job_id: str | None = None,
        request: JsonObject | None = None,
        request_id: str | None = None,
    ) -> Operation:
        """Repeats the request until it has its outcome, with a new token after an override."""
        while not self._is_stopped.is_set():
            if user in self._user_clients:
                address = generator.choice(self._addresses)
                operation = self._user_clients[user].send(
                    address, kind, job_id, request, request_id
                )
                if request:
                    options = request["options"]
                    qualified_id = qualify_request_id(user, options["request_id"])
                    recorded = request | {"options": options | {"request_id": qualified_id}}
                    operation = replace(operation, request=recorded)
                if operation.outcome == "unauthorized":
                    self._user_clients.pop(user).close()
                elif self._record(operation).outcome in (
                    "ok",
                    "unknown_job",
                    "conflict",
                    "forbidden",
                ):
                    return operation
            elif credentials := self._create_credentials(user, "submitter"):
                self._user_clients[user] = HttpClient(credentials)
            self._is_stopped.wait(0.1)
        raise InterruptedError

    def _run_rounds(self, user: str, generator: random.Random, _: HttpClient) -> None:
        with suppress(InterruptedError):
            for number in itertools.takewhile(
                lambda _: not self._is_draining.is_set(), itertools.count()
            ):
                self._run_round(user, generator, number)
                self._round_counts[user] += 1
                self._is_draining.wait(0.3)
        if client := self._user_clients.pop(user, None):
            client.close()

    def _run_round(self, user: str, generator: random.Random, number: int) -> None:
        """The ids and the model depend only on `number`, and not on `user`."""
        send = partial(self._send_as_user, user, generator)
        prefix = f"{self._request_prefix}-round-{number}"
        model = asdict(ModelSpec("blocks", 14, self._seed + number))

        def write_job(
            name: str, kind: str, job_id: str | None, request: JsonObject | None
        ) -> Operation:
            operation = send(kind, job_id, request, f"{prefix}-{kind}-{name}")
            is_own = operation.outcome == "ok" and all(
                job["owner"] == user for job in operation.jobs
            )
            description = f"{operation.describe()} of {user} succeeds for a job of that user"
            self._recorder.record_check("request_id", description, is_own)
            if not is_own:
                raise InterruptedError
            return operation

        def submit_job(name: str, **options: object) -> str:
            options |= {"request_id": f"{prefix}-{name}", "priority": PRIORITY}
            operation = write_job(name, "submit", None, {"model": model, "options": options})
            return str(operation.jobs[0]["job_id"])

        def wait_for_end(job_id: str) -> JsonObject:
            while (job := send("status", job_id).jobs[0])["status"] in ACTIVE_STATUSES:
                self._is_stopped.wait(0.005)
            return job

        # Until it is cancelled, this job keeps the base job queued and without a solution.
        gate_request = {"request_id": f"{prefix}-gate", "count": True, "max_threads": 1}
        gate_model = asdict(ModelSpec("count", 70, 1))
        gate = write_job("gate", "submit", None, {"model": gate_model, "options": gate_request})
        gate_id = gate.jobs[0]["job_id"]
        base_id = submit_job("base", after=gate_id)
        scenario_ids: list[str] = []
        for index in range(SCENARIO_COUNT):
            # Every second scenario waits for the previous one, and so reads the plan later.
            after = scenario_ids[-1] if index % 2 else base_id
            scenario_ids.append(
                submit_job(f"scenario-{index}", after=after, start_job=base_id, time_limit=0)
            )
        write_job("gate", "cancel", gate_id, None)
        objective = wait_for_end(base_id)["objective"]
        write_job("base", "delete", base_id, None)
        for job in map(wait_for_end, scenario_ids):
            start = (job["start"], job["objective"])
            description = (
                f"job {job['job_id']} starts from {objective} of job {base_id}, got {start}"
            )
            self._recorder.record_check("start", description, start == ("accepted", objective))
        for index, job_id in enumerate([gate_id, *scenario_ids]):
            write_job(f"job-{index}", "delete", job_id, None)
