"""Run Shunter and peer solvers side by side on instance lists, and check every answer.

Exit code: 0 if all of Shunter's answers are valid, 1 if not, 2 for bad usage.
"""

import argparse
import contextlib
import gzip
import importlib.util
import json
import multiprocessing
import os
import shlex
import shutil
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import asdict
from itertools import product
from multiprocessing.queues import SimpleQueue
from pathlib import Path

from .comparison import format_comparisons, format_methods
from .instances import Instance, UsageError, resolve_instances
from .readers import read_model
from .report import format_cell, format_report
from .results import PEERS, Checker, Result
from .solvers import RunError, Settings, parse_solver, run_command, run_solver

REPOSITORY = Path(__file__).resolve().parents[2]
PEER_PACKAGES = {"highs": "highspy", "scip": "pyscipopt", "cpsat": "ortools"}


def parse_seeds(text: str) -> tuple[int, ...]:
    return tuple(map(int, text.split(",")))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("targets", nargs="+", help="list name, .list file, model file, glob, or 'generate ...'")
    add(
        "--solvers",
        default="shunter",
        help="comma-separated: shunter[=BINARY], cluster[=BINARY], crash[=BINARY], "
        "highs, scip, cbc, cpsat; or peers for those four. "
        "Each +NAME=VALUE after one of the first three is passed to --set",
    )
    add("--binary", type=Path, default=REPOSITORY / "target/release/shunter", help="the product")
    add(
        "--instances",
        type=Path,
        default=REPOSITORY.parent / "shared/instances",
        help="directory with optima.csv",
    )
    add("--threads", type=int, default=8, help="threads, and pinned CPUs, per run")
    add("--workers", type=int, help="worker processes of `cluster`; None is one per thread")
    add("--time-limit", type=float, default=60.0, help="seconds per run")
    add("--gap", type=float, default=0.0, help="relative gap to stop at")
    add("--repeats", type=int, default=1, help="runs per solver, instance and seed, alternating")
    add("--seeds", type=parse_seeds, default="0", help="comma-separated seeds of the solver")
    add("--slots", type=int, default=1, help="instances to run at once; 0 uses all CPUs")
    add("--shard", default="0/1", help="I/N runs every Nth instance, from index I (0-based)")
    add("--subset", choices=["tuning", "held-out"], help="only this section of the lists")
    add("--seed-offset", type=int, default=0, help="added to every generator seed")
    add("--solve-arguments", default="", help="more arguments for `shunter solve`")
    add("--require-solved", action="store_true", help="also fail if Shunter hits the time limit")
    add("--output", type=Path, help="append one JSON line per run to this file")
    add("--methods", action="store_true", help="also print the methods of the first solver")
    add("--report", action="store_true", help="run nothing; the targets are JSON lines files")
    return parser.parse_args()


def create_settings(arguments: argparse.Namespace) -> Settings:
    names = arguments.solvers.split(",")
    solvers = [solver for name in names for solver in (PEERS if name == "peers" else [name])]
    for solver in solvers:
        mode, binary, _ = parse_solver(solver)
        if solver in PEER_PACKAGES:
            if importlib.util.find_spec(PEER_PACKAGES[solver]) is None:
                raise UsageError(f"solver {solver} needs: pip install {PEER_PACKAGES[solver]}")
        elif mode not in ("shunter", "cluster", "crash", "cbc"):
            raise UsageError(f"unknown solver {solver!r}")
        elif (
            shutil.which(program := "cbc" if mode == "cbc" else binary or arguments.binary) is None
        ):
            raise UsageError(f"solver {solver} needs the executable {program}")
    worker_count = arguments.workers or arguments.threads
    if (
        min(arguments.threads, arguments.repeats, worker_count) < 1
        or arguments.threads % worker_count
    ):
        raise UsageError(
            "--threads, --repeats and --workers must be positive; --workers must divide --threads"
        )
    return Settings(
        binary=arguments.binary,
        solvers=tuple(solvers),
        thread_count=arguments.threads,
        worker_count=worker_count,
        time_limit_seconds=arguments.time_limit,
        gap=arguments.gap,
        repeat_count=arguments.repeats,
        seeds=arguments.seeds,
        solve_arguments=tuple(shlex.split(arguments.solve_arguments)),
    )


