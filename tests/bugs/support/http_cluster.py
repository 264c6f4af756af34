"""A cluster whose replicas are addressed one by one over HTTP."""

import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import uuid
from pathlib import Path

from support.base import (
    SetupError,
    find_free_ports,
    get_binary,
    wait_until,
)
from support.models import SMALL_MODEL


class Cluster:
    """`addresses` has spare entries for replicas that are added later."""

    def __init__(self, directory, replica_count, spare_count=0):
        self.directory, self.binary = Path(directory), get_binary()
        ports = find_free_ports(replica_count + spare_count)
        self.addresses = {index + 1: f"127.0.0.1:{port}" for index, port in enumerate(ports)}
        self.listen_addresses = dict(self.addresses)
        self.initial_ids = list(range(1, replica_count + 1))
        self.replicas, self.workers = {}, {}
        self.config = self.directory / "config" / "cluster.toml"
        initial_addresses = ",".join(self.addresses[index] for index in self.initial_ids)
        self.run_command(
            "init", "--coordinators", initial_addresses, "--output", self.config.parent
        )
        credentials = self.config.parent / "credentials"
        self.token = (credentials / "api.token").read_text().strip()
        self.tls = ssl.create_default_context(cafile=credentials / "ca.pem")

    def run_command(self, *arguments, is_checked=True, timeout_seconds=150):
        result = subprocess.run(
            [self.binary, "--json", *map(str, arguments)],
            env={**os.environ, "SHUNTER_CLUSTER": str(self.config)},
            capture_output=True,
            text=True,
            timeout=timeout_seconds,
        )
        if is_checked and result.returncode != 0:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.stdout}")
        return json.loads(result.stdout or "{}")

    def spawn_process(self, name, *arguments):
        with open(self.directory / f"{name}.log", "ab") as log_file:
            command = [self.binary, *map(str, arguments), "--cluster", str(self.config)]
            return subprocess.Popen(command, stdout=log_file, stderr=log_file)

    def get_data_directory(self, replica_id):
        return self.directory / f"replica-{replica_id}"

    def start_replica(self, replica_id):
        self.replicas[replica_id] = self.spawn_process(
            f"replica-{replica_id}",
            *("coordinator", "--id", replica_id),
            *("--data-dir", self.get_data_directory(replica_id)),
            *("--advertise", self.addresses[replica_id]),
            *("--listen", self.listen_addresses[replica_id]),
        )

    def stop_replica(self, replica_id, signal_number=signal.SIGKILL):
        process = self.replicas.pop(replica_id)
        process.send_signal(signal_number)
        process.wait()

    def empty_replica(self, replica_id):
        shutil.rmtree(self.get_data_directory(replica_id))

    def start_worker(self, name, thread_count=1, *arguments):
        self.workers[name] = self.spawn_process(
            f"worker-{name}",
            *("worker", "--threads", thread_count, "--name", name),
            *("--cache-dir", self.directory / f"cache-{name}", *arguments),
        )

    def stop_worker(self, name, signal_number=signal.SIGKILL):
        process = self.workers.pop(name)
        process.send_signal(signal_number)
        process.wait()

    def bootstrap_cluster(self):
        for replica_id in self.initial_ids:
            self.start_replica(replica_id)
        self.wait_for_path("/healthz", self.initial_ids)
        self.run_command("bootstrap")
        self.wait_for_path("/readyz", self.initial_ids)

    def add_replica(self, replica_id):
        self.start_replica(replica_id)
        self.wait_for_path("/healthz", [replica_id])
        self.run_command(
            "replica", "add", "--id", replica_id, "--address", self.addresses[replica_id]
        )

    def wait_for_path(self, path, replica_ids, timeout_seconds=30):
        for replica_id in replica_ids:
            wait_until(
                lambda: self.send_request(replica_id, "GET", path)[0] == 200,
                timeout_seconds,
                f"{path} of replica {replica_id}",
            )

    def send_request(
        self, replica_id, method, path, body=None, content_type=None, timeout_seconds=12
    ):
        """Returns the HTTP status and the decoded body, or status 0 without a reply."""
        headers = {"Authorization": f"Bearer {self.token}"}
        if isinstance(body, dict):
            body, content_type = json.dumps(body).encode(), "application/json"
        if content_type:
            headers["Content-Type"] = content_type
        connection = http.client.HTTPSConnection(
            self.listen_addresses[replica_id], context=self.tls, timeout=timeout_seconds
        )
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()
        try:
            return response.status, json.loads(content)
        except ValueError:
            return response.status, content.decode(errors="replace")

    def post_job(self, replica_id, model, options, file_name="model.lp", timeout_seconds=60):
        boundary = uuid.uuid4().hex
        model = model if isinstance(model, bytes) else model.encode()
        header = f"--{boundary}\r\nContent-Disposition: form-data; name="
        body = (
            (
                f'{header}"options"\r\n\r\n{json.dumps(options)}\r\n'
                f'{header}"model"; filename="{file_name}"\r\n\r\n'
            ).encode()
            + model
            + f"\r\n--{boundary}--\r\n".encode()
        )
        content_type = f"multipart/form-data; boundary={boundary}"
        return self.send_request(
            replica_id, "POST", "/v1/jobs", body, content_type, timeout_seconds
        )

    def submit_job(self, replica_id, name, model=SMALL_MODEL, file_name="model.lp", **options):
        """Retries with one request id, and returns the acknowledged job id."""
        options = {"name": name, "request_id": name, **options}

        def try_submit():
            status, reply = self.post_job(replica_id, model, options, file_name)
            return reply["job_id"] if status in (200, 201) else None

        return wait_until(try_submit, 30, f"the submit of job {name}")

    def get_job(self, replica_id, job_id):
        status, reply = self.send_request(replica_id, "GET", f"/v1/jobs/{job_id}")
        return reply if status == 200 else None

    def list_job_names(self, replica_id):
        status, reply = self.send_request(replica_id, "GET", "/v1/jobs")
        return [job["name"] for job in reply["jobs"]] if status == 200 else None

    def find_leader(self, replica_ids=None, timeout_seconds=30):
        def find_confirmed_leader():
            for replica_id in replica_ids or list(self.replicas):
                reply = self.send_request(replica_id, "GET", "/v1/leader", timeout_seconds=4)
                if reply[0] == 204:
                    return replica_id
            return None

        return wait_until(find_confirmed_leader, timeout_seconds, "a leader")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in [*self.replicas.values(), *self.workers.values()]:
            process.kill()
            process.wait()


def split_address(address):
    host, port = address.rsplit(":", 1)
    return host, int(port)
