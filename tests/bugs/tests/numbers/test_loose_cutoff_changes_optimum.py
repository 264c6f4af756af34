"""P1, A2, A15: a cutoff far above the optimum changes the objective that is reported as optimal.

--control uses margins that the feasibility tolerance cannot cover.
"""

import random

import pytest

from support.solves import solve_model

MODEL_COUNT = 12
LOOSE_CUTOFF = 100_000


def format_classification(rng, is_control):
    """Minimizes misclassified points. A zero classifier violates each row by the whole margin."""
    margin, rows, names = 0.001 if is_control else 1e-6, [], [f"miss{i}" for i in range(14)]
    for name in names:
        first, second = rng.uniform(0, 5), rng.uniform(0, 5)
        sign = "+" if first - second + rng.uniform(-3, 3) > 0 else "-"
        terms = f"{sign} {first:.6f} u {sign} {second:.6f} v {sign} w"
        rows.append(f"{terms} + 1000 {name} >= {margin}")
    rows.append("share - 0.150001 bonus >= 0")
    bounds = ["-1 <= u <= 1", "-1 <= v <= 1", "-1 <= w <= 1", "share <= 1"]
    return format_lp(" + ".join(names) + " + share - bonus", rows, bounds, [*names, "bonus"])


def format_schedule(rng, is_control):
    """Has 15 consecutive tasks that miss the deadline unless one is shortened at a cost."""
    durations = [round(rng.uniform(10, 99), 5) for _ in range(15)]
    names = [f"fast{i}" for i in range(15)]
    rows = [f"t{i + 1} - t{i} + 5 fast{i} >= {value}" for i, value in enumerate(durations)]
    rows.append(f"t15 <= {sum(durations) - (0.001 if is_control else 0.00001):.5f}")
    return format_lp(" + ".join(f"{rng.randint(100, 900)} {x}" for x in names), rows, [], names)


def format_lp(objective, rows, bounds, binaries):
    rows = [f" row{index}: {row}" for index, row in enumerate(rows)]
    lines = ["Minimize", f" cost: {objective}", "Subject To", *rows, "Bounds", *bounds]
    return "\n".join([*lines, "Binary", *binaries, "End\n"])


@pytest.mark.parametrize("format_model", [format_classification, format_schedule])
def test_loose_cutoff_changes_optimum(directory, is_control, format_model):
    path, differences = directory / "model.lp", []
    for seed in range(MODEL_COUNT):
        path.write_text(format_model(random.Random(seed), is_control))
        plain = solve_model(directory, path)
        limited = solve_model(directory, path, "--cutoff", LOOSE_CUTOFF)
        assert plain["status"] == limited["status"] == "optimal"
        if abs(plain["objective"] - limited["objective"]) > 0.01:
            differences.append((seed, plain["objective"], limited["objective"]))
    assert not differences, f"{len(differences)} of (seed, without, with cutoff): {differences}"
