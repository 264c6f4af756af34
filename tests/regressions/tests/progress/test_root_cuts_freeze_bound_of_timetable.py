"""A30: after the root cuts, no LP bound of a timetable with 899 rows is certified, so the bound
stays constant and the job does not end. Commit 6533434 ends within a second.

--control gives each event time the upper bound 10,080.
"""

import random

import pytest

from support.cpu_time import solve_within_cpu_limit

EVENT_COUNT, INTEGER_COUNT = 600, 25
CPU_SECONDS = 20


def format_timetable(seed, upper_bound, event_count=EVENT_COUNT):
    """Each activity limits the difference of two event times, and costs 1.00 to 9.00 a minute."""
    rng = random.Random(seed)
    times = [rng.randint(0, 600) for _ in range(event_count)]
    activities = [(i, rng.randrange(max(0, i - 8), i)) for i in range(1, event_count)]
    for i in rng.choices(range(event_count), k=event_count // 2):
        activities.append((i, (i + rng.randint(1, 12)) % event_count))
    periodic_indices = rng.sample(range(len(activities)), INTEGER_COUNT)
    cents, rows, sides, ranges = [0] * event_count, "", "", ""
    entries = [""] * event_count
    for k, pair in enumerate(activities):
        first, second = sorted(pair, key=times.__getitem__)
        weight, margin = rng.randint(100, 900), rng.randint(0, 15)
        for event, sign in ((first, -1), (second, 1)):
            cents[event] += sign * weight
            entries[event] += f" time_{event} activity_{k} {sign}\n"
        rows += f" G activity_{k}\n"
        sides += f" RHS activity_{k} {times[second] - times[first] - margin}\n"
        ranges += f" RNG activity_{k} {margin + rng.randint(1, 25)}\n"
    columns = "".join(f" time_{i} cost {cents[i] / 100}\n{entries[i]}" for i in range(event_count))
    columns += " M 'MARKER' 'INTORG'\n"
    columns += "".join(f" period_{k} activity_{k} 30\n" for k in periodic_indices)
    columns += " M 'MARKER' 'INTEND'\n"
    bounds = "".join(f" LO BND period_{k} -1\n UP BND period_{k} 1\n" for k in periodic_indices)
    bounds += "".join(
        f" UP BND time_{i} {upper_bound}\n" for i in range(event_count) if upper_bound
    )
    return f"NAME timetable\nROWS\n N cost\n{rows}COLUMNS\n{columns}RHS\n{sides}RANGES\n{ranges}BOUNDS\n{bounds}ENDATA\n"


@pytest.mark.parametrize("seed", [1, 2])
def test_root_cuts_freeze_bound_of_timetable(directory, is_control, seed):
    path = directory / "timetable.mps"
    path.write_text(format_timetable(seed, 10_080 if is_control else None))
    status, _ = solve_within_cpu_limit(directory, CPU_SECONDS, path, "--threads", 1)
    keys = ("status", "objective", "bound", "node_count", "elapsed_seconds")
    summary = {key: status[key] for key in keys}
    print(summary)
    assert status["status"] == "optimal", summary
