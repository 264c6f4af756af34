"""A30: a timetable with 12,000 variables and unbounded event times is six times slower than in 6810fdc.

--control bounds each event time by 100,000.
"""

import random

import highspy

from support.commands import run_shunter
from support.work_counts import solve_with_correction_work

TRAIN_COUNT, SEED = 1200, 3


def add_timetable(path, time_upper, train_count=TRAIN_COUNT):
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
    for train in range(train_count):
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
    run_shunter("generate", "rail", *options, timeout_seconds=50)
    add_timetable(path, 1e5 if is_control else highspy.kHighsInf)
    options = ["--threads", 1, "--gap", 0.03]
    status, work = solve_with_correction_work(
        directory, lambda work: work.total() > 0, path, *options
    )
    assert status == "gap_limit", work


def test_needed_correction_is_counted(directory):
    """A timetable with over 20,000 rows has a first-order root, whose bound needs the correction."""
    path = directory / "model.mps"
    run_shunter("generate", "rail", "--variables", 2000, "--output", path, timeout_seconds=50)
    add_timetable(path, highspy.kHighsInf, train_count=2500)
    _, work = solve_with_correction_work(
        directory, lambda work: all(work.values()), path, "--threads", 2, "--time-limit", 600
    )
    assert work["cycle_count"] > 0 and work["rational_work"] > 0, work
