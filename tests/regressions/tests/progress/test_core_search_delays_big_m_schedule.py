"""The dense engine stalls on 6 trains and 2 tracks, with continuous times of up to 1e6 and a big-M of 2e6.

--control states the horizon 10080 and the big-M 20160. It does not change the optimum.
"""

import itertools

import pytest

from support.cpu_time import solve_within_cpu_limit

CPU_SECONDS = 10
# Release time, duration, due time, cost of lateness, cost of earliness, cost of track 0.
ROOT_TRAINS = [
    (14, 23, 15, 58, 49, 10),
    (5, 7, 15, 27, 39, 4),
    (17, 26, 29, 41, 34, 25),
    (3, 7, 11, 81, 87, 29),
    (20, 12, 12, 84, 52, 27),
    (12, 27, 13, 71, 26, 20),
]
TREE_TRAINS = [
    (20, 18, 10, 69, 41, 20),
    (1, 30, 15, 24, 57, 15),
    (7, 14, 27, 23, 83, 7),
    (0, 25, 16, 62, 45, 5),
    (12, 7, 34, 19, 27, 19),
    (19, 16, 14, 26, 10, 27),
]


def write_model(directory, trains, horizon, big_m):
    pairs = list(itertools.combinations(range(len(trains)), 2))
    costs, rows, bounds = [], [], []
    for i, (release, _, due, late_cost, early_cost, track_cost) in enumerate(trains):
        costs.append(f"{late_cost} late{i} + {early_cost} early{i} + {track_cost} track{i}_0")
        rows.append(f" assign{i}: track{i}_0 + track{i}_1 = 1")
        rows.append(f" due{i}: start{i} - late{i} + early{i} = {due}")
        bounds.append(f" {release} <= start{i} <= {horizon}")
        bounds += [f" late{i} <= {horizon}", f" early{i} <= {horizon}"]
    for (a, b), track in itertools.product(pairs, range(2)):
        terms = f"{big_m} order{a}{b} + {big_m} track{a}_{track} + {big_m} track{b}_{track}"
        rows.append(f" start{a} - start{b} + {terms} <= {3 * big_m - trains[a][1]}")
        rows.append(f" start{b} - start{a} - {terms} <= {2 * big_m - trains[b][1]}")
    lines = ["Minimize", " cost: " + " + ".join(costs), "Subject To", *rows, "Bounds", *bounds]
    lines += ["Binaries", *(f" order{a}{b}" for a, b in pairs)]
    lines += [f" track{i}_0 track{i}_1" for i in range(len(trains))]
    model_path = directory / "model.lp"
    model_path.write_text("\n".join([*lines, "End", ""]))
    return model_path


@pytest.mark.parametrize(
    ("trains", "horizon", "big_m", "expected"),
    [(ROOT_TRAINS, 10**6, 2 * 10**6, 2509), (TREE_TRAINS, 604800, 1604800, 2853)],
)
def test_core_search_delays_big_m_schedule(directory, is_control, trains, horizon, big_m, expected):
    model_path = write_model(
        directory, trains, *((10080, 20160) if is_control else (horizon, big_m))
    )
    job, _ = solve_within_cpu_limit(directory, CPU_SECONDS, model_path, "--threads", 1)
    assert (job["status"], job["objective"]) == ("optimal", expected)
    assert job["node_count"] < 100_000
