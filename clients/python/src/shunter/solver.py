"""One call that solves a model, on this machine or on a cluster."""

import dataclasses
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import uuid
import warnings
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from datetime import datetime
from functools import partial
from importlib.metadata import distributions
from pathlib import Path
from queue import SimpleQueue
from typing import IO, Any, Literal, Unpack

from .client import Client, retry_without_quorum
from .errors import (
    NoQuorumError,
    OutcomeUnknownError,
    ShunterError,
    add_error_note,
    convert_os_errors,
    create_error,
)
from .failover import run_in_background
from .monitor import Monitor, SolutionCallback
from .output_files import check_output_paths
from .progress import SolverLog, open_log
from .types import (
    DualModel,
    Duals,
    JobOptions,
    JobState,
    JobStatus,
    Result,
    StrPath,
    convert_numpy_values,
    encode_assignment,
    format_deadline,
    needs_header,
    parse_solution,
    validate_option_names,
)

SOLUTION_FILE_NAME = "best.sol"

StopReason = JobState | Literal["larger_gap_limit"]


def solve(
    model: StrPath,
    *,
    cluster: StrPath | None = None,
    threads: int | None = None,
    data_dir: StrPath | None = None,
    verbose: bool = False,
    log_file: StrPath | None = None,
    executable: StrPath | None = None,
    absolute_gap: float | None = None,
    conflict: StrPath | None = None,
    violations: StrPath | None = None,
    duals: DualModel | None = None,
    on_solution: SolutionCallback | None = None,
    **options: Unpack[JobOptions],
) -> Result:
    """Solve the model file `model`, and return the final status and the best solution.

    With `cluster`, the path of a `cluster.toml`, the job runs there, and KeyboardInterrupt leaves
    it running. Otherwise it runs on this machine in the binary that `find_binary(executable)`
    returns, with `threads` threads, and is resumable if `data_dir` is given. `verbose` prints the
    progress to stderr, and `log_file` saves it. `absolute_gap` and the output files `conflict` and
    `violations` are as on the command line. `duals` selects the model of `Result.duals`.
    `on_solution` receives ever better solutions, and cancels the job by returning a true value.
    """
    arguments = {
        "cluster": cluster,
        "threads": threads,
        "data_dir": data_dir,
        "verbose": verbose,
        "log_file": log_file,
        "executable": executable,
        "absolute_gap": absolute_gap,
        "conflict": conflict,
        "violations": violations,
        "duals": duals,
    }
    monitor = on_solution and Monitor(on_solution)
    with open_solve(model, {**options, **arguments}, monitor) as result:
        return result


@contextmanager
def open_solve(
    model: StrPath, arguments: Mapping[str, Any], monitor: Monitor | None
) -> Iterator[Result]:
    """Yield the result of `solve` with these keyword `arguments`.

    An exception of the body names the job or the directory that still has the result.
    """
    options: Any = dict(arguments)
    cluster, verbose, log_file, executable, duals = (
        options.pop(key, None) for key in ("cluster", "verbose", "log_file", "executable", "duals")
    )
    local_keys = ("data_dir", "conflict", "violations", "threads", "absolute_gap")
    flags = {key: options.pop(key, None) for key in local_keys}
    validate_option_names(options, JobOptions)
    if (absolute_gap := flags["absolute_gap"]) is not None and not absolute_gap >= 0:
        raise ShunterError("bad_input", f"absolute_gap is {absolute_gap}; expected at least 0")
    if duals not in (None, "fixed", "relaxation"):
        raise ShunterError("bad_input", f"duals is {duals!r}; expected 'fixed' or 'relaxation'")
    if cluster is not None and (flags["threads"] is not None or flags["data_dir"] is not None):
        raise ShunterError("bad_input", "threads and data_dir cannot be combined with cluster")
    check_solve_paths(model, arguments)
    with open_log(verbose, log_file) as log, ExitStack() as stack:
        log.hidden_warnings = monitor.hidden_warnings if monitor else ()
        if cluster is None:
            binary = require_binary(executable)
            directory = stack.enter_context(create_solve_directory(binary, bool(flags["data_dir"])))
            result = solve_locally(
                model, binary, directory, log, {**options, **flags}, duals, monitor
            )
        else:
            client = Client(cluster)
            submitted_job = client.submit_job(model, **options)
            job_id = submitted_job.job_id
            stack.enter_context(name_submitted_job(job_id, cluster))
            log.record_warnings(submitted_job)
            result = follow_job(client, job_id, absolute_gap, log, monitor or Monitor())
            result = add_warnings(result, submitted_job)
            client.write_row_files(result.job, flags["conflict"], flags["violations"])
            result = add_duals(
                result, duals, lambda relaxation: client.get_duals(job_id, relaxation=relaxation)
            )
        log.record_outcome(result.job)
        yield result