def select_shard(instances: list[Instance], shard: str) -> list[Instance]:
    index, _, count = shard.partition("/")
    if not (index.isdecimal() and count.isdecimal() and int(index) < int(count)):
        raise UsageError(f"--shard {shard} is not I/N with 0 <= I < N")
    return instances[int(index) :: int(count)]


def prepare_model(
    instance: Instance, settings: Settings, directory: Path
) -> tuple[Path, list[str]]:
    """Return the original file and the solver arguments. With peers, all get one MPS file."""
    mps_path = directory / "model.mps"
    if instance.path is None:
        command = ["generate", *instance.generator_arguments, "--output", str(mps_path)]
        run_command([str(settings.binary), *command], directory)
        return mps_path, [str(mps_path)]
    original = [str(instance.path)]
    if instance.format_name not in ("mps", "lp"):
        original += ["--format", instance.format_name]
    if not set(settings.solvers) & set(PEERS):
        return instance.path, original
    if instance.format_name != "mps":
        run_command([str(settings.binary), "convert", *original, str(mps_path)], directory)
    else:
        content = instance.path.read_bytes()
        mps_path.write_bytes(gzip.decompress(content) if instance.path.suffix == ".gz" else content)
    return instance.path, [str(mps_path)]


def run_instance(instance: Instance, settings: Settings) -> list[Result]:
    results = []
    with tempfile.TemporaryDirectory(prefix="shunter-bench-") as directory:
        original_path, model_arguments = prepare_model(instance, settings, Path(directory))
        checker = Checker(read_model(original_path, instance.format_name), instance.reference)
        for seed, solver in product(settings.seeds, settings.solvers * settings.repeat_count):
            result = Result(
                instance.name,
                solver,
                settings.thread_count,
                settings.time_limit_seconds,
                settings.gap,
                seed=seed,
            )
            with tempfile.TemporaryDirectory(dir=directory) as run_directory:
                values = run_solver(result, model_arguments, settings, Path(run_directory))
            checker.check_solution(result, values)
            results.append(result)
    for result in results:
        checker.check_claims(result)
    return results


def pin_slot(cpu_sets: "SimpleQueue[list[int]]") -> None:
    os.sched_setaffinity(0, cpu_sets.get())


def run_slots(instances: list[Instance], settings: Settings, slot_count: int) -> Iterator[Result]:
    """Each slot is a process with CPUs of its own, which the solvers inherit."""
    cpus, width = sorted(os.sched_getaffinity(0)), settings.thread_count
    slot_count = slot_count or max(1, len(cpus) // width)
    if slot_count < 1 or slot_count * width > len(cpus):
        raise UsageError(
            f"--slots {slot_count} with --threads {width} does not fit {len(cpus)} CPUs"
        )
    cpu_sets: SimpleQueue[list[int]] = multiprocessing.SimpleQueue()
    for slot in range(slot_count):
        cpu_sets.put(cpus[slot * width : (slot + 1) * width])
    with contextlib.ExitStack() as stack:
        pool = ProcessPoolExecutor(slot_count, initializer=pin_slot, initargs=(cpu_sets,))
        stack.callback(pool.shutdown, cancel_futures=True)
        futures = [pool.submit(run_instance, instance, settings) for instance in instances]
        for future in as_completed(futures):
            yield from future.result()


def collect_results(arguments: argparse.Namespace) -> list[Result]:
    if arguments.report:
        lines = [line for path in arguments.targets for line in Path(path).read_text().splitlines()]
        return [Result(**json.loads(line)) for line in lines]
    settings = create_settings(arguments)
    instances = resolve_instances(
        arguments.targets, arguments.instances, arguments.subset, arguments.seed_offset
    )
    results = []
    for result in run_slots(select_shard(instances, arguments.shard), settings, arguments.slots):
        results.append(result)
        print(
            result.instance, result.solver, format_cell([result]), *result.errors, file=sys.stderr
        )
        if arguments.output:
            with arguments.output.open("a") as output:
                print(json.dumps(asdict(result)), file=output)
    return results


def main() -> int:
    arguments = parse_arguments()
    try:
        results = collect_results(arguments)
    except (UsageError, RunError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    print(format_report(results) if results else "The shard has no instance.")
    if comparisons := format_comparisons(results):
        print("", *comparisons, sep="\n")
    if arguments.methods and results:
        print("", format_methods(results, results[0].solver), sep="\n")
    failures = [r for r in results if r.errors or (arguments.require_solved and not r.is_solved)]
    return int(any(not result.is_peer for result in failures))
