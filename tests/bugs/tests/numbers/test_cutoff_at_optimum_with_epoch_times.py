"""A tour with time windows near 1.7e9 has a solution with its reported optimum as the cutoff."""

import itertools
import math
import random

import pytest

from support.solves import solve_model

MODEL = """\
Minimize
 obj: +0.0 x0 +0.0 x1 +0.0 x2 +0.0 x3 +0.0 x4 +0.0 x5 +0.0 x6 +5.72115 x7 +0.834819 x8 +3.249655
 x9 +7.780731 x10 +3.080829 x11 +19.896225 x12 +5.72115 x13 +5.476632 x14 +6.650498 x15 +9.39678
 x16 +7.063456 x17 +25.338792 x18 +0.834819 x19 +5.476632 x20 +2.499034 x21 +8.548619 x22
 +2.430236 x23 +19.924434 x24 +3.249655 x25 +6.650498 x26 +2.499034 x27 +11.029308 x28 +0.636017
 x29 +18.93225 x30 +7.780731 x31 +9.39678 x32 +8.548619 x33 +11.029308 x34 +10.832109 x35
 +24.08451 x36 +3.080829 x37 +7.063456 x38 +2.430236 x39 +0.636017 x40 +10.832109 x41 +18.405188
 x42 +19.896225 x43 +25.338792 x44 +19.924434 x45 +18.93225 x46 +24.08451 x47 +18.405188 x48
 +0.60035 x49 +0.689812 x50 +0.114576 x51 +0.563697 x52 +0.703675 x53 +0.503678 x54 +0.692886
 x55
Subject To
 d0: + x7 + x8 + x9 + x10 + x11 + x12 = 1.0
 d1: + x13 + x19 + x25 + x31 + x37 + x43 = 1.0
 r2: + x49 - x0 >= -1700000039.930856
 d3: + x13 + x14 + x15 + x16 + x17 + x18 = 1.0
 d4: + x7 + x20 + x26 + x32 + x38 + x44 = 1.0
 r5: + x50 - x1 >= -1700000050.478478
 d6: + x19 + x20 + x21 + x22 + x23 + x24 = 1.0
 d7: + x8 + x14 + x27 + x33 + x39 + x45 = 1.0
 r8: + x51 - x2 >= -1700000083.435532
 d9: + x25 + x26 + x27 + x28 + x29 + x30 = 1.0
 d10: + x9 + x15 + x21 + x34 + x40 + x46 = 1.0
 r11: + x52 - x3 >= -1700000068.777221
 d12: + x31 + x32 + x33 + x34 + x35 + x36 = 1.0
 d13: + x10 + x16 + x22 + x28 + x41 + x47 = 1.0
 r14: + x53 - x4 >= -1700000068.585525
 d15: + x37 + x38 + x39 + x40 + x41 + x42 = 1.0
 d16: + x11 + x17 + x23 + x29 + x35 + x48 = 1.0
 r17: + x54 - x5 >= -1700000057.838739
 d18: + x43 + x44 + x45 + x46 + x47 + x48 = 1.0
 d19: + x12 + x18 + x24 + x30 + x36 + x42 = 1.0
 r20: + x55 - x6 >= -1700000065.79395
 r21: + x0 - x1 +1000000.0 x7 <= 999994.27885
 r22: + x0 - x2 +1000000.0 x8 <= 999999.165181
 r23: + x0 - x3 +1000000.0 x9 <= 999996.750345
 r24: + x0 - x4 +1000000.0 x10 <= 999992.219269
 r25: + x0 - x5 +1000000.0 x11 <= 999996.919171
 r26: + x0 - x6 +1000000.0 x12 <= 999980.103775
 r27: + x1 - x2 +1000000.0 x14 <= 999994.523368
 r28: + x1 - x3 +1000000.0 x15 <= 999993.349502
 r29: + x1 - x4 +1000000.0 x16 <= 999990.60322
 r30: + x1 - x5 +1000000.0 x17 <= 999992.936544
 r31: + x1 - x6 +1000000.0 x18 <= 999974.661208
 r32: + x2 - x1 +1000000.0 x20 <= 999994.523368
 r33: + x2 - x3 +1000000.0 x21 <= 999997.500966
 r34: + x2 - x4 +1000000.0 x22 <= 999991.451381
 r35: + x2 - x5 +1000000.0 x23 <= 999997.569764
 r36: + x2 - x6 +1000000.0 x24 <= 999980.075566
 r37: + x3 - x1 +1000000.0 x26 <= 999993.349502
 r38: + x3 - x2 +1000000.0 x27 <= 999997.500966
 r39: + x3 - x4 +1000000.0 x28 <= 999988.970692
 r40: + x3 - x5 +1000000.0 x29 <= 999999.363983
 r41: + x3 - x6 +1000000.0 x30 <= 999981.06775
 r42: + x4 - x1 +1000000.0 x32 <= 999990.60322
 r43: + x4 - x2 +1000000.0 x33 <= 999991.451381
 r44: + x4 - x3 +1000000.0 x34 <= 999988.970692
 r45: + x4 - x5 +1000000.0 x35 <= 999989.167891
 r46: + x4 - x6 +1000000.0 x36 <= 999975.91549
 r47: + x5 - x1 +1000000.0 x38 <= 999992.936544
 r48: + x5 - x2 +1000000.0 x39 <= 999997.569764
 r49: + x5 - x3 +1000000.0 x40 <= 999999.363983
 r50: + x5 - x4 +1000000.0 x41 <= 999989.167891
 r51: + x5 - x6 +1000000.0 x42 <= 999981.594812
 r52: + x6 - x1 +1000000.0 x44 <= 999974.661208
 r53: + x6 - x2 +1000000.0 x45 <= 999980.075566
 r54: + x6 - x3 +1000000.0 x46 <= 999981.06775
 r55: + x6 - x4 +1000000.0 x47 <= 999975.91549
 r56: + x6 - x5 +1000000.0 x48 <= 999981.594812
Bounds
 1700000000.0 <= x0 <= 1700000084.256648
 1700000040.478478 <= x1 <= 1700000107.659775
 1700000073.435532 <= x2 <= 1700000110.068288
 1700000058.777221 <= x3 <= 1700000121.204551
 1700000058.585525 <= x4 <= 1700000127.465371
 1700000047.838739 <= x5 <= 1700000120.74493
 1700000055.79395 <= x6 <= 1700000133.28866
Binary
 x7 x8 x9 x10 x11 x12 x13 x14 x15 x16 x17 x18 x19 x20 x21 x22 x23 x24 x25 x26 x27 x28 x29 x30
 x31 x32 x33 x34 x35 x36 x37 x38 x39 x40 x41 x42 x43 x44 x45 x46 x47 x48
End
"""


