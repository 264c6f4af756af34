"""Runs fault schedules on this machine, records a history on any cluster, and checks the result."""

import argparse
import json
import math
import os
import shutil
import signal
import sys
import traceback
from collections import Counter
from contextlib import closing
from dataclasses import asdict
from functools import partial
from multiprocessing import Pool
from pathlib import Path

from .checks import Violation
from .churn_run import record_churn_run
from .client import CommandClient, read_credentials
from .history import Recorder
from .local_run import RunOptions
from .observer import Observer
from .remote_run import CommandFault, record_remote_run
from .replica_faults import REPLICA_FAULT_WEIGHTS
from .report import RESOURCE_FILE_NAME, Report, check_run
from .scenarios import SCENARIOS
from .soak import run_soak
from .workload import WorkloadOptions

SOAK_LARGE_MODEL_COUNT = 4
SOAK_THREAD_COUNTS = (2, 2, 2)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="run and check seeded fault schedules on this machine")
    run.add_argument("--scenario", choices=list(SCENARIOS), default="mixed")
    run.add_argument("--run-count", type=int, default=1, help="runs, with consecutive seeds")
    run.add_argument("--parallel", type=int, default=1, help="runs at a time; each uses 4 cores")
    run.add_argument("--upgrade-binary", type=Path, help="for `maintenance` and `upgrade`")
    run.add_argument("--replicas", type=int, choices=[3, 5], help="default: 5 for odd seeds")
    run.add_argument("--faults", nargs="+", default=[], choices=list(REPLICA_FAULT_WEIGHTS))
    run.add_argument("--pause-seconds", type=float, help="length of pauses and quorum losses")
    run.add_argument("--threads", type=int, nargs="+", default=[], help="one count per worker")
    run.add_argument("--large-models", action="store_true", help="add jobs of over 4,000 rows")
    run.add_argument("--large-scale", type=int, default=1, help="multiplies their size")
    run.add_argument("--medium-models", action="store_true", help="add jobs with cuts and blocks")
    run.add_argument(
        "--models",
        type=Path,
        nargs="+",
        default=[],
        metavar="FILE",
        help="add jobs of these MPS files; a .sol file beside each holds an optimal solution",
    )
    run.add_argument("--keep", action="store_true", help="also keep the files of passed runs")
    soak = commands.add_parser("soak", help="run one cluster for long, and check its resources")
    churn = commands.add_parser("churn", help="run one job for long while workers are replaced")
    churn.add_argument("--threads", type=int, nargs="+", default=[2, 1, 1], help="one per worker")
    churn.add_argument(
        "--lifetime", type=float, nargs=2, default=[30.0, 180.0], help="a worker's range, seconds"
    )
    record = commands.add_parser("record", help="load an existing cluster and record the history")
    record.add_argument(
        "--fault",
        nargs=2,
        action="append",
        default=[],
        metavar=("INJECT", "UNDO"),
        help="two shell commands; repeat the option for more faults",
    )
    observe = commands.add_parser("observe", help="record the history of one submitted job")
    observe.add_argument("--job", required=True, help="its id")
    observe.add_argument("--cancel-after", type=float, default=math.inf, metavar="SECONDS")
    for command in (observe, churn):
        command.add_argument("--model", type=Path, required=True, help="as free-format MPS")
        command.add_argument("--answer", type=json.loads, help="the model's optimum, or its count")
    check = commands.add_parser("check", help="check the files that another command wrote")
    plot = commands.add_parser("plot", help="plot the resources of a soak run, with matplotlib")
    plot.add_argument("--output", type=Path, required=True, help="the image file")
    for command in (check, plot):
        command.add_argument("directory", type=Path)
    for command in (record, observe):
        command.add_argument("--cluster", type=Path, required=True, help="its cluster.toml")
        command.add_argument("--addresses", nargs="+", required=True, metavar="HOST:PORT")
    for command in (run, soak, churn, record, observe):
        command.add_argument("--output", type=Path, required=True, help="directory for the results")
        command.add_argument("--seed", type=int, default=1)
    for command in (run, soak, churn, record):
        add_workload_arguments(command, needs_binary=command is not record)
    for command in (soak, churn):
        command.set_defaults(seconds=3600.0)
    for command in (run, soak, check):
        add_audit_arguments(command)
    return parser.parse_args()


def add_workload_arguments(command: argparse.ArgumentParser, needs_binary: bool) -> None:
    binary = os.environ.get("SHUNTER_BINARY")
    is_required = needs_binary and not binary
    command.add_argument("--binary", type=Path, default=binary, required=is_required)
    command.add_argument("--seconds", type=float, default=30.0, help="how long faults go on")
    command.add_argument(
        "--job-seconds", type=float, default=20.0, help="thread time that a long job should take"
    )


def add_audit_arguments(command: argparse.ArgumentParser) -> None:
    command.add_argument("--audit-sample", type=int, default=3, help="regions per export")
    command.add_argument(
        "--no-audit",
        dest="audit_sample",
        action="store_const",
        const=None,
        help="skip the audit checker, which needs highspy",
    )


