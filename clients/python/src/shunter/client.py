"""The client of a cluster."""

import base64
import contextlib
import copy
import dataclasses
import json
import os
import secrets
import sys
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from datetime import date
from pathlib import Path
from typing import Any, Self, TypeVar, Unpack
from urllib.parse import quote, urlencode

from .errors import NoQuorumError, OutcomeUnknownError, ShunterError
from .failover import LeaderRouter, Request
from .output_files import write_file
from .solution_order import compute_solution_rank, may_have_better_solution
from .types import (
    Duals,
    JobEvent,
    JobOptions,
    JobStatus,
    JobUpdate,
    LogLine,
    Result,
    Role,
    StrPath,
    ViolatedRow,
    convert_numpy_values,
    encode_assignment,
    format_deadline,
    needs_header,
    parse_solution,
    read_file,
    validate_option_names,
)

POLL_TIMEOUT_SECONDS = 1.0

T = TypeVar("T")


class Client:
    """A client of the cluster that `cluster`, a `cluster.toml`, describes.

    The default is the environment variable `SHUNTER_CLUSTER`. Every method follows failovers.
    `watch_job`, `wait_for_job` and `stream_incumbents` also continue through a loss of quorum;
    the other methods raise `NoQuorumError` or `OutcomeUnknownError` within 10 s.
    Calls with one `request_id` take effect once.

    A job id denotes the job that this client last submitted or first saw with it. Once a restore
    has given that id to another job, calls with it raise `unknown_job`.
    """

    def __init__(self, cluster: StrPath | None = None) -> None:
        cluster = cluster or os.environ.get("SHUNTER_CLUSTER")
        if not cluster:
            raise ShunterError("bad_input", "pass the path of cluster.toml, or set SHUNTER_CLUSTER")
        self._router = LeaderRouter(Path(cluster))
        self._job_identities: dict[str, str] = {}
        # In a copy from `_copy_client`, these remain the identities of the original client.
        self._original_identities = self._job_identities

    def submit_job(self, model: StrPath, **options: Unpack[JobOptions]) -> JobStatus:
        """Create a job for the model file `model`, and return when the job is durable."""
        validate_option_names(options, JobOptions)
        if options.get("request_id") is None:
            options["request_id"] = uuid.uuid4().hex
        fields: dict[str, Any] = {key: value for key, value in options.items() if value is not None}
        parts = {"model": (Path(model).name, read_file(model))}
        for key in ("start", "fix"):
            if key in fields:
                assignment = fields.pop(key)
                file_name = key if isinstance(assignment, Mapping) else Path(assignment).name
                content = encode_assignment(assignment, keeps_header=needs_header(key, fields))
                parts[key] = (file_name, content)
        for key in ("decomposition", "variable_keys"):
            if key in fields:
                path = fields.pop(key)
                parts[key] = (Path(path).name, read_file(path))
        if "deadline" in fields:
            fields["deadline"] = format_deadline(fields["deadline"])
        if isinstance(fields.get("relax_rows"), str):
            fields["relax_rows"] = [fields["relax_rows"]]
        # With the options first, the coordinator parses the model while it arrives.
        parts = {"options": ("options.json", encode_json(fields)), **parts}
        # The attempts have an id of their own, so that `request_id` stays usable after a refusal.
        request = dataclasses.replace(
            build_multipart_request("/v1/jobs", parts), request_id=uuid.uuid4().hex
        )
        if isinstance(start_job := fields.get("start_job"), str):
            request = dataclasses.replace(request, job_identity=self._fetch_identity(start_job))
        if isinstance(after := fields.get("after"), str):
            identities = [self._fetch_identity(after)]
            request = dataclasses.replace(request, other_job_identities=identities)
        with name_request_id(options["request_id"]):
            job = JobStatus.parse_json(self._request_json(request))
        self._job_identities[job.job_id] = format_job_identity(job)
        return job

    def get_status(self, job_id: str) -> JobStatus:
        return self._read_status(job_id, "")

    def list_jobs(self, page: int | None = None, page_size: int | None = None) -> list[JobStatus]:
        """Return all jobs, oldest first, or the `page` with this number, from 1.

        Pages have the active jobs in their order, and then the others, latest first.
        """
        fields = {"page": page, "page_size": page_size}
        query = urlencode({key: value for key, value in fields.items() if value is not None})
        body = self._request_json(Request("GET", f"/v1/jobs?{query}".rstrip("?")))
        return [self._record_job(job["job_id"], job) for job in body["jobs"]]

    def get_solution(self, job_id: str) -> Result:
        """Return the best solution so far, or raise `NoSolutionError`."""
        body = self._read_job(job_id, "/solution")
        return Result(self._record_job(job_id, body["job"]), parse_solution(body["text"]))

    def get_events(self, job_id: str) -> list[JobEvent]:
        """Return who submitted, changed, cancelled, replaced or deleted the job, oldest first."""
        return list(self._read_resource(job_id, "/events")["events"])

    def get_log(self, job_id: str) -> list[LogLine]:
        return list(self._read_resource(job_id, "/log")["lines"])

    def compare_jobs(self, base_id: str, *job_ids: str, limit: int = 100) -> dict[str, Any]:
        """Return the object of `shunter compare --json`, with `limit` variables for each job."""
        query = urlencode({"jobs": ",".join(job_ids), "limit": limit})
        body = self._read_job(base_id, f"/comparison?{query}", job_ids)
        for job in [body["base"], *(entry["job"] for entry in body["jobs"])]:
            self._record_job(job["job_id"], job)
        return body

    def get_conflict(self, job_id: str) -> list[str]:
        """Return the names of rows of an infeasible job that have no common solution."""
        return list(self._read_resource(job_id, "/conflict")["rows"])

    def explain_conflict(self, job_id: str) -> dict[str, Any]:
        """Return those `rows`, their `groups` by prefix, and the `bounds` of their variables."""
        return self._read_resource(job_id, "/conflict")

    def get_duals(self, job_id: str, *, relaxation: bool = False, time_limit: float = 20) -> Duals:
        """Solve the model with the integers of the best solution, or else its relaxation."""
        query = urlencode({"relaxation": json.dumps(bool(relaxation)), "time_limit": time_limit})
        return Duals.parse_json(self._read_resource(job_id, f"/duals?{query}"))

    def get_pool(self, job_id: str) -> list[tuple[float, dict[str, float]]]:
        """Return the objective and the values of each solution of `pool_size`, the best first."""
        solutions = self._read_resource(job_id, "/pool")["solutions"]
        return [(solution["objective"], parse_solution(solution["text"])) for solution in solutions]

    def get_violations(self, job_id: str) -> list[ViolatedRow]:
        """Return all relaxed rows that the best solution violates, or raise `NoSolutionError`."""
        return list(self._read_resource(job_id, "/violations")["rows"])

    def write_row_files(
        self, job: JobStatus, conflict: StrPath | None, violations: StrPath | None
    ) -> None:
        """Write the files of `--conflict` and `--violations` for the finished `job`.

        It continues through a loss of quorum.
        """
        if conflict is not None:
            names = []
            if job.status == "infeasible":
                explanation = retry_without_quorum(self.explain_conflict, job.job_id)
                names = explanation["rows"]
                if not explanation["is_reduced"]:
                    warning = f"the proof names no subset, so {conflict} lists all rows"
                    print(f"warning: {warning}", file=sys.stderr)
            write_file(conflict, "".join(f"{name}\n" for name in names))
        if violations is not None:
            rows = retry_without_quorum(self.get_violations, job.job_id) if job.has_solution else []
            lines = (f"{row['name']} {row['activity'] - row['limit']:.15g}\n" for row in rows)
            write_file(violations, "".join(lines))

    def cancel_job(self, job_id: str, *, request_id: str | None = None) -> JobStatus:
        request = Request("POST", build_job_path(job_id) + "/cancel")
        return JobStatus.parse_json(json.loads(self._deliver_write(job_id, request, request_id)))

    def update_job(
        self, job_id: str, *, request_id: str | None = None, **update: Unpack[JobUpdate]
    ) -> JobStatus:
        """Change the gap, the priority or a limit, or add a solution. None removes a limit."""
        request = Request("PATCH", build_job_path(job_id), [encode_update(update)])
        return JobStatus.parse_json(json.loads(self._deliver_write(job_id, request, request_id)))

    def resume_job(
        self, job_id: str, *, request_id: str | None = None, **update: Unpack[JobUpdate]
    ) -> JobStatus:
        """Continue a stopped job, with the changes of `update_job`."""
        request = Request("POST", build_job_path(job_id) + "/resume", [encode_update(update)])
        job = JobStatus.parse_json(json.loads(self._deliver_write(job_id, request, request_id)))
        # The successor of a retired job has another id.
        self._job_identities[job.job_id] = format_job_identity(job)
        return job

    def delete_job(self, job_id: str, *, request_id: str | None = None) -> None:
        self._deliver_write(job_id, Request("DELETE", build_job_path(job_id)), request_id)

    def get_cluster(self) -> dict[str, Any]:
        """Return the replicas, the workers by machine and the running job."""
        return self._request_json(Request("GET", "/v1/cluster"))

    def get_usage(
        self, *, user: str | None = None, since: date | None = None, limit: int | None = None
    ) -> dict[str, Any]:
        """Return the core-hours of the `users` from the day `since` on, and the largest `jobs`."""
        fields = {"user": user, "since": since and f"{since:%Y-%m-%d}", "limit": limit}
        query = urlencode({name: value for name, value in fields.items() if value is not None})
        return self._request_json(Request("GET", f"/v1/usage?{query}"))

    def create_token(
        self,
        user: str,
        role: Role,
        *,
        max_priority: int | None = None,
        max_threads: int | None = None,
    ) -> dict[str, Any]:
        """Return a new `token`, which cannot be read again, with its `token_id`."""
        body: dict[str, Any] = {
            "user": user,
            "role": role,
            "token": f"shunter_{secrets.token_hex(32)}",
        }
        if (max_priority, max_threads) != (None, None):
            body["limits"] = {"max_priority": max_priority, "max_threads": max_threads}
        return self._request_json(Request("POST", "/v1/tokens", [encode_json(body)]))

    def list_tokens(self) -> list[dict[str, Any]]:
        return list(self._request_json(Request("GET", "/v1/tokens"))["tokens"])

    def revoke_token(self, token_id: str) -> None:
        self._router.deliver_request(Request("DELETE", f"/v1/tokens/{quote(token_id, safe='')}"))

    def watch_job(self, job_id: str) -> Iterator[JobStatus]:
        """Yield the status after each improvement, at least once a second, and at the end."""
        return self._copy_client()._poll_job(job_id)

    def _poll_job(self, job_id: str) -> Iterator[JobStatus]:
        revision = ""
        while True:
            query = urlencode({"revision": revision, "timeout": POLL_TIMEOUT_SECONDS})
            try:
                job = self._read_status(job_id, f"?{query}")
            except NoQuorumError:
                continue
            yield job
            if job.is_finished:
                return
            revision = job.fields["revision"]

    def stream_incumbents(self, job_id: str) -> Iterator[Result]:
        """Yield ever better committed solutions until the job ends. The last one is the best."""
        return self._copy_client()._poll_incumbents(job_id)

    def _poll_incumbents(self, job_id: str) -> Iterator[Result]:
        last_job, last_key = None, None
        for job in self._poll_job(job_id):
            # After a restore, the job may have a worse solution than one that was yielded.
            if may_have_better_solution(job, last_job):
                result = self._wait_for_solution(job_id)
                if may_have_better_solution(result.job, last_job):
                    last_job, key = result.job, (compute_solution_rank(result.job), result.values)
                    if key != last_key:
                        last_key = key[0], copy.copy(result.values)
                        yield result

    def wait_for_job(self, job_id: str) -> Result:
        """Return the final status and the best solution when the job ends."""
        client = self._copy_client()
        while True:
            job = next(job for job in client._poll_job(job_id) if job.is_finished)
            if not job.has_solution:
                return Result(job, None)
            result = client._wait_for_solution(job_id)
            # Another client may have resumed the job between the two reads.
            if result.job.is_finished:
                return result

    def _copy_client(self) -> Self:
        """Return a client whose job ids keep their meaning if this one submits another job."""
        client = copy.copy(self)
        client._job_identities = self._job_identities.copy()
        return client

    def _wait_for_solution(self, job_id: str) -> Result:
        return retry_without_quorum(self.get_solution, job_id)

    def _deliver_write(self, job_id: str, request: Request, request_id: str | None) -> bytes:
        """Send all attempts with one job identity and one request id, by default a random one."""
        request = dataclasses.replace(request, job_identity=self._fetch_identity(job_id))
        request_id = uuid.uuid4().hex if request_id is None else request_id
        with name_request_id(request_id):
            return self._router.deliver_request(dataclasses.replace(request, request_id=request_id))

    def _request_json(self, request: Request) -> dict[str, Any]:
        body: dict[str, Any] = json.loads(self._router.deliver_request(request))
        return body

    def _fetch_identity(self, job_id: str) -> str:
        """Without such a job, return the id alone, which matches no later job.

        The write is still sent, since it may repeat one that has taken effect.
        """
        try:
            if job_id not in self._job_identities:
                self.get_status(job_id)
        except ShunterError as error:
            if error.code != "unknown_job":
                raise
        return self._job_identities.get(job_id, quote(job_id))

    def _read_job(self, job_id: str, suffix: str, other_ids: Sequence[str] = ()) -> dict[str, Any]:
        request = Request(
            "GET",
            build_job_path(job_id) + suffix,
            job_identity=self._job_identities.get(job_id),
            other_job_identities=list(filter(None, map(self._job_identities.get, other_ids))),
        )
        return self._request_json(request)

    def _read_resource(self, job_id: str, suffix: str) -> dict[str, Any]:
        """Read a resource whose reply has no status, from which to record the job's identity."""
        self._fetch_identity(job_id)
        return self._read_job(job_id, suffix)

    def _read_status(self, job_id: str, query: str) -> JobStatus:
        return self._record_job(job_id, self._read_job(job_id, query))

    def _record_job(self, job_id: str, body: Mapping[str, Any]) -> JobStatus:
        job = JobStatus.parse_json(body)
        for identities in (self._job_identities, self._original_identities):
            identities.setdefault(job_id, format_job_identity(job))
        return job