@contextmanager
def name_submitted_job(job_id: str, cluster: StrPath) -> Iterator[None]:
    try:
        with convert_os_errors():
            yield
    except BaseException as error:
        add_error_note(error, f"the model was submitted as job {job_id} to {cluster}")
        raise


def add_warnings(result: Result, submitted_job: JobStatus) -> Result:
    """Add the warnings that only the reply to a repeated submit has."""
    merged = list(dict.fromkeys([*result.job.warnings, *submitted_job.warnings]))
    job = JobStatus.parse_json({**result.job.fields, "warnings": merged})
    return dataclasses.replace(result, job=job)


def add_duals(
    result: Result, model: DualModel | None, get_duals: Callable[[bool], Duals]
) -> Result:
    """The argument of `get_duals` selects the relaxation. Its failure does not lose the result."""
    if model is None or result.values is None:
        return result
    try:
        with convert_os_errors():
            duals = get_duals(model == "relaxation")
    except ShunterError as error:
        warnings.warn(f"no duals: {error}", stacklevel=3)
        return result
    if not duals.is_optimal:
        warnings.warn("the duals are estimates at their time limit", stacklevel=3)
    return dataclasses.replace(result, duals=duals)


def check_solve_paths(model: StrPath | None, options: Mapping[str, Any]) -> None:
    inputs = {key: options.get(key) for key in ("cluster", "start", "fix", "decomposition")}
    outputs = {key: options.get(key) for key in ("conflict", "violations", "log_file")}
    check_output_paths(outputs, {"model": model, **inputs})


def follow_job(
    client: Client, job_id: str, absolute_gap: float | None, log: SolverLog, monitor: Monitor
) -> Result:
    request_id = uuid.uuid4().hex
    for job in client.watch_job(job_id):
        log.record_status(job)
        if monitor.needs_solution(job):
            monitor.report_solution(retry_without_quorum(client.get_solution, job_id))
        if not job.is_finished and (monitor.is_stop_requested or is_within_gap(job, absolute_gap)):
            # After a loss of quorum, the next status repeats the request with the same id.
            with suppress(NoQuorumError, OutcomeUnknownError):
                client.cancel_job(job_id, request_id=request_id)
                request_id = uuid.uuid4().hex
    return client.wait_for_job(job_id)


def is_within_gap(job: JobStatus, absolute_gap: float | None) -> bool:
    """Test a positive `absolute_gap`. At a gap of 0, a job ends by itself."""
    if not absolute_gap or job.objective is None or job.bound is None:
        return False
    return abs(job.objective - job.bound) <= absolute_gap


def get_stop_reason(job: JobStatus, options: Mapping[str, Any]) -> StopReason:
    """Return the status of `job`, with `gap_limit` only for the gaps of `options`.

    A repeated `request_id` or an update can give the job a larger gap.
    """
    is_within_absolute_gap = is_within_gap(job, options.get("absolute_gap"))
    if job.status == "cancelled" and is_within_absolute_gap:
        return "gap_limit"
    gap = float(options.get("gap") or 0)
    if job.status == "gap_limit" and job.fields["options"]["gap"] > gap:
        # `job.gap` and the absolute gap are those of the last level only.
        is_within_relative_gap = job.gap is not None and job.gap <= gap
        if job.levels or not (is_within_relative_gap or is_within_absolute_gap):
            return "larger_gap_limit"
    return job.status