def test_cutoff_at_optimum_with_epoch_times(directory):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL)
    expected = solve_model(directory, model_path)["objective"]
    job = solve_model(directory, model_path, f"--cutoff={expected!r}")
    assert job["objective"] == pytest.approx(expected, abs=1e-6)


def format_tour(seed):
    """Returns a tour of 6 stops that minimizes distance and lateness, with times from 1e9 on."""
    generator = random.Random(seed)
    digit_count, origin = generator.choice([1, 3, 6]), generator.choice([1e9, 1.7e9, 4e9])
    points = [(generator.uniform(0, 25), generator.uniform(0, 25)) for _ in range(6)]
    arcs = list(itertools.permutations(range(len(points)), 2))
    costs, rows, bounds = [], [], []
    for source, target in arcs:
        distance = round(math.dist(points[source], points[target]), digit_count)
        costs.append(f"{distance} arc{source}{target}")
        if target:
            terms = f"time{source} - time{target} + 1000 arc{source}{target}"
            rows.append(f"{terms} <= {1000 - distance:.{digit_count}f}")
    for stop in range(len(points)):
        for end in range(2):
            names = [f"arc{arc[0]}{arc[1]}" for arc in arcs if arc[end] == stop]
            rows.append(" + ".join(names) + " = 1")
        earliest = round(origin + (generator.uniform(10, 70) if stop else 0), digit_count)
        costs.append(f"{generator.randint(1, 99)} lateness{stop}")
        rows.append(f"time{stop} - lateness{stop} <= {earliest + 10:.{digit_count}f}")
        bounds.append(f"{earliest} <= time{stop} <= {earliest + 120:.{digit_count}f}")
    binaries = [f"arc{source}{target}" for source, target in arcs]
    header = ["Minimize", " + ".join(costs), "Subject To"]
    return "\n".join([*header, *rows, "Bounds", *bounds, "Binary", *binaries, "End\n"])


def test_cutoff_admits_optimum_of_random_tours(directory):
    model_path, failures = directory / "model.lp", []
    for seed in range(30):
        model_path.write_text(format_tour(seed))
        objective = solve_model(directory, model_path)["objective"]
        statuses = [
            solve_model(directory, model_path, f"--cutoff={cutoff!r}")["status"]
            for cutoff in [objective, objective - 0.05]
        ]
        if statuses != ["optimal", "cutoff"]:
            failures.append((seed, objective, statuses))
    assert not failures
