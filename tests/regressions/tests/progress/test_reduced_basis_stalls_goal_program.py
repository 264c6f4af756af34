"""A goal program of twelve integer quantities must end, as it does within 0.1 s in version 0.3.0.

Its demand equations are relaxed with a penalty. The reference solve states each equation as two
inequalities, which has the same optimum. With --control, the second solve does too.
"""

import random

from support.base import require
from support.cpu_time import solve_within_cpu_limit

SEED = 21
PRODUCT_COUNT, DEMAND_COUNT, CAPACITY_COUNT = 12, 5, 3
MAX_QUANTITY = 5000
CPU_SECONDS = 10


def format_model(demand_relations):
    generator = random.Random(SEED)
    names = [f"make{index}" for index in range(PRODUCT_COUNT)]
    plan = {name: generator.randint(0, MAX_QUANTITY) for name in names}

    def generate_row(side_percent):
        terms = {name: generator.randint(1, 50) for name in generator.sample(names, 8)}
        side = sum(value * plan[name] for name, value in terms.items()) * side_percent // 100
        return " ".join(f"+ {value} {name}" for name, value in terms.items()), side

    costs = " ".join(f"+ {generator.randint(1, 60)} {name}" for name in names)
    lines = ["Minimize", f"cost: {costs}", "Subject To"]
    for index in range(DEMAND_COUNT):
        terms, side = generate_row(generator.choice([70, 100, 130]))
        for number, relation in enumerate(demand_relations):
            lines.append(f"demand{index}_{number}: {terms} {relation} {side}")
    for index in range(CAPACITY_COUNT):
        terms, side = generate_row(80)
        lines.append(f"capacity{index}: {terms} <= {side}")
    bounds = [f"{name} <= {MAX_QUANTITY}" for name in names]
    return "\n".join([*lines, "Bounds", *bounds, "General", *names, "End\n"])


def solve_model(directory, demand_relations):
    model_path = directory / "model.lp"
    model_path.write_text(format_model(demand_relations))
    options = ["--relax-rows", "demand*=100", "--threads", 1]
    return solve_within_cpu_limit(directory, CPU_SECONDS, model_path, *options)[0]


def test_reduced_basis_stalls_goal_program(directory, is_control):
    reference = solve_model(directory, ["<=", ">="])
    require(reference["status"] == "optimal", f"the reference solve is unfinished: {reference}")
    job = solve_model(directory, ["<=", ">="] if is_control else ["="])
    assert (job["status"], job["objective"]) == ("optimal", reference["objective"]), (
        f"{job['node_count']} nodes, where the reference needs {reference['node_count']}"
    )
