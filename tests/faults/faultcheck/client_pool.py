"""Client threads that share one history, and the waits for what the cluster must do by itself."""

import itertools
import random
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path

from .client import Credentials, HttpClient
from .history import WRITE_KINDS, Expectation, JsonObject, Operation, Recorder, get_time

ACTIVE_STATUSES = ("queued", "running")
#: How long the cluster may take to do something that it promises to do by itself.
LIVENESS_TIMEOUT_SECONDS = 60.0
#: Writers give up early, which leaves requests in flight while they send the next.
WRITER_TIMEOUT_SECONDS = 3.0

ClientFunction = Callable[[random.Random, HttpClient], None]


class LivenessError(Exception):
    """The cluster did not meet an expectation in time. The history has the details."""


class ClientPool:
    def __init__(
        self, seed: int, credentials: Credentials, output_directory: Path, recorder: Recorder
    ) -> None:
        self._seed = seed
        self._credentials = credentials
        self._output_directory = output_directory
        self._recorder = recorder
        self._addresses: list[str] = []
        self._threads: list[threading.Thread] = []
        self._unique_numbers = itertools.count(1)
        self._is_draining = threading.Event()
        self._is_stopped = threading.Event()
        self._lock = threading.Lock()
        self._progress: dict[str, tuple[bool, int]] = {}
        self._last_write_start = 0.0
        self._progress_count = 0

    def expect(
        self,
        promise: str,
        description: str,
        condition: Callable[[], bool],
        timeout_seconds: float = LIVENESS_TIMEOUT_SECONDS,
    ) -> None:
        """Waits for `condition`, records the result, and raises LivenessError on a timeout."""
        start = get_time()
        while not (is_met := condition()) and get_time() - start < timeout_seconds:
            time.sleep(0.05)
        self._recorder.append(Expectation(promise, description, is_met, start, get_time()))
        if not is_met:
            raise LivenessError(description)

    def expect_write(self, situation: str) -> None:
        now = get_time()
        description = f"a write is acknowledged {situation}"
        self.expect("availability", description, lambda: self._last_write_start > now)

    def expect_progress(self, situation: str) -> None:
        count = self._progress_count
        description = f"the search commits progress {situation}"
        self.expect("resumption", description, lambda: self._progress_count > count)

    def stop(self) -> None:
        self._is_draining.set()
        self._is_stopped.set()
        for thread in self._threads:
            thread.join()

    def _start_client(self, name: str, run: ClientFunction) -> threading.Thread:
        def run_client() -> None:
            is_writer = name.startswith(("updater", "submitter", "operator"))
            client = HttpClient(self._credentials, *([WRITER_TIMEOUT_SECONDS] if is_writer else []))
            try:
                run(random.Random(f"{self._seed}-{name}"), client)
            except Exception:
                self._recorder.record_check("harness", traceback.format_exc(), False)
            finally:
                client.close()

        thread = threading.Thread(target=run_client, name=name, daemon=True)
        self._threads.append(thread)
        thread.start()
        return thread

    def _start_loop(self, name: str, step: ClientFunction, mean_gap_seconds: float) -> None:
        def run_loop(generator: random.Random, client: HttpClient) -> None:
            while not self._is_draining.wait(generator.uniform(0, 2 * mean_gap_seconds)):
                step(generator, client)

        self._start_client(name, run_loop)

    def _record(self, operation: Operation) -> Operation:
        if operation.kind == "audit" and operation.outcome == "ok" and operation.text:
            name = f"audit-{operation.job_id}-{next(self._unique_numbers)}.jsonl"
            # A soak run checks the exports meanwhile, and must not see a partial one.
            partial_path = self._output_directory / f"partial-{name}"
            partial_path.write_text(operation.text)
            partial_path.rename(self._output_directory / name)
            operation.text = name
        self._recorder.append(operation)
        with self._lock:
            if operation.outcome == "ok" and operation.kind in WRITE_KINDS:
                self._last_write_start = max(self._last_write_start, operation.start)
            for job in operation.jobs:
                progress = (job["status"] not in (*ACTIVE_STATUSES, "cancelled"), job["node_count"])
                if progress > self._progress.get(job["job_id"], (False, 0)):
                    self._progress[job["job_id"]] = progress
                    self._progress_count += 1
        return operation

    def _send(
        self,
        generator: random.Random,
        client: HttpClient,
        kind: str,
        job_id: str | None = None,
        request: JsonObject | None = None,
    ) -> Operation:
        address = generator.choice(self._list_target_addresses())
        return self._record(client.send(address, kind, job_id, request))

    def _list_target_addresses(self) -> list[str]:
        return self._addresses

    def _send_until_answered(self, send: Callable[[], Operation]) -> Operation | None:
        while not self._is_stopped.is_set():
            operation = send()
            if operation.outcome in ("ok", "no_solution", "unknown_job"):
                return operation
            self._is_stopped.wait(0.1)
        return None

    def _write_register(self, generator: random.Random, client: HttpClient, job_id: str) -> None:
        """Uses the time limit as a register. Each value is written once and never expires."""
        request = {"time_limit": 1_000_000 + next(self._unique_numbers)}
        self._send(generator, client, "update", job_id, request)
