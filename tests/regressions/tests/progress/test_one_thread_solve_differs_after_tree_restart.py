"""One-thread solves with one seed differ if the tree restarts. `--control` uses a model without a restart."""

import random

from support.base import SetupError
from support.commands import run_shunter

RUN_COUNT = 8
CONTROL_SEED = 1015


def format_assignment_model(seed):
    """Returns a generalized assignment problem in LP format."""
    generator = random.Random(seed)
    agents, jobs = range(generator.randint(8, 20)), range(generator.randint(90, 120))
    weights = [[generator.randint(5, 25) for _ in jobs] for _ in agents]
    names = [[f"assign_{agent}_{job}" for job in jobs] for agent in agents]
    lines = ["Minimize", " cost:"]
    lines += [f" + {generator.randint(100, 500)} {name}" for row in names for name in row]
    lines.append("Subject To")
    for agent in agents:
        capacity = int(generator.uniform(0.65, 0.8) * sum(weights[agent]) / len(agents))
        terms = " + ".join(f"{weights[agent][job]} {names[agent][job]}" for job in jobs)
        lines.append(f" load_{agent}: {terms} <= {capacity}")
    lines += [f" job_{job}: {' + '.join(row[job] for row in names)} = 1" for job in jobs]
    return "\n".join([*lines, "Binary", *(f" {name}" for row in names for name in row), "End\n"])


def test_one_thread_solve_differs_after_tree_restart(directory, is_control):
    model_path = directory / "assignment.lp"
    model_path.write_text(format_assignment_model(CONTROL_SEED if is_control else 1000))
    node_counts = []
    while len(node_counts) < RUN_COUNT and len(set(node_counts)) < 2:
        result = run_shunter(
            "solve",
            model_path,
            "--threads",
            1,
            "--seed",
            0,
            timeout_seconds=600,
            temporary_directory=directory,
        )
        if result.get("status") != "optimal":
            raise SetupError(f"the solve ended as {result.get('status')}")
        node_counts.append(result["node_count"])
    assert len(set(node_counts)) == 1, f"expected equal node counts; actual {node_counts}"
