"""Concurrent clients that keep a cluster busy and record everything that they send and receive.

Two clients each own one long job at a time, so that one job runs while the other is queued. Each
adapts its model size until a job takes `job_search_seconds` of thread time, on any machine and
build. A third owner submits the large and medium models in turn, if any. The other clients
read, update, cancel, resume, submit and delete.
"""

import itertools
import json
import math
import random
import threading
import time
from collections.abc import Callable
from dataclasses import asdict, dataclass
from functools import partial
from pathlib import Path

from .client import CommandClient, Credentials, HttpClient
from .client_pool import ACTIVE_STATUSES, ClientPool
from .history import JsonObject, Operation, Recorder, get_time
from .large_jobs import LargeJobWatcher
from .large_models import LargeModel
from .models import ModelSpec, create_model, get_answer, is_counting

#: After this long without faults, jobs that are still making progress are cancelled.
DRAIN_SECONDS = 120.0
WARM_UP_TIMEOUT_SECONDS = 15.0
LARGE_FAMILY = "large"
RETAINED_JOB_COUNT = 40
#: Per family: the first item count, and the items that roughly double the search time.
MODEL_SIZES = {
    "count": (18, 1),
    "count_cutoff": (18, 1),
    "blocks": (30, 3),
    "mixed": (30, 3),
    "sparse": (30, 4),
    "levels": (30, 3),
    "levels_with_tolerance": (30, 3),
}


@dataclass(frozen=True)
class WorkloadOptions:
    seed: int
    credentials: Credentials
    output_directory: Path
    job_search_seconds: float
    command_client: CommandClient | None = None
    large_models: tuple[LargeModel, ...] = ()
    should_delete_old_jobs: bool = False


