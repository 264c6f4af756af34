"""A train of 8 wagon types has more patterns than a table holds, and the factor graph panicked."""

import random

from support.progress import start_job, write_model

TYPE_COUNT, STATION_COUNT, PERIOD_COUNT, TRAIN_COUNT, MAX_WAGON_COUNT = 8, 4, 24, 80, 12


def write_circulation(path):
    """Each train has a return train and there is no upper bound, so the model is feasible."""
    generator, objective, rows, balances, stations = random.Random(1), [], [], {}, []
    capacities = [generator.randint(50, 70) for _ in range(TYPE_COUNT)]
    for train in range(TRAIN_COUNT):
        stations = stations[::-1] if train % 2 else generator.sample(range(STATION_COUNT), 2)
        departure = generator.randrange(PERIOD_COUNT - 3)
        arrival = departure + generator.randint(1, 3)
        wagon_count = generator.randint(1, MAX_WAGON_COUNT)
        terms = [(capacity, f"wagons{train}_{kind}") for kind, capacity in enumerate(capacities)]
        objective += [(capacity + generator.randint(0, 20), name) for capacity, name in terms]
        rows.append((terms, ">=", 60 * wagon_count - generator.randint(0, 50)))
        for kind, (_, name) in enumerate(terms):
            balances.setdefault((kind, stations[0], departure), []).append((-1, name))
            balances.setdefault((kind, stations[1], arrival), []).append((1, name))
    for kind in range(TYPE_COUNT):
        for station in range(STATION_COUNT):
            stocks = [f"stock{kind}_{station}_{period}" for period in range(PERIOD_COUNT)]
            for period, name in enumerate(stocks):
                objective.append((500 * (period == PERIOD_COUNT - 1), name))
                flows = balances.get((kind, station, period), [])
                rows.append(([*flows, (1, stocks[period - 1]), (-1, name)], "=", 0))
    return write_model(path, objective, rows, generals=[name for _, name in objective])


def test_many_vehicle_types_panic_message_passing(directory):
    with start_job(directory, write_circulation(directory / "model.lp")) as job:
        # The task sources of a small model start after a second.
        status = job.wait_for_status(lambda status: status["elapsed_seconds"] > 6, 30)
        assert status["status"] in ("running", "optimal")
        assert job.wait_for_status(lambda status: status["node_count"] > 0, 30)["node_count"] > 0
        job.assert_stop()
