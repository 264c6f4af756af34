import http.client
import json
import time
from contextlib import closing
from pathlib import Path

from faultcheck.models import ModelSpec, format_mps

SMALL_MODEL = ModelSpec("blocks", 20, 1)
#: Far too many points to enumerate during a test.
ENDLESS_MODEL = ModelSpec("count", 70, 1)


def wait_until(condition, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"the condition is false after {timeout_seconds} s"
        time.sleep(0.05)
    return result


def write_model(directory, spec):
    path = directory / "model.mps"
    path.write_text(format_mps(spec))
    return str(path)


def run_json(cluster, *arguments):
    return json.loads(cluster.commands.run(*arguments).stdout)


def get_status(cluster, job_id):
    return wait_until(
        lambda: "error" not in (reply := run_json(cluster, "status", job_id)) and reply
    )


def submit_count(cluster, directory, spec, *options):
    return run_json(cluster, "submit", write_model(directory, spec), "--count", *options)["job_id"]


def get_cpu_ticks(node):
    fields = Path(f"/proc/{node.process.pid}/stat").read_text().rpartition(")")[2].split()
    return int(fields[11]) + int(fields[12])


def open_connection(cluster, replica, timeout=90):
    context = cluster.credentials.context
    connection = http.client.HTTPSConnection(replica.address, timeout=timeout, context=context)
    connection.connect()
    return connection


def get_path(cluster, replica, path, **headers):
    """Returns the HTTP status and the body."""
    with closing(open_connection(cluster, replica)) as connection:
        headers["Authorization"] = f"Bearer {cluster.credentials.token}"
        connection.request("GET", path, headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode()