def retry_without_quorum(read_job: Callable[[str], T], job_id: str) -> T:
    while True:
        with contextlib.suppress(NoQuorumError):
            return read_job(job_id)


def encode_json(fields: Mapping[str, Any]) -> bytes:
    """Encode `fields`, with numbers of any type, such as NumPy's and `Decimal`."""
    return json.dumps(convert_numpy_values(fields), default=float).encode()


def format_job_identity(job: JobStatus) -> str:
    return f"{job.job_id} {job.fields['submitted_at']} {job.fields['model']['hash']}"


@contextlib.contextmanager
def name_request_id(request_id: str) -> Iterator[None]:
    """Add `request_id` to an `OutcomeUnknownError`, and to a `KeyboardInterrupt` as a note."""
    remedy = f"repeat the call with request_id={request_id!r}, and it takes effect exactly once"
    try:
        yield
    except KeyboardInterrupt as error:
        error.add_note(f"outcome_unknown: the request may still commit; {remedy}")
        raise
    except OutcomeUnknownError as error:
        error.request_id = request_id
        error.message += f"; {remedy}"
        raise


def build_job_path(job_id: str) -> str:
    return f"/v1/jobs/{quote(job_id, safe='')}"


def encode_update(update: JobUpdate) -> bytes:
    validate_option_names(update, JobUpdate)
    deadline = update.get("deadline")
    body: dict[str, object] = {
        "gap": update.get("gap"),
        "time_limit": update.get("time_limit"),
        "deadline": deadline and format_deadline(deadline),
        "remove_time_limit": "time_limit" in update and update["time_limit"] is None,
        "remove_deadline": "deadline" in update and deadline is None,
    }
    for key, value in update.items():
        if key in ("max_threads", "stall_time") and value is None:
            body[f"remove_{key}"] = True
        elif key in ("max_threads", "stall_time", "priority"):
            body[key] = value
    if (start := update.get("start")) is not None:
        content = encode_assignment(start)
        try:
            body["start"] = content.decode()
        except UnicodeDecodeError:
            body["start_base64"] = base64.b64encode(content).decode()
    return encode_json(body)


def build_multipart_request(path: str, parts: Mapping[str, tuple[str, bytes]]) -> Request:
    """Build a POST of `parts`, which maps a field name to a file name and its content."""
    boundary = uuid.uuid4().hex
    chunks = []
    for field, (file_name, content) in parts.items():
        disposition = f'form-data; name="{field}"; filename="{quote(file_name, safe=" ")}"'
        chunks += [f"--{boundary}\r\nContent-Disposition: {disposition}\r\n\r\n".encode(), content]
        chunks.append(b"\r\n")
    chunks.append(f"--{boundary}--\r\n".encode())
    return Request("POST", path, chunks, f"multipart/form-data; boundary={boundary}")
