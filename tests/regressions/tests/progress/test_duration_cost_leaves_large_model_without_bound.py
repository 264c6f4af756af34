"""A30, P3: a `generate rail` model has no bound if 6 event times have the default bounds
[0, infinity), and the objective charges the duration `hour_5 - hour_0`.

--control gives each event time the upper bound 168.
"""

from support.commands import run_shunter
from support.cpu_time import solve_within_cpu_limit

VARIABLE_COUNT, EVENT_COUNT = 150_000, 6
GAP = 0.6
CPU_SECONDS = 120


def add_event_times(text, upper_bound):
    """Adds the rows `60 hour_j - 60 hour_i + late - wait = minutes`, and 10 per hour of duration."""
    arcs = [(i, j) for i in range(EVENT_COUNT) for j in (i + 1, i + 2) if j < EVENT_COUNT]
    rows, sides, deviations, times = "", "", "", [""] * EVENT_COUNT
    times[0], times[-1] = " hour_0 obj -10\n", f" hour_{EVENT_COUNT - 1} obj 10\n"
    for k, (i, j) in enumerate(arcs):
        rows += f" E turn_{k}\n"
        sides += f" RHS turn_{k} {70 + 17 * k}\n"
        times[i] += f" hour_{i} turn_{k} -60\n"
        times[j] += f" hour_{j} turn_{k} 60\n"
        deviations += f" late_{k} obj 3 turn_{k} 1\n wait_{k} obj 1 turn_{k} -1\n"
    bounds = "".join(f" UP BND hour_{i} {upper_bound}\n" for i in range(EVENT_COUNT) if upper_bound)
    return (
        text.replace("\nCOLUMNS\n", f"\n{rows}COLUMNS\n{''.join(times)}{deviations}")
        .replace("\nRHS\n", f"\nRHS\n{sides}")
        .replace("\nBOUNDS\n", f"\nBOUNDS\n{bounds}")
    )


def test_duration_cost_leaves_large_model_without_bound(directory, is_control):
    path = directory / "model.mps"
    run_shunter(
        "generate",
        "rail",
        "--variables",
        VARIABLE_COUNT,
        "--seed",
        3,
        "--output",
        path,
        timeout_seconds=50,
    )
    path.write_text(add_event_times(path.read_text(), 168 if is_control else None))
    status, _ = solve_within_cpu_limit(directory, CPU_SECONDS, path, "--threads", 2, "--gap", GAP)
    summary = {key: status[key] for key in ("status", "objective", "bound", "elapsed_seconds")}
    print(summary)
    assert status["status"] == "gap_limit", summary