def find_binary(executable: StrPath | None = None) -> str | None:
    """Resolve `executable`, or else `SHUNTER_BINARY`, the wheel's binary, or the one in `PATH`."""
    configured_path = executable or os.environ.get("SHUNTER_BINARY")
    return shutil.which(os.fspath(configured_path or find_wheel_binary() or "shunter"))


def require_binary(executable: StrPath | None) -> str:
    if (binary := find_binary(executable)) is not None:
        return binary
    hint = f"executable is {executable}" if executable else "add it to PATH, or set SHUNTER_BINARY"
    raise ShunterError("bad_input", f"cannot find the shunter binary; {hint}")


def find_wheel_binary() -> str | None:
    """Find the installed script, which is not in `PATH` unless its environment is activated."""
    for package in distributions(name="shunter"):
        for file in package.files or []:
            if file.name == "shunter":
                # `pip install --target` moves the script, and leaves its old path in RECORD.
                moved_script = shutil.which(str(package.locate_file("bin/shunter")))
                return moved_script or shutil.which(str(file.locate()))
    return None


def may_have_solution(binary: str, data_dir: Path) -> bool:
    """Read the ledger of a local solve, which commits a solution before it writes its file."""
    arguments = [binary, "recover", "--json", f"--data-dir={data_dir}"]
    try:
        reply = json.loads(subprocess.run(arguments, capture_output=True, check=False).stdout)
    except (OSError, ValueError):
        return data_dir.exists()
    if "error" in reply:
        # A directory without a ledger is `bad_input`.
        return bool(reply["error"] != "bad_input")
    return any(JobStatus.parse_json(job).has_solution for job in reply["jobs"])


@contextmanager
def create_solve_directory(binary: str, has_data_dir: bool) -> Iterator[Path]:
    """Yield a temporary directory, which an exception keeps if it has the only solution."""
    with convert_os_errors():
        directory = Path(tempfile.mkdtemp(prefix="shunter-"))
    solution_file, is_kept = directory / SOLUTION_FILE_NAME, False
    try:
        with convert_os_errors():
            yield directory
    except BaseException as error:
        if has_data_dir:
            raise
        # A second KeyboardInterrupt must not remove the directory.
        data_dir, is_kept = directory / "data", True
        if solution_file.exists():
            note = f"{solution_file} keeps the best solution, and data_dir={data_dir} resumes"
            add_error_note(error, note)
        elif is_kept := may_have_solution(binary, data_dir):
            add_error_note(error, f"data_dir={data_dir} keeps the best solution, and resumes")
        elif directory.name in str(error):
            add_error_note(error, f"{directory} had no solution, and has been removed")
        raise
    finally:
        if not is_kept:
            shutil.rmtree(directory, ignore_errors=True)


def solve_locally(
    model: StrPath,
    binary: str,
    directory: Path,
    log: SolverLog,
    options: dict[str, Any],
    duals: DualModel | None,
    monitor: Monitor | None,
) -> Result:
    solution_file = directory / SOLUTION_FILE_NAME
    # A solve without an error removes `directory`, so its log must not name it.
    variables = {} if options["data_dir"] else {"SHUNTER_NO_RESUME_HINT": "1"}
    options["data_dir"] = options["data_dir"] or directory / "data"
    arguments = [binary, "solve", "--json", f"--solution={solution_file}"]
    arguments += [] if log.streams else ["--quiet"]
    arguments += ["--json-lines"] if monitor else []
    arguments += format_options(options, directory)
    arguments += ["--", os.fspath(model)]
    job = JobStatus.parse_json(run_command(arguments, log, monitor, variables))
    if not job.has_solution:
        return Result(job, None)

    def get_duals(is_relaxation: bool) -> Duals:
        flags = format_options(
            {"data_dir": options["data_dir"], "relaxation": is_relaxation}, directory
        )
        return Duals.parse_json(run_command([binary, "duals", "--json", *flags, job.job_id], log))

    values = parse_solution(solution_file.read_text(encoding="utf-8"))
    return add_duals(Result(job, values), duals, get_duals)


