"""Sends one request, by HTTPS or through the command line, and describes it as an Operation.

Neither client retries, so that the history holds every attempt.
"""

import http.client
import json
import math
import ssl
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

from .history import COMMAND_LINE, JsonObject, Operation, get_time
from .models import ModelSpec, format_mps
from .plan_models import PlanSpec, create_plan_model

#: Above the promised 10 s, so that a late reply is recorded as late.
REQUEST_TIMEOUT_SECONDS = 15.0
STATUS_FIELDS = (
    "job_id",
    "status",
    "objective",
    "bound",
    "gap",
    "node_count",
    "open_node_count",
    "solution_count",
    "detail",
    "elapsed_seconds",
)
#: An earlier release lacks the last two.
WORKER_FIELDS = ("worker_count", "thread_count", "assigned_worker_count", "assigned_thread_count")
PLAN_FIELDS = ("true_cost", "total_violation", "change_count")
LEVEL_FIELDS = ("objective", "bound", "is_proven", "is_current")
ROUTES = {
    "submit": ("POST", "/v1/jobs"),
    "list": ("GET", "/v1/jobs"),
    "status": ("GET", "/v1/jobs/{}"),
    "solution": ("GET", "/v1/jobs/{}/solution"),
    "audit": ("GET", "/v1/jobs/{}/audit"),
    "update": ("PATCH", "/v1/jobs/{}"),
    "cancel": ("POST", "/v1/jobs/{}/cancel"),
    "resume": ("POST", "/v1/jobs/{}/resume"),
    "delete": ("DELETE", "/v1/jobs/{}"),
    "leader": ("GET", "/v1/leader"),
    "ready": ("GET", "/readyz"),
    "health": ("GET", "/healthz"),
}
BOUNDARY = "faultcheck-boundary"


@dataclass
class Credentials:
    context: ssl.SSLContext
    token: str


def read_credentials(directory: Path) -> Credentials:
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    return Credentials(context, (directory / "api.token").read_text().strip())


def qualify_request_id(user: str | None, request_id: str) -> str:
    """Returns an id that is unique in a history, since each user has request ids of their own."""
    return request_id if user in (None, "admin") else f"{user}/{request_id}"


def summarize_status(status: JsonObject) -> JsonObject:
    summary = {name: status[name] for name in STATUS_FIELDS}
    summary |= {name: status.get(name, 0) for name in WORKER_FIELDS}
    summary["owner"] = status.get("owner")
    summary["waiting_reason"] = status.get("waiting_reason")
    summary["request_id"] = qualify_request_id(summary["owner"], status["options"]["request_id"])
    summary["start"] = status["start"] and status["start"]["outcome"]
    summary["time_limit"] = status["options"]["time_limit"]
    summary["options"] = status["options"]
    summary["search_seconds"] = round(status["thread_seconds"]["search"], 3)
    if status.get("levels"):
        summary["levels"] = [
            {name: level[name] for name in LEVEL_FIELDS} for level in status["levels"]
        ]
    if status.get("plan"):
        summary["plan"] = {name: status["plan"][name] for name in PLAN_FIELDS}
    return summary


def format_model(model: JsonObject) -> str:
    """`model` holds the `path` of a file, or the fields of a PlanSpec or a ModelSpec."""
    if "plan_seed" in model:
        return create_plan_model(PlanSpec(**model)).format_lp()
    return Path(model["path"]).read_text() if "path" in model else format_mps(ModelSpec(**model))


def encode_body(kind: str, request: JsonObject) -> tuple[str | None, str]:
    """Returns the body and its content type."""
    if kind != "submit":
        return json.dumps(request) if kind in ("update", "resume") else None, "application/json"
    fields = {
        "options": json.dumps(request["options"]),
        "model": format_model(request["model"]),
    }
    fields |= {name: request[name] for name in ("start", "fix", "decomposition") if name in request}
    parts = [
        f'--{BOUNDARY}\r\nContent-Disposition: form-data; name="{name}"'
        + ('; filename="model.mps"' if name == "model" else "")
        + f"\r\n\r\n{value}\r\n"
        for name, value in fields.items()
    ]
    return "".join(parts) + f"--{BOUNDARY}--\r\n", f"multipart/form-data; boundary={BOUNDARY}"


def store_reply(operation: Operation, reply: JsonObject) -> None:
    if "error" in reply:
        operation.outcome, operation.text = reply["error"], reply["message"]
    elif "jobs" in reply:
        operation.jobs = [summarize_status(status) for status in reply["jobs"]]
    elif "job" in reply:
        operation.jobs, operation.text = [summarize_status(reply["job"])], reply.get("text")
    elif "status" in reply and operation.kind != "delete":
        operation.jobs = [summarize_status(reply)]


