#!/usr/bin/env python3
"""Prints, as JSON, when the worker machines of one run ended each phase, and how they spent it.

The workers must log with `SHUNTER_LOG=info,shunter_worker::job_tasks=debug`. The arguments are
those of `report.py`. Times are seconds from the start of `submit`.
"""

import argparse
import json
import math
from pathlib import Path

from drive import Json
from recordings import Recording, Run, read_recording, read_run

QUANTILES = {"first": 0.0, "median": 0.5, "p90": 0.9, "last": 1.0}
THREAD_STATES = ("search", "heuristics", "racing", "waiting", "discarded")
LAST_MACHINE_COUNT = 3
#: The time at which each machine ended a phase, by its name. A machine that never did is absent.
EndTimes = dict[str, float]


def find_end_times(
    run: Run, workers: list[Recording], message: str, max_objective: float = math.inf
) -> EndTimes:
    """Returns the time of each machine's first `message`, with at most `max_objective`."""
    end_times = {}
    for worker in workers:
        lines = worker.find_log_lines(message, run)
        times = [line.time for line in lines if line.fields.get("objective", 0) <= max_objective]
        if times:
            end_times[worker.directory.name] = min(times)
    return end_times


def summarize_use(run: Run, workers: list[Recording], start: float, end: float) -> Json:
    """Returns the kernel's shares of the workers' core time, and the job's of its thread time."""
    if end <= start:
        return {}
    core_seconds = sum(worker.core_count for worker in workers) * (end - start)

    def sum_column(column: str) -> float:
        return sum(worker.get_increase(column, start, end) for worker in workers)

    def read_thread_seconds(state: str, time: float) -> float:
        samples = (row for row in run.samples if row["time"] <= time)
        return max((row.get(f"job_{state}_thread_seconds_total", 0) for row in samples), default=0)

    return {
        "computing": sum_column("node_cpu") / core_seconds,
        "other_processes": (sum_column("busy") - sum_column("node_cpu")) / core_seconds,
        "disk_wait": sum_column("disk_wait") / core_seconds,
        "idle": (sum_column("idle") - sum_column("disk_wait")) / core_seconds,
        "stolen": sum_column("stolen") / core_seconds,
        "sent_mb_per_machine": sum_column("sent_kb") / 1000 / len(workers),
        "reported": {
            state: (read_thread_seconds(state, end) - read_thread_seconds(state, start))
            / core_seconds
            for state in THREAD_STATES
        },
    }


def summarize_phases(run: Run, workers: list[Recording], phases: dict[str, EndTimes]) -> Json:
    """The use of a phase is from the previous phase's `p90` to its own."""
    summaries, start = {}, run.start
    for name, end_times in phases.items():
        machines = sorted(end_times, key=end_times.__getitem__)
        if not machines:
            continue
        times = {
            label: end_times[machines[math.ceil(fraction * (len(machines) - 1))]]
            for label, fraction in QUANTILES.items()
        }
        summaries[name] = {label: time - run.start for label, time in times.items()} | {
            "missing_count": len(workers) - len(machines),
            "last_machines": machines[-LAST_MACHINE_COUNT:],
            "use": summarize_use(run, workers, start, times["p90"]),
        }
        start = max(start, times["p90"])
    return summaries


def list_phases(run: Run, workers: list[Recording], gaps: list[float]) -> dict[str, EndTimes]:
    """A machine reaches a gap when the leader has committed it and the machine has its plan."""
    phases = {
        "model": find_end_times(run, workers, "has the model"),
        "search": find_end_times(run, workers, "started the search"),
        "first_plan": find_end_times(run, workers, "received an incumbent"),
    }
    for gap in gaps:
        sample = next((row for row in run.samples if row.get("job_gap", math.inf) <= gap), None)
        if sample:
            receipts = find_end_times(
                run, workers, "received an incumbent", sample["job_objective"]
            )
            phases[f"gap_{gap}"] = {
                name: max(time, sample["time"]) for name, time in receipts.items()
            }
    return phases


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path, help="the output directory of drive.py")
    parser.add_argument("machines", type=Path, metavar="MACHINES")
    parser.add_argument("--gaps", type=float, nargs="+", default=[0.05, 0.03, 0.02], help="falling")
    arguments = parser.parse_args()
    run = read_run(arguments.run)
    recordings = map(read_recording, sorted(arguments.machines.glob("*/*.jsonl.gz")))
    workers = [
        each for each in recordings if each.role == "worker" and each.get_uptime(run.start, run.end)
    ]
    phases = list_phases(run, workers, arguments.gaps)
    print(json.dumps(summarize_phases(run, workers, phases), indent=1))


if __name__ == "__main__":
    main()