def run_seed(seed: int, arguments: argparse.Namespace) -> tuple[int, Report]:
    directory = arguments.output.resolve() / f"seed-{seed}"
    options = RunOptions(
        binary=arguments.binary.resolve(),
        seed=seed,
        output_directory=directory,
        replica_count=arguments.replicas or (5 if seed % 2 else 3),
        fault_seconds=arguments.seconds,
        job_search_seconds=arguments.job_seconds,
        fault_names=tuple(arguments.faults),
        pause_seconds=arguments.pause_seconds,
        worker_thread_counts=tuple(arguments.threads),
        large_model_count=int(arguments.large_models),
        large_model_scale=arguments.large_scale,
        has_medium_models=arguments.medium_models,
        model_paths=tuple(path.resolve() for path in arguments.models),
        upgrade_binary=arguments.upgrade_binary and arguments.upgrade_binary.resolve(),
    )
    try:
        SCENARIOS[arguments.scenario](options)
        report = check_run(directory, arguments.audit_sample)
    except Exception:
        return seed, Report([Violation("harness", traceback.format_exc())])
    if not report.violations and not arguments.keep:
        shutil.rmtree(directory)
    return seed, report


def run_seeds(arguments: argparse.Namespace) -> int:
    seeds = range(arguments.seed, arguments.seed + arguments.run_count)
    counts, failed_seeds = Counter[str](), []
    with Pool(arguments.parallel) as pool:
        for seed, report in pool.imap_unordered(partial(run_seed, arguments=arguments), seeds):
            print(f"seed {seed}: {report.format_violations()}", file=sys.stderr)
            counts += report.counts
            if report.violations:
                failed_seeds.append(seed)
        pool.close()
        pool.join()
    summary = {"run_count": len(seeds), "failed_seeds": sorted(failed_seeds), "counts": counts}
    print(json.dumps(summary, sort_keys=True))
    return 1 if failed_seeds else 0


def soak_cluster(arguments: argparse.Namespace) -> int:
    options = RunOptions(
        binary=arguments.binary.resolve(),
        seed=arguments.seed,
        output_directory=arguments.output.resolve(),
        replica_count=5,
        fault_seconds=arguments.seconds,
        job_search_seconds=arguments.job_seconds,
        large_model_count=SOAK_LARGE_MODEL_COUNT,
        worker_thread_counts=SOAK_THREAD_COUNTS,
        is_soak=True,
    )
    return print_report(run_soak(options, arguments.audit_sample))


def churn_workers(arguments: argparse.Namespace) -> int:
    options = RunOptions(
        binary=arguments.binary.resolve(),
        seed=arguments.seed,
        output_directory=arguments.output.resolve(),
        fault_seconds=arguments.seconds,
        worker_thread_counts=tuple(arguments.threads),
        has_small_worker=False,
    )
    record_churn_run(options, arguments.model, arguments.answer, tuple(arguments.lifetime))
    return print_report(check_run(options.output_directory, None))


def record_workload(arguments: argparse.Namespace) -> int:
    options = WorkloadOptions(
        arguments.seed,
        read_credentials(arguments.cluster.parent / "credentials"),
        arguments.output,
        arguments.job_seconds,
        arguments.binary and CommandClient(arguments.binary.resolve(), arguments.cluster),
    )
    faults = [CommandFault(*commands) for commands in arguments.fault]
    record_remote_run(options, arguments.addresses, faults, arguments.seconds)
    return 0


def observe_job(arguments: argparse.Namespace) -> int:
    credentials = read_credentials(arguments.cluster.parent / "credentials")
    arguments.output.mkdir(parents=True)
    with closing(Recorder(arguments.output / "history.jsonl")) as recorder:
        observer = Observer(arguments.seed, credentials, arguments.output, recorder)
        try:
            observer.observe_job(
                arguments.addresses,
                arguments.job,
                arguments.model,
                arguments.answer,
                arguments.cancel_after,
            )
        finally:
            observer.stop()
    return 0


def check_directory(arguments: argparse.Namespace) -> int:
    return print_report(check_run(arguments.directory, arguments.audit_sample))


def plot_directory(arguments: argparse.Namespace) -> int:
    # The other commands must run without matplotlib.
    from .plot import plot_resources

    plot_resources(arguments.directory / RESOURCE_FILE_NAME, arguments.output)
    return 0


def print_report(report: Report) -> int:
    print(report.format_violations(), file=sys.stderr)
    summary = {
        "violation_count": len(report.violations),
        "counts": report.counts,
        "trends": [asdict(trend) for trend in report.trends],
    }
    print(json.dumps(summary, sort_keys=True))
    return 1 if report.violations else 0


def main() -> int:
    # SIGTERM must unwind the stack, which kills the cluster. The processes of `run` inherit this.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments = parse_arguments()
    handlers = {
        "run": run_seeds,
        "soak": soak_cluster,
        "churn": churn_workers,
        "record": record_workload,
        "observe": observe_job,
        "check": check_directory,
        "plot": plot_directory,
    }
    return handlers[arguments.command](arguments)
