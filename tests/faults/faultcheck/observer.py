"""Records the history of one job that somebody else has submitted, at a low request rate."""

import math
import random
from contextlib import closing
from functools import partial
from pathlib import Path

from .client import HttpClient
from .client_pool import ACTIVE_STATUSES, ClientPool
from .history import EXTERNAL_CLIENT, JsonObject, Operation, get_time

READ_GAP_SECONDS = 0.15
UPDATE_GAP_SECONDS = 0.5
#: Larger solutions are fetched less often, to keep the history below this rate.
SOLUTION_BYTES_PER_SECOND = 100_000
#: The interval between two fetched solutions is at least this fraction of the recorded time.
AGE_FRACTION = 0.02


class Observer(ClientPool):
    def observe_job(
        self,
        addresses: list[str],
        job_id: str,
        model_path: Path,
        answer: float | None,
        cancel_seconds: float = math.inf,
    ) -> None:
        """Returns when the job has ended, and cancels it after `cancel_seconds`.

        `answer` is its optimum or its count, if known.
        """
        cancel_time = get_time() + cancel_seconds
        self._addresses += addresses
        (self._output_directory / model_path.name).symlink_to(model_path.resolve())
        with closing(HttpClient(self._credentials)) as client:
            send = partial(self._send, random.Random(self._seed), client)
            first_read = self._send_until_answered(partial(send, "status", job_id))
            if first_read is None or not first_read.jobs:
                raise ValueError(f"the cluster has no job {job_id}")
            options = first_read.jobs[0]["options"]
            self._record_submit(options, {"path": str(model_path), "answer": answer})
            for address in addresses:
                read = partial(self._read_status, address, job_id)
                self._start_loop(f"reader-{address}", read, READ_GAP_SECONDS)
            self._start_client("solution-reader", partial(self._read_solutions, job_id))
            if options["time_limit"] is None:
                update = partial(self._write_register, job_id=job_id)
                self._start_loop("updater", update, UPDATE_GAP_SECONDS)
            while (read_result := self._send_until_answered(partial(send, "status", job_id))) and (
                read_result.jobs and read_result.jobs[0]["status"] in ACTIVE_STATUSES
            ):
                if get_time() > cancel_time:
                    send("cancel", job_id)
                self._is_stopped.wait(READ_GAP_SECONDS)
            self._send_until_answered(partial(send, "solution", job_id))

    def _record_submit(self, options: JsonObject, model: JsonObject) -> None:
        """Stands for the other client's submit, of which only the request is known."""
        options = {name: value for name, value in options.items() if value is not None}
        request = {"model": model, "options": options}
        self._record(Operation("submit", EXTERNAL_CLIENT, 0, 0, "outcome_unknown", None, request))

    def _read_status(
        self, address: str, job_id: str, generator: random.Random, client: HttpClient
    ) -> None:
        self._record(client.send(address, "status", job_id))

    def _read_solutions(self, job_id: str, generator: random.Random, client: HttpClient) -> None:
        start_time, gap_seconds = get_time(), 0.0
        while not self._is_stopped.wait(READ_GAP_SECONDS + gap_seconds):
            if text := self._send(generator, client, "solution", job_id).text:
                age_seconds = get_time() - start_time
                gap_seconds = max(len(text) / SOLUTION_BYTES_PER_SECOND, age_seconds * AGE_FRACTION)
