"""A solve whose relaxation is unbounded must end, also if its feasibility takes a long search to decide.

The same model with one more bound is solved beside it, and gives the time scale (about 35 s).
"""

import json
import random
import signal
import subprocess
import time
from pathlib import Path

from support.base import IS_CONTROL, get_binary

ROW_COUNT, COLUMN_COUNT = 5, 36
TIME_FACTOR, REFERENCE_TIMEOUT_SECONDS = 10, 1200


def create_model(has_upper_bound):
    """The equality rows have no binary solution. Without the bound on `buy`, the relaxation has an improving ray."""
    rng, names = random.Random(1), [f"duty_{column}_a" for column in range(COLUMN_COUNT)]
    lines = [
        "Minimize",
        " cost: - sales + buy",
        "Subject To",
        f" supply: sales - 2 buy - {names[0]} <= 0",
        f" demand: sales - buy + {names[1]} >= 0",
    ]
    for row in range(ROW_COUNT):
        weights = [rng.randint(1, 99) for _ in names]
        terms = " + ".join(f"{weight} {name}" for weight, name in zip(weights, names, strict=False))
        lines.append(f" split_{row}: {terms} = {sum(weights) // 2}")
    lines += ["Bounds", " buy <= 1000"] if has_upper_bound else []
    return "\n".join([*lines, "Binaries", " " + " ".join(names), "End", ""])


def start_solve(directory, name, has_upper_bound):
    model = Path(directory, f"{name}.lp")
    model.write_text(create_model(has_upper_bound))
    command = [
        get_binary(),
        "solve",
        model,
        "--threads",
        "1",
        "--data-dir",
        Path(directory, name),
        "--json",
        "--quiet",
    ]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)


def compare_solves(directory, processes):
    start_time = time.monotonic()
    processes.append(reference := start_solve(directory, "reference", True))
    processes.append(subject := start_solve(directory, "subject", IS_CONTROL))
    reference_status = json.loads(reference.communicate(timeout=REFERENCE_TIMEOUT_SECONDS)[0])[
        "status"
    ]
    if reference_status != "infeasible":
        raise RuntimeError(f"the reference has the status {reference_status}; expected infeasible")
    reference_seconds = time.monotonic() - start_time
    try:
        subject.wait((TIME_FACTOR - 1) * reference_seconds)
    except subprocess.TimeoutExpired:
        subject.send_signal(signal.SIGINT)
    status = json.loads(subject.communicate(timeout=30)[0])
    is_kept = (
        status["status"] in ("infeasible", "infeasible_or_unbounded") or status["node_count"] > 0
    )
    outcome = "still running" if status["status"] == "cancelled" else status["status"]
    assert is_kept, (
        f"expected: infeasible (after {reference_seconds:.0f} s with the bound) or infeasible_or_unbounded; "
        f"actual: {outcome} after {status['elapsed_seconds']:.0f} s with {status['node_count']} nodes"
    )


def test_unbounded_relaxation_never_ends(directory):
    processes = []
    try:
        compare_solves(directory, processes)
    finally:
        for process in processes:
            process.kill()
            process.wait()
