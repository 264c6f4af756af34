"""The clients of the scenario `levels`: those of `jobs`, with two owners of jobs that have two
objective levels, and two users whose roles do not permit their writes."""

import random
from contextlib import closing
from dataclasses import replace
from functools import partial

from .client import HttpClient
from .client_pool import WRITER_TIMEOUT_SECONDS
from .jobs_workload import JobsWorkload
from .models import ModelSpec


class LevelsWorkload(JobsWorkload):
    def start(self, addresses: list[str]) -> None:
        super().start(addresses)
        for role in ("viewer", "submitter"):
            self._start_client(f"user-{role}", partial(self._send_forbidden_writes, role))

    def _choose_families(self, generator: random.Random) -> list[str]:
        return ["count", "levels", "levels_with_tolerance"]

    def _send_forbidden_writes(self, role: str, generator: random.Random, _: HttpClient) -> None:
        """Creates a new token whenever an override has ended the previous one."""
        kinds = ["update", "cancel", "resume", "delete", *(["submit"] if role == "viewer" else [])]
        while not self._is_draining.wait(0.2):
            if not (credentials := self._create_credentials(f"other-{role}", role)):
                continue
            with closing(HttpClient(credentials, WRITER_TIMEOUT_SECONDS)) as client:
                outcome = None
                while outcome != "unauthorized" and not self._is_draining.wait(0.2):
                    outcome = self._send_forbidden_write(generator.choice(kinds), generator, client)

    def _send_forbidden_write(
        self, kind: str, generator: random.Random, client: HttpClient
    ) -> str | None:
        """Returns the outcome, or None if there is no job yet."""
        if not (job_id := self._choose_long_job(generator)):
            return None
        address = generator.choice(self._addresses)
        if kind == "submit":
            request = self._create_request(ModelSpec("blocks", 14, self._seed))
            operation = client.send(address, kind, None, request)
        else:
            change = {"time_limit": 1_000_000 + next(self._unique_numbers)}
            operation = client.send(address, kind, job_id, change)
        return self._record(replace(operation, is_permitted=False)).outcome
