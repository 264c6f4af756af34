"""Leader discovery and retries, with the same rules as the command line.

Uploads and long polls have long timeouts, so the leader is also probed during a request.
"""

import contextlib
import dataclasses
import http.client
import json
import math
import queue
import re
import ssl
import threading
import time
import tomllib
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, CancelledError, Future, wait
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from .commit_marks import MarkStore
from .connection import ReplicaConnection
from .deadline import MAX_STEP_SECONDS, Deadline
from .errors import NoQuorumError, OutcomeUnknownError, ShunterError, create_error
from .types import read_file

QUORUM_TIMEOUT_SECONDS = 8.0
# Only ends a request whose own connection is silent, so it allows for a busy leader.
REQUEST_TIMEOUT_SECONDS = 30.0
# Also covers the parsing and replication of the largest model.
UPLOAD_TIMEOUT_SECONDS = 330.0
MAX_SHORT_BODY_BYTES = 1 << 20
PROBE_TIMEOUT_SECONDS = 3.0
PROBE_RETRY_SECONDS = 0.1
# The other replicas are probed this long after the last leader. A silent one holds a socket and a
# thread for PROBE_TIMEOUT_SECONDS, so this also limits their number in a fast loop of requests.
OTHER_PROBE_DELAY_SECONDS = 0.05
LIVENESS_INTERVAL_SECONDS = 0.75
# Time without a leader after which a search adds the latest members, and reloads `cluster.toml`.
RELOAD_DELAY_SECONDS = 1.0
# Later attempts do not extend the deadline, so that every call ends.
MAX_EXTENDING_ATTEMPT_COUNT = 5
#: A search for the leader that the deadline ends sooner says nothing about the quorum.
MIN_SEARCH_SECONDS = 1.0
CONFIG_FORMAT_VERSION = 1
MAX_UPLOAD_BYTES = 2 << 30
MAX_JSON_BYTES = 256 << 20
JSON_CONTENT_TYPE = "application/json"
ADDRESS_PATTERN = re.compile(r"[^\s\x00-\x1f\x7f]+:([0-9]{1,5})")
MAX_PORT = 65535
TOKEN_PATTERN = re.compile(r"[ -~]+")
USER_TOKEN_PREFIX = "shunter_"

T = TypeVar("T")


@dataclasses.dataclass(frozen=True)
class Request:
    method: str
    path: str
    body_chunks: Sequence[bytes] = ()
    content_type: str = JSON_CONTENT_TYPE
    request_id: str | None = None
    job_identity: str | None = None
    other_job_identities: Sequence[str] = ()


class CertificateError(ShunterError):
    """The certificate of a replica does not verify, so the attempt was not sent."""


def run_in_background(function: Callable[[], T]) -> Future[T]:
    """Run `function` on a daemon thread, which cannot delay the exit of the interpreter."""
    future: Future[T] = Future()

    def complete_future() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=complete_future, daemon=True).start()
    return future


def read_cluster_file(cluster_file: Path) -> tuple[int, list[str]]:
    """Return the cluster id and the addresses of the replicas."""
    try:
        config = tomllib.loads(read_file(cluster_file).decode("utf-8-sig"))
        if (version := config["format_version"]) != CONFIG_FORMAT_VERSION:
            raise ValueError(f"format_version is {version}, expected {CONFIG_FORMAT_VERSION}")
        addresses = [replica["address"] for replica in config["replicas"]]
        for address in addresses:
            if not (match := ADDRESS_PATTERN.fullmatch(address)) or int(match[1]) > MAX_PORT:
                raise ValueError(f"address is {address!r}, expected HOST:PORT")
        return int(config["cluster_id"], 16), addresses
    except (KeyError, TypeError, ValueError) as error:
        message = f"{cluster_file} is not a cluster.toml of this version: {error}"
        raise ShunterError("bad_input", message) from error


def read_credential(path: Path) -> str:
    """Return the text of `path`. An error does not quote it, since it can be a secret."""
    with contextlib.suppress(UnicodeDecodeError):
        if text := read_file(path).decode("utf-8-sig").strip():
            return text
    raise ShunterError("bad_input", f"{path} is empty, or is not UTF-8 text")


