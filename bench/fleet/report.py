#!/usr/bin/env python3
"""Prints the figures of one run of `drive.py` as JSON.

MACHINES has one directory for each machine, with the files of `record.py`. A worker's directory may
also have files `solo-NAME.json`, each the output of a `shunter solve --json` on that machine alone.
"""

import argparse
import json
import math
from collections import Counter, deque
from pathlib import Path

from drive import Json
from recordings import Recording, Run, read_recording, read_run

RAMP_UP_FRACTION = 0.95
RAMP_DOWN_FRACTION = 0.9
PROGRESS_SECONDS = (30, 60, 120, 180, 240, 300, 450, 600)


def summarize_distribution(values: list[float]) -> Json:
    ordered = sorted(values)
    fractions = {"min": 0.0, "median": 0.5, "p99": 0.99, "max": 1.0} if ordered else {}
    return {"count": len(ordered)} | {
        name: ordered[math.ceil(fraction * (len(ordered) - 1))]
        for name, fraction in fractions.items()
    }


def summarize_job(run: Run) -> Json:
    names = ("status", "objective", "bound", "gap", "node_count", "solution_count")
    thread_seconds = run.status["thread_seconds"]
    total_seconds = sum(thread_seconds.values())
    return {name: run.status[name] for name in names} | {
        "is_solution_verified": run.is_solution_verified,
        "seconds": run.end - run.start,
        "workers": summarize_distribution([sample["workers"] for sample in run.samples]),
        "state_shares": {state: value / total_seconds for state, value in thread_seconds.items()},
    }


def summarize_ramps(run: Run) -> Json:
    def list_busy_times(fraction: float) -> list[float]:
        samples = (row for row in run.samples if row["threads"] and "job_nodes_total" in row)
        return [row["time"] for row in samples if row["busy_threads"] >= fraction * row["threads"]]

    up_times, down_times = list_busy_times(RAMP_UP_FRACTION), list_busy_times(RAMP_DOWN_FRACTION)
    return {
        "up_seconds": up_times[0] - run.start if up_times else None,
        "down_seconds": run.end - down_times[-1] if down_times else None,
    }


def summarize_progress(run: Run) -> Json:
    progress = {}
    for seconds in PROGRESS_SECONDS:
        samples = [row for row in run.samples if row["time"] <= run.start + seconds]
        if samples and run.start + seconds <= run.end:
            names = ("objective", "bound", "gap")
            progress[str(seconds)] = {name: samples[-1].get(f"job_{name}") for name in names}
    return progress


def summarize_cpu_use(run: Run, workers: list[Recording]) -> Json:
    """Compares the product's figures with the kernel's, as shares of the workers' core time."""
    core_seconds = sum(each.core_count * each.get_uptime(run.start, run.end) for each in workers)
    thread_seconds = run.status["thread_seconds"]
    # With more threads than cores, a thread's wall time exceeds its CPU time.
    threads_per_core = run.samples[0]["threads"] / sum(
        each.core_count for each in workers if each.sample_times[0] <= run.start
    )
    reported = {
        "reported_search": thread_seconds["search"],
        "reported_not_waiting": sum(thread_seconds.values()) - thread_seconds["waiting"],
    }
    return {name: value / threads_per_core / core_seconds for name, value in reported.items()} | {
        column: sum(each.get_increase(column, run.start, run.end) for each in workers)
        / core_seconds
        for column in ("node_cpu", "busy", "idle", "stolen")
    }


def read_solo_rates(directory: Path) -> dict[str, float]:
    statuses = {path.stem: json.loads(path.read_text()) for path in directory.glob("solo-*.json")}
    return {name: row["node_count"] / row["elapsed_seconds"] for name, row in statuses.items()}


def summarize_solo_rates(
    run: Run, workers: list[Recording], outages: dict[str, tuple[float, float]]
) -> Json:
    """Compares the run with the nodes that its machines would evaluate alone while available."""
    rates: dict[str, list[float]] = {}
    capacities: dict[str, float] = {}
    for worker in workers:
        outage_start, outage_end = outages.get(worker.directory.name, (0.0, 0.0))
        seconds = worker.get_uptime(run.start, run.end)
        seconds -= worker.get_uptime(max(run.start, outage_start), min(run.end, outage_end))
        for name, rate in read_solo_rates(worker.directory).items():
            rates.setdefault(name, []).append(rate / worker.core_count)
            capacities[name] = capacities.get(name, 0.0) + rate * seconds
    return {
        name: {
            "rate_per_core": summarize_distribution(rates[name]),
            "capacity_node_count": capacity,
            "ratio": run.status["node_count"] / capacity,
        }
        for name, capacity in sorted(capacities.items())
    }