def format_options(options: Mapping[str, Any], scratch_directory: Path) -> list[str]:
    """Return command-line options. A mapping is written to a file in `scratch_directory`."""
    arguments = []
    for key, value in convert_numpy_values(options).items():
        flag = "--" + key.replace("_", "-")
        if key == "settings" and value is not None:
            arguments += [f"--set={name}={setting}" for name, setting in value.items()]
        elif isinstance(value, Mapping):
            content = encode_assignment(value, keeps_header=needs_header(key, options))
            (scratch_directory / key).write_bytes(content)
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


def run_command(
    arguments: list[str],
    log: SolverLog,
    monitor: Monitor | None = None,
    variables: Mapping[str, str] | None = None,
) -> dict[str, Any]:
    """Run a `shunter --json` command with the environment `variables`, and return its object."""
    # With the inherited stderr, a terminal gets the live line.
    inherits_stderr = log.streams in ([], [sys.__stderr__]) and not log.hidden_warnings
    stderr = None if inherits_stderr else subprocess.PIPE
    # The pipe of stdout closes if this process is killed.
    environment = {**os.environ, **(variables or {}), "SHUNTER_STOP_WITHOUT_READER": "1"}
    # A file for the output could lose the error of a full disk.
    with subprocess.Popen(
        arguments, stdout=subprocess.PIPE, stderr=stderr, env=environment, encoding="utf-8"
    ) as process:
        lines: SimpleQueue[tuple[IO[str], str]] = SimpleQueue()
        streams = [stream for stream in (process.stdout, process.stderr) if stream]
        readers = [run_in_background(partial(forward_lines, stream, lines)) for stream in streams]
        try:
            body = handle_lines(process, lines, len(streams), log, monitor or Monitor())
        except BaseException:
            # The solver commits its open nodes before it exits.
            process.send_signal(signal.SIGTERM)
            raise
        finally:
            process.wait()
            for reader in readers:
                reader.result()
    if body is None:
        raise ShunterError("failed", f"{arguments[0]} exited with code {process.returncode}")
    if "error" in body:
        raise create_error(body)
    return body


def forward_lines(stream: IO[str], lines: SimpleQueue[tuple[IO[str], str]]) -> None:
    """Drain `stream`, so that a slow callback never blocks the solver. An empty line ends it."""
    try:
        for line in stream:
            lines.put((stream, line))
    finally:
        lines.put((stream, ""))


def handle_lines(
    process: subprocess.Popen[str],
    lines: SimpleQueue[tuple[IO[str], str]],
    stream_count: int,
    log: SolverLog,
    monitor: Monitor,
) -> dict[str, Any] | None:
    """Return the last object on stdout. A slow `monitor` skips to the latest solution."""
    result, unreported, has_started, has_signal = None, None, False, False
    while stream_count:
        stream, line = lines.get()
        if not line:
            stream_count -= 1
        elif stream is process.stderr:
            log.forward_line(line.rstrip("\n"))
        elif line.endswith("\n"):
            body = json.loads(line)
            if "text" not in body:
                result = body
            else:
                has_started, unreported = True, body if body["text"] else unreported
        if unreported and (lines.empty() or not stream_count):
            job, values = (
                JobStatus.parse_json(unreported["job"]),
                parse_solution(unreported["text"]),
            )
            unreported = None
            monitor.report_solution(Result(job, values))
        # Before its first status, the solver would exit without a result.
        if monitor.is_stop_requested and has_started and not has_signal:
            process.send_signal(signal.SIGTERM)
            has_signal = True
    return result
