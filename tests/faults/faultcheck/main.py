"""The command line: `run` on this machine, `record` against any cluster, and `check`."""

import argparse
import json
import os
import shutil
import signal
import sys
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from .checks import Violation
from .client import CommandClient, read_credentials
from .local_run import RunOptions, record_local_run
from .remote_run import CommandFault, record_remote_run
from .replica_faults import REPLICA_FAULT_WEIGHTS
from .report import Report, check_run
from .workload import WorkloadOptions


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="run and check seeded fault schedules on this machine")
    run.add_argument("--run-count", type=int, default=1, help="runs, with consecutive seeds")
    run.add_argument("--parallel", type=int, default=1, help="runs at a time; each uses 4 cores")
    run.add_argument("--replicas", type=int, choices=[3, 5], help="default: 5 for odd seeds")
    run.add_argument("--faults", nargs="+", default=[], choices=list(REPLICA_FAULT_WEIGHTS))
    run.add_argument("--pause-seconds", type=float, help="length of pauses and quorum losses")
    run.add_argument("--keep", action="store_true", help="also keep the files of passed runs")
    record = commands.add_parser("record", help="load an existing cluster and record the history")
    record.add_argument("--cluster", type=Path, required=True, help="its cluster.toml")
    record.add_argument("--addresses", nargs="+", required=True, metavar="HOST:PORT")
    record.add_argument(
        "--fault",
        nargs=2,
        action="append",
        default=[],
        metavar=("INJECT", "UNDO"),
        help="two shell commands; repeat the option for more faults",
    )
    check = commands.add_parser("check", help="check the files that `run` or `record` wrote")
    check.add_argument("directory", type=Path)
    binary = os.environ.get("SHUNTER_BINARY")
    for command in (run, record):
        command.add_argument(
            "--binary", type=Path, default=binary, required=command is run and not binary
        )
        command.add_argument("--output", type=Path, required=True, help="directory for the results")
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--seconds", type=float, default=30.0, help="how long faults go on")
        command.add_argument(
            "--job-seconds",
            type=float,
            default=20.0,
            help="thread time that a long job should take",
        )
    for command in (run, check):
        command.add_argument("--audit-sample", type=int, default=3, help="regions per export")
        command.add_argument(
            "--no-audit",
            dest="audit_sample",
            action="store_const",
            const=None,
            help="skip the audit checker, which needs highspy",
        )
    return parser.parse_args()


def run_seed(seed: int, arguments: argparse.Namespace) -> Report:
    # SIGTERM must unwind the stack, which kills the cluster.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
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
    )
    try:
        record_local_run(options)
        report = check_run(directory, arguments.audit_sample)
    except Exception:
        return Report([Violation("harness", traceback.format_exc())], Counter())
    if not report.violations and not arguments.keep:
        shutil.rmtree(directory)
    return report


def run_seeds(arguments: argparse.Namespace) -> int:
    seeds = range(arguments.seed, arguments.seed + arguments.run_count)
    counts, failed_seeds = Counter[str](), []
    with ProcessPoolExecutor(arguments.parallel) as executor:
        futures = {executor.submit(run_seed, seed, arguments): seed for seed in seeds}
        for future in as_completed(futures):
            report = future.result()
            print(f"seed {futures[future]}: {report.format_violations()}", file=sys.stderr)
            counts += report.counts
            if report.violations:
                failed_seeds.append(futures[future])
    summary = {"run_count": len(seeds), "failed_seeds": sorted(failed_seeds), "counts": counts}
    print(json.dumps(summary, sort_keys=True))
    return 1 if failed_seeds else 0


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "run":
        return run_seeds(arguments)
    if arguments.command == "record":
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
    report = check_run(arguments.directory, arguments.audit_sample)
    print(report.format_violations(), file=sys.stderr)
    print(json.dumps({"violation_count": len(report.violations), "counts": report.counts}))
    return 1 if report.violations else 0
