"""Runs the binary that `SHUNTER_BINARY` names."""

import json
import os
import resource
import subprocess
from pathlib import Path
from typing import Any, TypeAlias

Reply: TypeAlias = dict[str, Any]

DEFAULT_BINARY = Path(__file__).resolve().parents[3] / "target/debug/shunter"
BINARY = Path(os.environ.get("SHUNTER_BINARY", DEFAULT_BINARY)).resolve()
# Ends a process that neither finishes nor computes.
WALL_SECONDS_PER_CPU_SECOND = 10


def run_shunter(directory: Path, *arguments: object, cpu_seconds: int = 50) -> Reply:
    """Returns the JSON output. The limit is in processor time, so the load has no effect on it."""
    environment = os.environ | {"TMPDIR": str(directory)}
    environment.pop("SHUNTER_CLUSTER", None)
    command, pipe = [str(BINARY), *map(str, arguments), "--json", "--quiet"], subprocess.PIPE
    with subprocess.Popen(
        command, stdout=pipe, stderr=pipe, text=True, cwd=directory, env=environment
    ) as process:
        try:
            resource.prlimit(process.pid, resource.RLIMIT_CPU, (cpu_seconds, cpu_seconds))
            output, errors = process.communicate(timeout=WALL_SECONDS_PER_CPU_SECOND * cpu_seconds)
        except subprocess.TimeoutExpired as error:
            return {"status": "idle", "detail": f"no result after timeout={error.timeout} s"}
        finally:
            process.kill()
    if "panicked" in errors:
        return {"status": "panic", "detail": errors[errors.index("panicked") :][:300]}
    if not output:
        detail = f"exit code {process.returncode} with cpu_seconds={cpu_seconds} {errors[-300:]}"
        return {"status": "killed", "detail": detail}
    reply: Reply = json.loads(output)
    return {"status": "refused", "detail": reply["message"]} if "error" in reply else reply