class HttpClient:
    """Keeps one connection per replica. Each thread needs its own client."""

    def __init__(self, credentials: Credentials, timeout: float = REQUEST_TIMEOUT_SECONDS) -> None:
        self._credentials = credentials
        self._timeout = timeout
        self._connections: dict[str, http.client.HTTPSConnection] = {}

    def send(
        self,
        address: str,
        kind: str,
        job_id: str | None = None,
        request: JsonObject | None = None,
        request_id: str | None = None,
        is_truncated: bool = False,
    ) -> Operation:
        """With `is_truncated`, the connection closes before the end of the request."""
        method, path = ROUTES[kind]
        body, content_type = encode_body(kind, request or {})
        headers = {
            "Authorization": f"Bearer {self._credentials.token}",
            "Content-Type": content_type,
        }
        if request_id:
            headers["Shunter-Request-Id"] = request_id
        operation = Operation(kind, address, get_time(), 0.0, "not_sent", job_id, request or {})
        connection = self._connections.pop(address, None) or http.client.HTTPSConnection(
            address, timeout=self._timeout, context=self._credentials.context
        )
        try:
            if connection.sock is None:
                connection.connect()
            operation.outcome = "disconnected"
            if is_truncated:
                if body:
                    headers["Content-Length"] = str(len(body))
                    connection.request(method, path.format(job_id), body[: len(body) // 2], headers)
                raise ConnectionAbortedError
            connection.request(method, path.format(job_id), body, headers)
            response = connection.getresponse()
            text = response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            if isinstance(error, TimeoutError) and operation.outcome != "not_sent":
                operation.outcome = "timeout"
            operation.end, operation.text = get_time(), repr(error)
            return operation
        operation.end = get_time()
        self._connections[address] = connection
        operation.outcome = "ok" if response.status < 300 else f"http_{response.status}"
        if kind == "audit" and operation.outcome == "ok":
            store_reply(operation, json.loads(text.partition("\n")[0]))
            operation.text = text
        elif text.startswith("{") and path.startswith("/v1/"):
            store_reply(operation, json.loads(text))
        return operation

    def close(self) -> None:
        for connection in self._connections.values():
            connection.close()


class CommandClient:
    """Runs `binary` with `--json` against `cluster_file`, from any thread."""

    def __init__(self, binary: Path, cluster_file: Path) -> None:
        self._binary = binary
        self._cluster_file = cluster_file
        self._is_closed = False

    def close(self) -> None:
        """Kills the running commands, which then count as timeouts."""
        self._is_closed = True

    def run(self, *arguments: str, timeout: float = 60.0) -> subprocess.CompletedProcess[str]:
        command = [str(self._binary), *arguments, "--cluster", str(self._cluster_file), "--json"]
        deadline, pipe = get_time() + timeout, subprocess.PIPE
        with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) as process:
            while True:
                try:
                    output, log = process.communicate(timeout=0.5)
                    return subprocess.CompletedProcess(command, process.returncode, output, log)
                except subprocess.TimeoutExpired:
                    if self._is_closed or get_time() > deadline:
                        process.kill()
                        raise

    def send(
        self, kind: str, job_id: str | None = None, request: JsonObject | None = None
    ) -> Operation:
        """Sends `submit`, `status`, `solution` or `wait`."""
        operation = Operation(kind, COMMAND_LINE, get_time(), 0.0, "ok", job_id, request or {})
        with tempfile.TemporaryDirectory() as directory:
            model_path, solution_path = Path(directory, "model.mps"), Path(directory, "best.sol")
            arguments = [kind, job_id] if job_id else [kind]
            if request:
                model_path.write_text(format_model(request["model"]))
                arguments += [str(model_path), "--request-id", request["options"]["request_id"]]
            if kind in ("solution", "wait"):
                arguments += ["--solution", str(solution_path)]
            try:
                result = self.run(*arguments, timeout=math.inf if kind == "wait" else 30.0)
            except subprocess.TimeoutExpired:
                operation.end, operation.outcome = get_time(), "timeout"
                return operation
            operation.end, operation.exit_code = get_time(), result.returncode
            try:
                store_reply(operation, json.loads(result.stdout))
            except json.JSONDecodeError:
                operation.outcome, operation.text = "invalid_json", result.stdout + result.stderr
            if operation.outcome == "ok" and solution_path.exists():
                operation.text = solution_path.read_text()
        return operation
