"""One call that solves a model, on this machine or on a cluster."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Mapping
from datetime import datetime
from pathlib import Path
from typing import Any, Unpack

from .client import Client
from .errors import ShunterError, create_error
from .types import (
    JobOptions,
    JobStatus,
    Result,
    StrPath,
    encode_assignment,
    format_deadline,
    parse_solution,
    validate_option_names,
)


def solve(
    model: StrPath,
    *,
    cluster: StrPath | None = None,
    threads: int | None = None,
    data_dir: StrPath | None = None,
    verbose: bool = False,
    conflict: StrPath | None = None,
    violations: StrPath | None = None,
    **options: Unpack[JobOptions],
) -> Result:
    """Solve the model file `model`, and return the final status and the best solution.

    With `cluster`, the path of a `cluster.toml`, the job runs there, and KeyboardInterrupt leaves
    it running. Otherwise it runs on this machine in the `shunter` binary (`SHUNTER_BINARY`, or
    `PATH`), with `threads` threads, and is resumable if `data_dir` is given. `verbose` prints the
    progress to stderr. `conflict` and `violations` are output files, as on the command line.
    """
    validate_option_names(options, JobOptions)
    if cluster is None:
        paths = {"data_dir": data_dir, "conflict": conflict, "violations": violations}
        return solve_locally(model, verbose, {**options, **paths, "threads": threads})
    if threads is not None or data_dir is not None:
        raise ShunterError("bad_input", "threads and data_dir cannot be combined with cluster")
    client = Client(cluster)
    job_id = client.submit_job(model, **options).job_id
    if verbose:
        for job in client.watch_job(job_id):
            progress = f"objective {job.objective}, bound {job.bound}, {job.node_count} nodes"
            print(f"job {job_id} {job.waiting_reason or job.status}: {progress}", file=sys.stderr)
    result = client.wait_for_job(job_id)
    client.write_row_files(result.job, conflict, violations)
    return result


def find_binary() -> str | None:
    """Return the path of the `shunter` binary, if there is one."""
    return shutil.which(os.environ.get("SHUNTER_BINARY", "shunter"))


def solve_locally(model: StrPath, verbose: bool, options: dict[str, Any]) -> Result:
    binary = find_binary()
    if binary is None:
        message = "cannot find the shunter binary; add it to PATH, or set SHUNTER_BINARY"
        raise ShunterError("bad_input", message)
    with tempfile.TemporaryDirectory(prefix="shunter-") as directory:
        solution_file = Path(directory, "best.sol")
        options["data_dir"] = options["data_dir"] or Path(directory, "data")
        arguments = [binary, "solve", "--json", f"--solution={solution_file}"]
        arguments += [] if verbose else ["--quiet"]
        arguments += format_options(options, Path(directory))
        job = JobStatus.parse_json(run_command([*arguments, "--", os.fspath(model)]))
        if job.objective is None:
            return Result(job, None)
        return Result(job, parse_solution(solution_file.read_text(encoding="utf-8")))


def format_options(options: Mapping[str, Any], scratch_directory: Path) -> list[str]:
    """Return command-line options. A mapping is written to a file in `scratch_directory`."""
    arguments = []
    for key, value in options.items():
        flag = "--" + key.replace("_", "-")
        if isinstance(value, Mapping):
            (scratch_directory / key).write_bytes(encode_assignment(value))
            arguments.append(f"{flag}={scratch_directory / key}")
        elif isinstance(value, list | tuple):
            arguments += [f"{flag}={element}" for element in value]
        elif isinstance(value, datetime):
            arguments.append(f"{flag}={format_deadline(value)}")
        elif value is True:
            arguments.append(flag)
        elif value is not None and value is not False:
            arguments.append(f"{flag}={value}")
    return arguments


def run_command(arguments: list[str]) -> dict[str, Any]:
    """Run a `shunter --json` command, and return the object that it prints."""
    with subprocess.Popen(arguments, stdout=subprocess.PIPE) as process:
        try:
            output, _ = process.communicate()
        except BaseException:
            # The solver commits its open nodes before it exits.
            process.send_signal(signal.SIGTERM)
            process.wait()
            raise
    if not output:
        raise ShunterError("failed", f"{arguments[0]} exited with code {process.returncode}")
    body: dict[str, Any] = json.loads(output)
    if "error" in body:
        raise create_error(body)
    return body
