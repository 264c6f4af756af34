"""Reads counts of work from the debug log of a solve. They do not depend on the machine's speed."""

import json
import os
import subprocess
import threading
from collections import Counter

from support.base import get_binary
from support.cpu_time import IDLE_TIMEOUT_SECONDS


def solve_with_correction_work(directory, should_stop, *arguments):
    """Returns the status, and the `cycle_count` and `rational_work` of all corrections of duals.

    The status is `None` if `should_stop` holds for those counts before the solve ends.
    """
    command = [
        get_binary(),
        "solve",
        *map(str, arguments),
        "--json",
        "--quiet",
        "--log-format=json",
    ]
    levels = "shunter_relax::certifier::ray_duals=debug"
    environment = {**os.environ, "TMPDIR": str(directory), "SHUNTER_LOG": levels}
    work, pipe = Counter(), subprocess.PIPE
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True, env=environment) as process:
        timer = threading.Timer(IDLE_TIMEOUT_SECONDS, process.kill)
        timer.start()
        try:
            for line in process.stderr:
                event = json.loads(line) if line.startswith("{") else {}
                work.update({name: event.get(name, 0) for name in ("cycle_count", "rational_work")})
                if should_stop(work):
                    return None, work
            return json.load(process.stdout)["status"], work
        finally:
            timer.cancel()
            process.kill()
