"""A cluster that is driven through the command line, as by an operator."""

import contextlib
import http.client
import json
import shutil
import signal
import ssl
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

from support.base import (
    SetupError,
    find_free_ports,
    get_binary,
    wait_until,
)


def run_shunter(*arguments, binary=None, timeout_seconds=60):
    """Returns the JSON result of one command, with its `exit_code`."""
    command = [binary or get_binary(), "--json", "--quiet", *map(str, arguments)]
    try:
        process = subprocess.run(command, capture_output=True, text=True, timeout=timeout_seconds)
    except subprocess.TimeoutExpired:
        return {"error": "timeout", "exit_code": None}
    try:
        result = json.loads(process.stdout)
    except ValueError:
        result = {"error": "no_json", "message": process.stderr[-500:]}
    return {**result, "exit_code": process.returncode}


def require_success(result):
    if result["exit_code"] != 0:
        raise SetupError(f"a command failed: {result}")
    return result


class Cluster:
    def __init__(self, directory, replica_count=3, binary=None):
        self.directory, self.binary = Path(directory), binary or get_binary()
        self.directory.mkdir(parents=True, exist_ok=True)
        self.ports = dict(enumerate(find_free_ports(replica_count + 3), start=1))
        self.replica_ids = list(range(1, replica_count + 1))
        self.processes = {}
        addresses = ",".join(self.get_address(index) for index in self.replica_ids)
        output = self.directory / "config"
        result = run_shunter(
            "init", "--coordinators", addresses, "--output", output, binary=self.binary
        )
        require_success(result)
        self.config_path = output / "cluster.toml"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for name in list(self.processes):
            self.stop_node(name, signal.SIGKILL)

    def get_address(self, replica_id):
        return f"127.0.0.1:{self.ports[replica_id]}"

    def get_data_directory(self, replica_id):
        return self.directory / f"coordinator-{replica_id}"

    def get_log_path(self, name):
        return self.directory / f"node-{name}.log"

    def start_node(self, name, *arguments, config_path=None, prefix=()):
        config_path = config_path or self.config_path
        command = [*prefix, self.binary, *map(str, arguments), "--cluster", str(config_path)]
        with open(self.get_log_path(name), "a") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)
        return self.processes[name]

    def start_coordinator(self, replica_id, *arguments, **options):
        directory = self.get_data_directory(replica_id)
        arguments = ["coordinator", "--id", replica_id, "--data-dir", directory, *arguments]
        return self.start_node(replica_id, *arguments, **options)

    def start_worker(self, name="worker", *arguments, thread_count=1, **options):
        cache = self.directory / f"cache-{name}"
        arguments = ["worker", "--threads", thread_count, "--cache-dir", cache, *arguments]
        return self.start_node(name, *arguments, **options)

    def send_signal(self, name, signal_number):
        self.processes[name].send_signal(signal_number)

    def stop_node(self, name, signal_number=signal.SIGTERM):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.send_signal(signal.SIGCONT)
        return process.wait(timeout=30)

    def erase_disk(self, replica_id):
        shutil.rmtree(self.get_data_directory(replica_id))

    def run_command(self, *arguments, timeout_seconds=60):
        arguments = [*arguments, "--cluster", self.config_path]
        return run_shunter(*arguments, binary=self.binary, timeout_seconds=timeout_seconds)

    def bootstrap_cluster(self):
        for replica_id in self.replica_ids:
            self.start_coordinator(replica_id)
        require_success(self.run_command("bootstrap"))
        return self.wait_until_healthy()

    def get_healthy_status(self, replica_ids=None):
        status = self.run_command("status")
        healthy_ids = {entry["id"] for entry in status.get("replicas", []) if entry["is_healthy"]}
        return status if healthy_ids >= set(replica_ids or self.replica_ids) else None

    def wait_until_healthy(self, replica_ids=None, timeout_seconds=30):
        def get_status():
            return self.get_healthy_status(replica_ids)

        return wait_until(get_status, timeout_seconds, "healthy replicas")

    def submit_job(self, model_path, *arguments):
        return require_success(self.run_command("submit", model_path, *arguments))["job_id"]

    def solve_named_job(self, name, optimum):
        """Solves a one-variable model whose optimal objective is `optimum`."""
        path = self.directory / f"model-{optimum}.lp"
        path.write_text(f"Minimize\n obj: x\nSubject To\n c: x >= {optimum}\nGeneral\n x\nEnd\n")
        require_success(self.run_command("wait", self.submit_job(path, "--name", name)))

    def list_jobs(self):
        """Returns (job id, name, objective) of each job, or the error code."""
        result = self.run_command("jobs")
        jobs = [(job["job_id"], job["name"], job["objective"]) for job in result.get("jobs", [])]
        return result.get("error") or sorted(jobs)

    def force_recovery(self, replica_id):
        directory = self.get_data_directory(replica_id)
        require_success(run_shunter("recover", "--data-dir", directory, "--force"))

    def get_token(self):
        return (self.config_path.parent / "credentials/api.token").read_text().strip()

    def open_connection(self, replica_id, timeout_seconds=30):
        context = ssl.create_default_context(cafile=self.config_path.parent / "credentials/ca.pem")
        port = self.ports[replica_id]
        return http.client.HTTPSConnection(
            "127.0.0.1", port, context=context, timeout=timeout_seconds
        )

    def send_request(self, replica_id, method, path, body=None, headers=None, timeout_seconds=30):
        """Returns the HTTP status and the body, or None and the transport error."""
        headers = {"Authorization": f"Bearer {self.get_token()}", **(headers or {})}
        with contextlib.closing(self.open_connection(replica_id, timeout_seconds)) as connection:
            try:
                connection.request(method, path, body, headers)
                response = connection.getresponse()
                return response.status, response.read()
            except (OSError, http.client.HTTPException) as error:
                return None, repr(error).encode()

    def list_exited_replicas(self):
        return [index for index in self.replica_ids if self.processes[index].poll() is not None]

    def fetch_path(self, replica_id, path):
        """Returns the HTTP status and the body of a GET request, or (None, "")."""
        credentials = self.config_path.parent / "credentials"
        context = ssl.create_default_context(cafile=credentials / "ca.pem")
        headers = {"Authorization": "Bearer " + (credentials / "api.token").read_text().strip()}
        request = urllib.request.Request(
            f"https://{self.get_address(replica_id)}{path}", None, headers
        )
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        try:
            with urllib.request.build_opener(*handlers).open(request, timeout=5) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError:
            return None, ""


def encode_form(fields):
    """Returns the body and the headers of a multipart request with the bytes in `fields`."""
    boundary = "7f3a1c9e5b2d4f60"
    parts = [
        f'--{boundary}\r\nContent-Disposition: form-data; name="{name}"\r\n\r\n'.encode()
        + content
        + b"\r\n"
        for name, content in fields.items()
    ]
    body = b"".join(parts) + f"--{boundary}--\r\n".encode()
    return body, {"Content-Type": f"multipart/form-data; boundary={boundary}"}


def read_peak_memory_mib(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) // 1024
