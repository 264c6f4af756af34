"""A local solve of an integer transport problem whose LP relaxation is infeasible.

--control makes the variables continuous.
"""

import json
import random
import subprocess

from support.base import IS_CONTROL, get_binary

NODE_COUNT, SHORT_COUNT = 30, 5


def create_model(is_integer):
    """Returns a transport problem whose first 5 demands of 11 have only 5 supplies of 10."""
    generator, nodes = random.Random(1), range(NODE_COUNT)
    arcs = [(s, d) for s in nodes for d in nodes if d >= SHORT_COUNT or s < SHORT_COUNT]
    lines = ["Minimize", " obj:", *(f" + {generator.randint(1, 99)} x_{s}_{d}" for s, d in arcs)]
    lines.append("Subject To")
    for node in nodes:
        outflow = " + ".join(f"x_{s}_{d}" for s, d in arcs if s == node)
        inflow = " + ".join(f"x_{s}_{d}" for s, d in arcs if d == node)
        lines.append(f" supply_{node}: {outflow} <= {10 if node < SHORT_COUNT else 30}")
        lines.append(f" demand_{node}: {inflow} >= 11")
    if is_integer:
        lines += ["General", *(f" x_{s}_{d}" for s, d in arcs)]
    return "\n".join([*lines, "End", ""])


def count_conflict_rows(directory, thread_count):
    model, conflict = directory / "model.lp", directory / "conflict.txt"
    model.write_text(create_model(is_integer=not IS_CONTROL))
    command = [get_binary(), "solve", model, "--json", "--conflict", conflict]
    command += ["--threads", str(thread_count), "--data-dir", directory / f"data-{thread_count}"]
    result = subprocess.run(command, capture_output=True, check=True, timeout=30)
    if (status := json.loads(result.stdout)["status"]) != "infeasible":
        raise RuntimeError(f"status is {status}, expected infeasible")
    return len(conflict.read_text().split())


def test_small_integer_model_names_no_conflict(directory):
    assert [count_conflict_rows(directory, count) for count in (1, 4)] == [2 * SHORT_COUNT] * 2