class LeaderRouter:
    """Routes requests to the current leader of the cluster that `cluster_file` describes."""

    def __init__(self, cluster_file: Path) -> None:
        self._cluster_file = cluster_file.absolute()
        # The configured replicas, and those that a response or the file has named since.
        cluster_id, self._addresses = read_cluster_file(cluster_file)
        self._marks = MarkStore(cluster_id)
        # From the latest response. Only a fallback, since the file may prescribe other routes.
        self._member_addresses: list[str] = []
        self._leader_address: str | None = None
        self._certificates = ""
        self._load_credentials()

    def _load_credentials(self) -> None:
        directory = self._cluster_file.parent / "credentials"
        token = read_credential(directory / "api.token")
        certificates = read_credential(directory / "ca.pem")
        if not TOKEN_PATTERN.fullmatch(token):
            message = f"{directory / 'api.token'} is not one line of printable ASCII characters"
            raise ShunterError("bad_input", message)
        if certificates != self._certificates:
            try:
                # `cadata` must be ASCII, and the text between the certificates is a comment.
                pem = certificates.encode("ascii", "replace").decode()
                self._tls = ssl.create_default_context(cadata=pem)
            except (ssl.SSLError, ValueError) as error:
                message = f"cannot load the certificates of {directory / 'ca.pem'}: {error}"
                raise ShunterError("bad_input", message) from error
        self._token, self._certificates = token, certificates

    def deliver_request(self, request: Request) -> bytes:
        """Send `request`, which must be safe to repeat, until a leader answers it."""
        # The server's refusal would break the connection, which looks like a lost leader.
        is_json = request.content_type == JSON_CONTENT_TYPE
        limit_bytes = MAX_JSON_BYTES if is_json else MAX_UPLOAD_BYTES
        body_bytes = sum(map(len, request.body_chunks))
        is_short = is_json and body_bytes <= MAX_SHORT_BODY_BYTES
        is_short &= not request.path.partition("?")[0].endswith(("/comparison", "/duals", "/pool"))
        timeout = REQUEST_TIMEOUT_SECONDS if is_short else UPLOAD_TIMEOUT_SECONDS
        if body_bytes > limit_bytes:
            message = f"the request exceeds {limit_bytes >> 20} MiB; compress its files with gzip"
            raise ShunterError("too_large", message)
        if request.request_id is not None and not request.request_id.isprintable():
            message = f"request_id {request.request_id!r} has a character that is not printable"
            raise ShunterError("bad_input", message)
        deadline = Deadline(QUORUM_TIMEOUT_SECONDS)
        has_unknown_attempt = False
        attempt_count = 0
        first_error: Exception | None = None
        failure = "quorum was lost after the change was proposed"
        while True:
            has_used_attempts = attempt_count > MAX_EXTENDING_ATTEMPT_COUNT
            has_used_attempts &= deadline.read_remaining_seconds() < MIN_SEARCH_SECONDS
            try:
                leader = self._find_leader(deadline)
            except ShunterError as error:
                last_error = error
                if has_used_attempts and isinstance(error, NoQuorumError):
                    failure = (
                        "a leader with a quorum did not complete the request in "
                        f"{attempt_count} attempts ({str(first_error) or 'no reply'})"
                    )
                    last_error = NoQuorumError("no_quorum", failure)
                break
            attempt_count += 1
            token = self._token
            may_extend = attempt_count <= MAX_EXTENDING_ATTEMPT_COUNT
            reply = self._send_while_leader(leader, request, timeout, deadline, may_extend)
            try:
                return reply.result(timeout=0)
            except (OutcomeUnknownError, TimeoutError) as error:
                has_unknown_attempt |= request.method != "GET"
                first_error = first_error or error
            except NoQuorumError as error:
                first_error = first_error or error
                if error.is_out_of_space:
                    last_error = error
                    break
            except ShunterError as error:
                # Only these two are not the result that the cluster stores for all attempts.
                if error.code != "unauthorized" and not isinstance(error, CertificateError):
                    raise
                # A rotation may have replaced the token during the attempt.
                with contextlib.suppress(ShunterError):
                    self._load_credentials()
                if token == self._token:
                    last_error = error
                    break
            time.sleep(PROBE_RETRY_SECONDS)
        if not has_unknown_attempt:
            raise last_error
        message = f"{failure}, so it may still commit"
        if not isinstance(last_error, NoQuorumError):
            message = f"the change may have committed, and its retry was refused ({last_error})"
        raise OutcomeUnknownError("outcome_unknown", message) from last_error

    def _send_while_leader(
        self,
        leader: ReplicaConnection,
        request: Request,
        timeout: float,
        deadline: Deadline,
        may_extend_deadline: bool,
    ) -> Future[bytes]:
        """Return the reply, which is pending if the request was abandoned.

        The probes use the open connection `leader`, since an upload delays each round trip.
        """
        connection = self._create_connection(leader.address)

        def send_and_close() -> bytes:
            with contextlib.closing(connection):
                return self._send_request(connection, request, timeout)

        def get_remaining_seconds() -> float:
            upload_deadline = connection.progress_time + QUORUM_TIMEOUT_SECONDS
            return max(deadline.read_remaining_seconds(), upload_deadline - time.monotonic())

        reply = run_in_background(send_and_close)
        try:
            while not wait([reply], LIVENESS_INTERVAL_SECONDS).done:
                if not (confirmed := self._confirm_leader(leader, reply, get_remaining_seconds)):
                    break
                leader = confirmed
                if may_extend_deadline:
                    deadline.reset_timeout(QUORUM_TIMEOUT_SECONDS)
                if leader.address != connection.address:
                    break
        finally:
            connection.abort()
            leader.abort()
            leader.close()
        return reply

    def _confirm_leader(
        self,
        leader: ReplicaConnection,
        reply: Future[bytes],
        get_remaining_seconds: Callable[[], float],
    ) -> ReplicaConnection | None:
        """Return a connection to the current leader, or None after a refusal, `reply` or the time.

        A silent probe may only be queued behind an upload, so it stays pending during the search.
        """
        probe = run_in_background(lambda: self._probe_leader(leader, REQUEST_TIMEOUT_SECONDS))
        futures: list[Future[Any]] = [reply, probe]
        delay_seconds = PROBE_TIMEOUT_SECONDS
        while not wait(futures, min(delay_seconds, get_remaining_seconds()), FIRST_COMPLETED).done:
            if (search_seconds := min(PROBE_TIMEOUT_SECONDS, get_remaining_seconds())) <= 0:
                return None
            search = run_in_background(partial(self._find_leader, Deadline(search_seconds)))
            wait([*futures, search], return_when=FIRST_COMPLETED)
            if search.done() and not search.exception():
                leader.abort()
                return search.result()
            delay_seconds = PROBE_RETRY_SECONDS
        return leader if probe.done() and not probe.exception() else None

    def _find_leader(self, deadline: Deadline) -> ReplicaConnection:
        is_finished = threading.Event()
        try:
            leader = self._probe_replicas(deadline, is_finished)
        finally:
            is_finished.set()
        self._leader_address = leader.address
        return leader

    def _probe_replicas(
        self, deadline: Deadline, is_finished: threading.Event
    ) -> ReplicaConnection:
        """Probe all replicas concurrently, so that no probe waits for an unresponsive one."""
        completed: queue.SimpleQueue[tuple[str, Future[ReplicaConnection]]] = queue.SimpleQueue()
        causes: dict[str, str] = {}
        foreign_addresses: set[str] = set()
        refusal_count = 0

        def start_probe(address: str, delay_seconds: float) -> None:
            def probe_after_delay() -> ReplicaConnection:
                if is_finished.wait(delay_seconds):
                    raise CancelledError
                return self._probe_leader(self._create_connection(address), PROBE_TIMEOUT_SECONDS)

            probe = run_in_background(probe_after_delay)
            probe.add_done_callback(lambda probe: completed.put((address, probe)))

        reload_time = time.monotonic() + RELOAD_DELAY_SECONDS
        while (remaining_seconds := deadline.read_remaining_seconds()) > 0:
            if time.monotonic() >= reload_time:
                reload_time = math.inf
                self._add_addresses(self._member_addresses)
                # A file that has become unreadable adds no replica.
                with contextlib.suppress(ShunterError):
                    self._add_addresses(read_cluster_file(self._cluster_file)[1])
            for address in set(self._addresses) - causes.keys():
                causes[address] = "no response"
                is_first = self._leader_address in (None, address)
                start_probe(address, 0 if is_first else OTHER_PROBE_DELAY_SECONDS)
            try:
                address, probe = completed.get(timeout=min(remaining_seconds, MAX_STEP_SECONDS))
                return probe.result()
            except queue.Empty:
                continue
            except (NoQuorumError, OutcomeUnknownError) as error:
                causes[address] = error.message
                start_probe(address, PROBE_RETRY_SECONDS)
            except ShunterError as error:
                # Only a leader refuses a user's token, and only after a read with a quorum.
                if error.code == "unauthorized" and self._token.startswith(USER_TOKEN_PREFIX):
                    raise
                # One address may have passed to another cluster. All of them is a wrong setup.
                foreign_addresses.add(address)
                # One replica may have an outdated token. If a majority refuses, the client has.
                refusal_count += error.code == "unauthorized"
                if (
                    error.code not in ("bad_input", "unauthorized")
                    or foreign_addresses == causes.keys()
                    or 2 * refusal_count > len(causes)
                ):
                    raise
                causes[address] = error.message
        details = "".join(f"\n  {address}: {cause}" for address, cause in sorted(causes.items()))
        if refusal_count and not self._member_addresses:
            raise ShunterError("unauthorized", f"no leader has accepted the token{details}")
        raise NoQuorumError(
            "no_quorum",
            f"no quorum: no coordinator with a majority answered within {QUORUM_TIMEOUT_SECONDS:g}"
            f" s; start or reconnect the missing coordinators{details}",
        )

    def _add_addresses(self, addresses: Sequence[str]) -> None:
        self._addresses.extend(set(addresses) - {"", *self._addresses})

    def _probe_leader(self, connection: ReplicaConnection, timeout: float) -> ReplicaConnection:
        """Return `connection` if it leads to the leader. Otherwise close it, and raise."""
        try:
            self._send_request(connection, Request("GET", "/v1/leader"), timeout)
        except Exception:
            connection.close()
            raise
        return connection

    def _create_connection(self, address: str) -> ReplicaConnection:
        # A rotation replaces the files. Those that do not load leave the credentials unchanged.
        with contextlib.suppress(ShunterError):
            self._load_credentials()
        return ReplicaConnection(address, PROBE_TIMEOUT_SECONDS, self._tls)

    def _send_request(
        self, connection: ReplicaConnection, request: Request, timeout: float
    ) -> bytes:
        """Send `request` once, and return the body of a successful response.

        `timeout` limits the time without progress.
        """
        sent_marks = self._marks.load_marks()
        headers: dict[str, str | bytes] = {
            "Authorization": f"Bearer {self._token}",
            "Shunter-No-Forward": "1",
            "Shunter-Commit-Mark": ",".join(sent_marks),
            "Content-Type": request.content_type,
            "Content-Length": str(sum(map(len, request.body_chunks))),
        }
        if request.request_id is not None:
            headers["Shunter-Request-Id"] = request.request_id.encode()
        if request.job_identity is not None:
            headers["Shunter-Job-Identity"] = request.job_identity
        if request.other_job_identities:
            headers["Shunter-Other-Job-Identities"] = ",".join(request.other_job_identities)
        try:
            if connection.sock is None:
                connection.connect()
        except ssl.SSLCertVerificationError as error:
            remedy = "use the cluster.toml and credentials/ that the coordinators use"
            raise CertificateError("bad_input", f"{error}; {remedy}") from error
        except OSError as error:
            raise NoQuorumError("no_quorum", str(error)) from error
        try:
            connection.sock.settimeout(timeout)
            connection.request(request.method, request.path, request.body_chunks, headers)
            response = connection.getresponse()
            body = response.read()
        except (OSError, http.client.HTTPException) as error:
            raise OutcomeUnknownError("outcome_unknown", str(error)) from error
        if members := response.getheader("Shunter-Members"):
            self._member_addresses = members.split(",")
        if mark := response.getheader("Shunter-Commit-Mark"):
            self._marks.save_mark(mark, sent_marks)
        if response.status < http.HTTPStatus.MULTIPLE_CHOICES:
            return body
        try:
            error_body = json.loads(body)
        except ValueError as error:
            # A proxy has sent this response, and may have forwarded the request.
            message = f"HTTP status {response.status}: {body[:200].decode(errors='replace')}"
            raise OutcomeUnknownError("outcome_unknown", message) from error
        self._add_addresses([error_body.get("leader_url", "").removeprefix("https://")])
        raise create_error(error_body)
