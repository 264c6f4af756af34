"""Compares the binary with the oracle on a range of seeds, and prints each failure."""

import argparse
import os
import shlex
import sys
from dataclasses import replace
from functools import partial
from multiprocessing import Pool
from pathlib import Path

from differential.minimize import minimize_trial
from differential.seeds import Failure, check_model
from generators.kinds import generate_model, get_kind


def save_failure(failure: Failure, output_directory: Path, should_minimize: bool) -> None:
    directory = output_directory.resolve() / f"{failure.seed}-{failure.variant}"
    directory.mkdir(parents=True, exist_ok=True)
    if should_minimize:
        trial, mismatch = minimize_trial(directory, failure.trial, failure.mismatch)
        failure = replace(failure, trial=trial, mismatch=mismatch)
    command = shlex.join(["shunter", *failure.trial.write_files(directory)])
    (directory / "result.sol").unlink(missing_ok=True)
    (directory / "failure.txt").write_text(f"{command}\n{failure}\n")


def report_seed(arguments: argparse.Namespace, seed: int) -> tuple[int, int]:
    """Returns the numbers of trials and of failures."""
    trial_count, failures = check_model(generate_model(seed), seed)
    for failure in failures:
        print(f"{get_kind(seed)} | {failure}", flush=True)
        if arguments.output:
            save_failure(failure, arguments.output, arguments.minimize)
    return trial_count, len(failures)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m differential", description=__doc__)
    parser.add_argument("seeds", type=int, nargs="*", help="replaces the range")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=1000)
    parser.add_argument("--kind", action="append", help="skip the seeds of other kinds")
    parser.add_argument("--output", type=Path, help="directory for the files of each failure")
    parser.add_argument("--minimize", action="store_true", help="reduce the models of --output")
    arguments = parser.parse_args()
    first_seed = arguments.first_seed
    seeds = arguments.seeds or range(first_seed, first_seed + arguments.seed_count)
    seeds = [seed for seed in seeds if not arguments.kind or get_kind(seed) in arguments.kind]
    # A short solve waits for the disk for about half of its time.
    with Pool(2 * len(os.sched_getaffinity(0))) as pool:
        counts = pool.map(partial(report_seed, arguments), seeds, chunksize=1)
    trial_count, failure_count = map(sum, zip(*counts, strict=True))
    print(f"{len(seeds)} seeds, {trial_count} solves, {failure_count} failures")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