class Workload(ClientPool):
    def __init__(self, options: WorkloadOptions, recorder: Recorder, first_number: int = 1) -> None:
        super().__init__(options.seed, options.credentials, options.output_directory, recorder)
        self._options = options
        self._unique_numbers = itertools.count(first_number)
        self._owner_threads: list[threading.Thread] = []
        self._long_job_ids: dict[str, str] = {}
        self._short_job_ids: list[str] = []
        self._warm_families: set[str] = set()
        # The prefix keeps request ids unique if a cluster serves several runs.
        self._request_prefix = f"{options.seed}-{time.time_ns():x}"
        self._should_cancel = threading.Event()

    def start(self, addresses: list[str]) -> None:
        for address in addresses:
            self.add_address(address)
        generator = random.Random(f"families-{self._options.seed}")
        for family in self._choose_families(generator):
            thread = self._start_client(family, partial(self._own_jobs, family))
            self._owner_threads.append(thread)
        if self._options.should_delete_old_jobs:
            self._start_loop("deleter", self._delete_old_jobs, 3.0)
        for index in range(2):
            self._start_loop(f"updater-{index}", self._update_job, 0.1)
        self._start_loop("submitter", self._submit_short_job, 0.6)
        self._start_loop("operator", self._interrupt_job, 10.0)
        self._start_loop("auditor", self._export_running_audit, 4.0)
        if self._options.command_client:
            self._start_loop("command", self._run_command, 0.7)
            self._start_loop("waiter", self._wait_for_job, 0.5)

    def add_address(self, address: str) -> None:
        """Starts a reader for `address` alone, so that a cut-off replica is always being asked."""
        self._addresses.append(address)
        self._start_client(f"reader-{address}", partial(self._read_replica, address))

    def remove_address(self, address: str) -> None:
        """Stops all requests to a removed replica whose process has ended for good."""
        self._addresses = [other for other in self._addresses if other != address]

    def warm_up(self) -> None:
        """Waits until both owners have a long job, so that the faults do not hit trivial ones.

        The large jobs start only then, since the others would wait behind them.
        """
        self.expect_progress("before the first fault")
        deadline = get_time() + WARM_UP_TIMEOUT_SECONDS
        while len(self._warm_families) < len(self._owner_threads) and get_time() < deadline:
            time.sleep(0.05)
        if self._options.large_models:
            self._owner_threads.append(self._start_client(LARGE_FAMILY, self._own_large_jobs))

    def drain(self) -> None:
        """Waits until all jobs have ended, and reads the final state. The faults must be over."""
        self._is_draining.set()
        cancel_time, client = get_time() + DRAIN_SECONDS, HttpClient(self._options.credentials)
        generator = random.Random(self._options.seed)

        def is_finished() -> bool:
            if any(thread.is_alive() for thread in self._owner_threads):
                return False
            operation = self._send(generator, client, "list")
            statuses = {job["status"] for job in operation.jobs}
            return operation.outcome == "ok" and statuses.isdisjoint(ACTIVE_STATUSES)

        def has_advanced(count: int) -> bool:
            return self._progress_count > count or is_finished()

        while not is_finished():
            if get_time() > cancel_time:
                self._should_cancel.set()
            condition = partial(has_advanced, self._progress_count)
            self.expect("resumption", "the jobs advance to their end after the faults", condition)
            time.sleep(0.1)
        self._recorder.record_check("resumption", "all jobs have ended", True)
        client.close()

    def stop(self) -> None:
        if self._options.command_client:
            self._options.command_client.close()
        super().stop()

    def _choose_families(self, generator: random.Random) -> list[str]:
        count_family = generator.choice(["count", "count", "count_cutoff"])
        return [count_family, generator.choice(["blocks", "mixed", "sparse"])]

    def _create_credentials(self, user: str, role: str) -> Credentials | None:
        assert self._options.command_client
        result = self._options.command_client.run("token", "create", "--user", user, "--role", role)
        if result.returncode != 0:
            return None
        return Credentials(self._credentials.context, json.loads(result.stdout)["token"])

    def _choose_long_job(self, generator: random.Random) -> str | None:
        job_ids = list(self._long_job_ids.values())
        return generator.choice(job_ids) if job_ids else None

    def _is_large_job(self, job_id: str) -> bool:
        """Only the owner fetches a large job's solutions and export, which take megabytes."""
        return job_id == self._long_job_ids.get(LARGE_FAMILY)

    def _create_request(self, model: ModelSpec | LargeModel, **options: object) -> JsonObject:
        request_id = f"{self._request_prefix}-{next(self._unique_numbers)}"
        fields = asdict(model) if isinstance(model, ModelSpec) else model.describe()
        return {"model": fields, "options": {"request_id": request_id, **options}}

    def _create_long_request(self, generator: random.Random, spec: ModelSpec) -> JsonObject:
        request = self._create_request(spec, audit=True, seed=generator.randrange(1000))
        model = create_model(spec)
        if is_counting(spec.family):
            request["options"]["count"] = True
        elif not model.first_profits and generator.random() < 0.2:
            request["options"]["gap"] = 0.001
        if model.minimum_profit is not None:
            request["options"]["cutoff"] = model.to_objective(model.minimum_profit)
        return request

    def _own_jobs(self, family: str, generator: random.Random, client: HttpClient) -> None:
        item_count, doubling_item_count = MODEL_SIZES[family]
        send = partial(self._send, generator, client)
        while not self._is_draining.is_set():
            # Few distinct orders make some jobs repeat the exact model of an earlier one.
            spec = ModelSpec(family, item_count, self._options.seed, generator.randrange(6))
            request = self._create_long_request(generator, spec)
            submit = self._send_until_answered(partial(send, "submit", None, request))
            if submit is None:
                return
            job_id = self._long_job_ids[family] = submit.jobs[0]["job_id"]
            job = self._follow_job(job_id, send)
            if job is None:
                continue
            self._send_until_answered(partial(send, "solution", job_id))
            self._send_until_answered(partial(send, "audit", job_id))
            ratio = self._options.job_search_seconds / max(job["search_seconds"], 0.001)
            if ratio < 16:
                self._warm_families.add(family)
            doubling_count = max(-2, min(3, int(math.log2(ratio))))
            item_count = max(
                MODEL_SIZES[family][0], item_count + doubling_count * doubling_item_count
            )

    def _own_large_jobs(self, generator: random.Random, client: HttpClient) -> None:
        send, models = partial(self._send, generator, client), self._options.large_models
        index = generator.randrange(len(models))
        while not self._is_draining.is_set():
            index += 1
            model = models[index % len(models)]
            request = self._create_large_request(generator, model)
            submit = self._send_until_answered(partial(send, "submit", None, request))
            if submit is None:
                return
            job_id = self._long_job_ids[LARGE_FAMILY] = submit.jobs[0]["job_id"]
            watcher = LargeJobWatcher(request, model.solution, generator, send, self._recorder)
            if self._follow_job(job_id, send, watcher.should_cancel):
                self._send_until_answered(partial(send, "solution", job_id))
                self._send_until_answered(partial(send, "audit", job_id))

    def _create_large_request(self, generator: random.Random, model: LargeModel) -> JsonObject:
        """A start or a cutoff at the reference lets the workers fix the most variables."""
        request = self._create_request(model, audit=True, seed=generator.randrange(1000))
        if model.decomposition:
            request["decomposition"] = model.decomposition
        match generator.choice(["plain", "plain", "plain", "start", "cutoff", "gap"]):
            case "start":
                request["start"] = model.solution
            case "cutoff":
                request["options"]["cutoff"] = model.objective
            case "gap":
                request["options"]["gap"] = 0.001
        return request

    def _follow_job(
        self,
        job_id: str,
        send: Callable[..., Operation],
        should_cancel: Callable[[JsonObject], bool] = lambda job: False,
    ) -> JsonObject | None:
        """Returns the job's last status, or None if the job is lost or the run has stopped."""
        is_cancelling = False
        while True:
            operation = self._send_until_answered(partial(send, "status", job_id))
            if operation is None or not operation.jobs:
                return None
            job = operation.jobs[0]
            is_cancelling = is_cancelling or should_cancel(job) or self._should_cancel.is_set()
            if job["status"] == "cancelled" and not is_cancelling:
                send("resume", job_id)
            elif job["status"] not in ACTIVE_STATUSES:
                return job
            elif is_cancelling:
                send("cancel", job_id)
            self._is_stopped.wait(0.05)

    def _read_replica(self, address: str, generator: random.Random, client: HttpClient) -> None:
        while not self._is_stopped.wait(generator.uniform(0, 0.12)) and address in self._addresses:
            kind = generator.choices(["status", "solution", "list"], [30, 10, 1])[0]
            job_id = self._choose_long_job(generator)
            if self._short_job_ids and generator.random() < 0.25:
                job_id = generator.choice(self._short_job_ids[-3:])
            if kind == "list" or job_id is None:
                kind, job_id = "list", None
            elif self._is_large_job(job_id):
                kind = "status"
            self._record(client.send(address, kind, job_id))

    def _update_job(self, generator: random.Random, client: HttpClient) -> None:
        if job_id := self._choose_long_job(generator):
            self._write_register(generator, client, job_id)

    def _interrupt_job(self, generator: random.Random, client: HttpClient) -> None:
        """Cancels a long job, which its owner then resumes."""
        if job_id := self._choose_long_job(generator):
            self._send(generator, client, "cancel", job_id)

    def _export_running_audit(self, generator: random.Random, client: HttpClient) -> None:
        if (job_id := self._choose_long_job(generator)) and not self._is_large_job(job_id):
            self._send(generator, client, "audit", job_id)

    def _delete_old_jobs(self, generator: random.Random, client: HttpClient) -> None:
        for job in self._send(generator, client, "list").jobs[:-RETAINED_JOB_COUNT]:
            is_owned = job["job_id"] in self._long_job_ids.values()
            if job["status"] not in ACTIVE_STATUSES and not is_owned:
                self._send(generator, client, "delete", job["job_id"])

    def _submit_short_job(self, generator: random.Random, client: HttpClient) -> None:
        spec = ModelSpec("blocks", 14, generator.randrange(1 << 30))
        model, request = create_model(spec), self._create_request(spec)
        if generator.random() < 0.5:
            request["start"] = f"=obj= {model.constant}\n"
        else:
            excess = generator.choice([-50, 0, 1])
            request["options"]["cutoff"] = model.to_objective(get_answer(spec) + excess)
        # A refused request is never repeated here, so that its job must never appear.
        for _ in range(generator.randint(1, 3)):
            operation = self._send(generator, client, "submit", None, request)
            if not operation.may_take_effect:
                return
        if operation.jobs:
            job_id = operation.jobs[0]["job_id"]
            self._short_job_ids.append(job_id)
            for kind in ["cancel", "delete"][: generator.choice([0, 1, 2, 2])]:
                self._send(generator, client, kind, job_id)

    def _run_command(self, generator: random.Random, client: HttpClient) -> None:
        assert self._options.command_client
        kind = generator.choice(["submit", "status", "solution"])
        if kind == "submit":
            request = self._create_request(ModelSpec("blocks", 14, generator.randrange(1 << 30)))
            self._record(self._options.command_client.send(kind, None, request))
        elif job_id := self._choose_long_job(generator):
            self._record(self._options.command_client.send(kind, job_id))

    def _wait_for_job(self, generator: random.Random, client: HttpClient) -> None:
        assert self._options.command_client
        if job_id := self._choose_long_job(generator):
            self._record(self._options.command_client.send("wait", job_id))
