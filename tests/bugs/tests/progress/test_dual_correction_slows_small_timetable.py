"""A30: a timetable with 12,000 variables and unbounded event times is six times slower than in 6810fdc.

--control bounds each event time by 100,000.
"""

import random

import highspy

from support.cpu_time import solve_within_cpu_limit
from support.solves import run_shunter

TRAIN_COUNT, SEED = 1200, 3
CPU_SECONDS = 12


def add_timetable(path, time_upper):
    generator, model = random.Random(SEED), highspy.Highs()
    model.silent()
    model.readModel(str(path))
    duties = [index for index, name in enumerate(model.getLp().col_names_) if name[:2] == "d_"]

    def add_column(name, cost, upper):
        model.addCol(cost, 0, upper, 0, [], [])
        model.passColName(model.getNumCol() - 1, name)
        return model.getNumCol() - 1

    def add_row(lower, upper, terms):
        model.addRow(lower, upper, len(terms), *map(list, zip(*terms, strict=True)))
        model.passRowName(model.getNumRow() - 1, f"timetable_{model.getNumRow()}")

    times, infinity = [], highspy.kHighsInf
    for train in range(TRAIN_COUNT):
        weight = generator.randint(1, 200) / 10
        costs = enumerate([-weight, 0, 0, weight])
        events = [add_column(f"time_{train}_{event}", cost, time_upper) for event, cost in costs]
        times.append(events)
        for event in range(3):
            seconds = round(60 * generator.uniform(2, 30), 2)
            duration = [(events[event], -60), (events[event + 1], 60)]
            add_row(seconds, infinity, [*duration, (generator.choice(duties), -300)])
        for other in range(max(0, train - 2), train):
            for event in 0, generator.randint(1, 3):
                difference = [(times[other][event], -1), (events[event], 1)]
                add_row(3, infinity, difference)
                name = f"delay_{train}_{other}_{event}"
                delay = add_column(name, generator.randint(1, 9), infinity)
                add_row(-infinity, 8, [*difference, (delay, -1)])
    model.writeModel(str(path))


def test_dual_correction_slows_small_timetable(directory, is_control):
    path = directory / "model.mps"
    options = ["--variables", 2000, "--seed", SEED, "--output", path]
    run_shunter(directory, "generate", "rail", *options)
    add_timetable(path, 1e5 if is_control else highspy.kHighsInf)
    options = ["--threads", 1, "--gap", 0.03]
    job, cpu_seconds = solve_within_cpu_limit(directory, CPU_SECONDS, path, *options)
    summary = [cpu_seconds, *(job[key] for key in ("status", "objective", "bound"))]
    print(summary)
    assert job["status"] == "gap_limit", summary