def summarize_incumbent_delays(
    run: Run, coordinators: list[Recording], workers: list[Recording]
) -> Json:
    """Measures from each commit until each process has heard of that objective or a better one.

    A process that loads the model later gets the incumbent with the job, and is left out.
    """
    commits = [
        line
        for coordinator in coordinators
        for line in coordinator.find_log_lines("committed an incumbent", run)
    ]
    commits.sort(key=lambda line: -line.fields["objective"])
    delays, missing_count = [], 0
    for worker in workers:
        lines = worker.find_log_lines("received an incumbent", run)
        starts = {
            line.process_index: line.time for line in worker.find_log_lines("has the model", run)
        }
        for index, start in starts.items():
            receipts = deque(line for line in lines if line.process_index == index)
            for commit in (
                line for line in commits if start <= line.time <= worker.sample_times[-1]
            ):
                while receipts and receipts[0].fields["objective"] > commit.fields["objective"]:
                    receipts.popleft()
                if receipts:
                    delays.append(receipts[0].time - commit.time)
                else:
                    missing_count += 1
    return {
        "commit_count": len(commits),
        "last_commit_seconds": max((line.time - run.start for line in commits), default=None),
        "never_received_count": missing_count,
        "delay_seconds": summarize_distribution(delays),
    }


def summarize_model_delivery(
    run: Run, coordinators: list[Recording], workers: list[Recording]
) -> Json:
    def find_lines(recordings: list[Recording], message: str) -> list[tuple[float, Json]]:
        lists = (each.find_log_lines(message, run) for each in recordings)
        return [(line.time, line.fields) for lines in lists for line in lines]

    presolves = find_lines(coordinators, "committed the presolved model")
    if not presolves:
        return {}
    presolve_time, presolve_fields = presolves[0]
    delays = [time - presolve_time for time, _ in find_lines(workers, "has the model")]
    sent_blobs = [fields for _, fields in find_lines(coordinators, "sent a blob")]
    return {
        "presolved_seconds": presolve_time - run.start,
        "presolved_bytes": presolve_fields["bytes"],
        "delay_seconds": summarize_distribution(delays),
        "sent_copy_count": sum(blob["hash"] == presolve_fields["blob"] for blob in sent_blobs),
        "most_copies_of_any_blob": max(
            Counter(blob["hash"] for blob in sent_blobs).values(), default=0
        ),
        "sent_blob_bytes": sum(blob["bytes"] for blob in sent_blobs),
    }


def summarize_coordinator(run: Run, recording: Recording) -> Json:
    samples = zip(recording.sample_times, recording.samples, strict=True)
    memory = [sample["resident_mb"] for time, sample in samples if run.start <= time <= run.end]
    return {
        "cores": recording.get_increase("node_cpu", run.start, run.end) / (run.end - run.start),
        "max_resident_mb": max(memory, default=None),
        "received_mb": recording.get_increase("received_kb", run.start, run.end) / 1000,
        "sent_mb": recording.get_increase("sent_kb", run.start, run.end) / 1000,
    }


def summarize_leader(run: Run) -> Json:
    names = ("commit_latency_seconds", "status_request_seconds", "job_open_nodes")
    return {"addresses": list(dict.fromkeys(row["address"] for row in run.samples))} | {
        name: summarize_distribution([row[name] for row in run.samples if name in row])
        for name in names
    }


def build_report(
    run: Run, recordings: list[Recording], outages: dict[str, tuple[float, float]]
) -> Json:
    active = [each for each in recordings if each.samples and each.get_uptime(run.start, run.end)]
    workers = [each for each in active if each.role == "worker"]
    coordinators = [each for each in active if each.role == "coordinator"]
    return {
        "job": summarize_job(run),
        "recorded_machine_count": len({each.directory for each in workers}),
        "ramps": summarize_ramps(run),
        "progress": summarize_progress(run),
        "cpu_use": summarize_cpu_use(run, workers),
        "solo": summarize_solo_rates(run, workers, outages),
        "incumbents": summarize_incumbent_delays(run, coordinators, workers),
        "model": summarize_model_delivery(run, coordinators, workers),
        "leader": summarize_leader(run),
        "coordinators": {
            each.directory.name: summarize_coordinator(run, each) for each in coordinators
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path, help="the output directory of drive.py")
    parser.add_argument("machines", type=Path, metavar="MACHINES")
    parser.add_argument("--cut-off", nargs="+", default=[], help="names of partitioned machines")
    parser.add_argument("--cut-off-times", nargs=2, type=float, default=(0.0, 0.0), help="Unix")
    arguments = parser.parse_args()
    recordings = [read_recording(path) for path in sorted(arguments.machines.glob("*/*.jsonl.gz"))]
    outages = dict.fromkeys(arguments.cut_off, tuple(arguments.cut_off_times))
    print(json.dumps(build_report(read_run(arguments.run), recordings, outages), indent=1))


if __name__ == "__main__":
    main()
