import json
import time

from faultcheck.models import ModelSpec, format_mps

SMALL_MODEL = ModelSpec("blocks", 20, 1)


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
