"""Sends HTTP requests to single replicas of a `Cluster`, at their listen addresses."""

import contextlib
import functools
import http.client
import json
import ssl

from support.base import require, wait_until
from support.models import SMALL_MODEL

FORM_BOUNDARY = "7f3a1c9e5b2d4f60"


def encode_form(fields, model_file_name=None):
    """Returns the body and the headers of a multipart request with the bytes in `fields`."""
    parts = []
    for name, content in fields.items():
        header = f'--{FORM_BOUNDARY}\r\nContent-Disposition: form-data; name="{name}"'
        if name == "model" and model_file_name:
            header += f'; filename="{model_file_name}"'
        parts += [header.encode(), b"\r\n\r\n", content, b"\r\n"]
    body = b"".join([*parts, f"--{FORM_BOUNDARY}--\r\n".encode()])
    return body, {"Content-Type": f"multipart/form-data; boundary={FORM_BOUNDARY}"}


def require_response(reply):
    require(reply[0] is not None, f"a request got no response: {reply[1]}")
    return reply


@functools.cache
def create_tls_context(authority_pem):
    return ssl.create_default_context(cadata=authority_pem)


class HttpApi:
    def __init__(self, cluster, timeout_seconds):
        self.cluster, self.timeout_seconds = cluster, timeout_seconds

    def read_credential(self, name):
        return (self.cluster.config_path.parent / "credentials" / name).read_text()

    def get_token(self):
        return self.read_credential("api.token").strip()

    def get_tls_context(self):
        return create_tls_context(self.read_credential("ca.pem"))

    def open_connection(self, replica_id, timeout_seconds=None):
        return http.client.HTTPSConnection(
            self.cluster.get_listen_address(replica_id),
            context=self.get_tls_context(),
            timeout=timeout_seconds or self.timeout_seconds,
        )

    def send_request(self, replica_id, method, path, body=None, headers=None, timeout_seconds=None):
        """Returns the HTTP status and the body, or None and the transport error."""
        headers = {"Authorization": f"Bearer {self.get_token()}", **(headers or {})}
        if isinstance(body, dict):
            body, headers["Content-Type"] = json.dumps(body).encode(), "application/json"
        with contextlib.closing(self.open_connection(replica_id, timeout_seconds)) as connection:
            try:
                connection.request(method, path, body, headers)
                response = connection.getresponse()
                return response.status, response.read()
            except (OSError, http.client.HTTPException) as error:
                return None, repr(error).encode()

    @contextlib.contextmanager
    def start_post(self, replica_id, path, body, token):
        """Sends the headers, and yields a function that sends `body` and returns the HTTP status.

        The replica has accepted `token` by then, since it asks for the body only afterwards.
        """
        content = json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        headers |= {"Content-Length": str(len(content)), "Expect": "100-continue"}
        with contextlib.closing(self.open_connection(replica_id)) as connection:
            connection.request("POST", path, headers=headers)
            reply = connection.sock.recv(1024)
            require(b" 100 " in reply, f"the headers were refused: {reply}")

            def send_body():
                connection.send(content)
                return connection.getresponse().status

            yield send_body

    def request_json(self, *arguments, **options):
        """Like `send_request`, but decodes the body as JSON, or else as text."""
        status, body = self.send_request(*arguments, **options)
        try:
            return status, json.loads(body)
        except ValueError:
            return status, body.decode(errors="replace")

    def fetch_path(self, replica_id, path):
        """Returns the HTTP status and the text of a GET request, or (None, "")."""
        status, body = self.send_request(replica_id, "GET", path, timeout_seconds=5)
        return status, body.decode() if status else ""

    def get_json(self, path):
        """Polls all started replicas, and returns the first body with the status 200."""

        def try_replicas():
            for replica_id in self.cluster.get_coordinators():
                status, reply = self.request_json(replica_id, "GET", path, timeout_seconds=3)
                if status == 200:
                    return reply
            return None

        return wait_until(try_replicas, 30, f"a reply to GET {path}", 0.02)

    def wait_for_path(self, path, replica_ids=None, timeout_seconds=30):
        for replica_id in self.cluster.replica_ids if replica_ids is None else replica_ids:
            wait_until(
                lambda: self.send_request(replica_id, "GET", path)[0] == 200,
                timeout_seconds,
                f"{path} of replica {replica_id}",
            )

    def find_leader(self, replica_ids=None, timeout_seconds=30):
        def find_confirmed_leader():
            for replica_id in replica_ids or self.cluster.get_coordinators():
                if self.send_request(replica_id, "GET", "/v1/leader", timeout_seconds=4)[0] == 204:
                    return replica_id
            return None

        return wait_until(find_confirmed_leader, timeout_seconds, "a leader")

    def post_job(self, replica_id, model, options, file_name="model.lp", timeout_seconds=60):
        model = model if isinstance(model, bytes) else model.encode()
        form = encode_form({"options": json.dumps(options).encode(), "model": model}, file_name)
        return self.request_json(replica_id, "POST", "/v1/jobs", *form, timeout_seconds)

    def submit_job(self, replica_id, name, model=SMALL_MODEL, file_name="model.lp", **options):
        """Retries with one request id, and returns the acknowledged job id."""
        options = {"name": name, "request_id": name, **options}

        def try_submit():
            status, reply = self.post_job(replica_id, model, options, file_name)
            return reply["job_id"] if status in (200, 201) else None

        return wait_until(try_submit, 30, f"the submit of job {name}")

    def get_job(self, replica_id, job_id):
        status, reply = self.request_json(replica_id, "GET", f"/v1/jobs/{job_id}")
        return reply if status == 200 else None

    def list_job_names(self, replica_id):
        status, reply = self.request_json(replica_id, "GET", "/v1/jobs")
        return [job["name"] for job in reply["jobs"]] if status == 200 else None

    def get_status(self, job_id):
        return self.get_json(f"/v1/jobs/{job_id}")

    def wait_for_status(self, job_id, is_expected, description, timeout_seconds=30):
        return wait_until(
            lambda: is_expected(status := self.get_status(job_id)) and status,
            timeout_seconds,
            description,
            0.02,
        )
