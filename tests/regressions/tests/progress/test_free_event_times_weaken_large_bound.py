"""A30: the bound of a `generate rail` model stays 10% too low for over a minute if it has a
timetable with free event times and duration costs.

--control bounds each event time by 100,000.
"""

import random
import re
from collections import defaultdict

import pytest

from support.commands import run_shunter
from support.cpu_time import solve_within_cpu_limit

VARIABLE_COUNT, TRAIN_COUNT = 60_000, 300
GAP, INTEGER_GAP = 0.09, 0.5
CPU_SECONDS = 100


def add_timetable(text, is_bounded):
    generator, columns, rows, sides, bounds = random.Random(1), defaultdict(list), [], [], []

    def add_row(terms, row_type, side):
        name = f"timetable_{len(rows)}"
        rows.append(f" {row_type} {name}\n")
        sides.append(f" RHS {name} {side}\n")
        for column, coefficient in terms:
            columns[column].append((name, coefficient))

    for train in range(TRAIN_COUNT):
        times = [f"time_{train}_{event}" for event in range(4)]
        weight = generator.randint(1, 200) / 10
        columns[times[0]].append(("obj", -weight))
        columns[times[3]].append(("obj", weight))
        for event in range(3):
            seconds = round(60 * generator.uniform(2, 30), 2)
            add_row([(times[event], -60), (times[event + 1], 60)], "G", seconds)
        for other in range(max(0, train - 2), train):
            for event in 0, generator.randint(1, 3):
                difference = [(f"time_{other}_{event}", -1), (times[event], 1)]
                delay = f"delay_{train}_{other}_{event}"
                add_row(difference, "G", 3)
                columns[delay].append(("obj", generator.randint(1, 9)))
                add_row([*difference, (delay, -1)], "L", 8)
        bounds += [f" UP BND {name} 1e5\n" if is_bounded else f" FR BND {name}\n" for name in times]
    entries = [f" {name} {row} {value}\n" for name in columns for row, value in columns[name]]
    return (
        text.replace("\nCOLUMNS\n", f"\n{''.join(rows)}COLUMNS\n{''.join(entries)}")
        .replace("\nRHS\n", f"\nRHS\n{''.join(sides)}")
        .replace("\nBOUNDS\n", f"\nBOUNDS\n{''.join(bounds)}")
    )


@pytest.mark.parametrize("is_integer", [False, True])
def test_free_event_times_weaken_large_bound(directory, is_control, is_integer):
    path = directory / "model.mps"
    run_shunter(
        "generate", "rail", "--variables", VARIABLE_COUNT, "--output", path, timeout_seconds=50
    )
    text, gap = add_timetable(path.read_text(), is_control), GAP
    if is_integer:
        text, gap = re.sub(r" FR (BND time\S+)", r" LI \1 0", text), INTEGER_GAP
        text = text.replace(" LI BND time_0_0 0\n", " UI BND time_0_0 50\n")
    path.write_text(text)
    status, _ = solve_within_cpu_limit(directory, CPU_SECONDS, path, "--threads", 2, "--gap", gap)
    summary = {key: status[key] for key in ("status", "objective", "bound", "elapsed_seconds")}
    print(summary)
    assert status["status"] == "gap_limit", summary
