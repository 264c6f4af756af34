"""A job's solution is accepted as `--start`, as `--fix`, and with its objective as `--cutoff`."""

import random

import pytest

from support.solves import solve_model

SEED_COUNT = 60


class RandomModel:
    """A minimization model whose numbers are rounded as an export would round them."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.number_format = self.random.choice([".2f", ".6f", ".6f", ".9g", ".9g", ".12g", ".17g"])
        self.scale = self.random.choice([1, 1, 10, 100, 1e4])
        self.cost_scale = self.random.choice([1, 100, 1e4])
        self.costs, self.rows, self.binaries = {}, [], []

    def sample(self, lower, upper):
        return self.random.uniform(lower, upper)

    def add_column(self, cost, is_binary=False):
        name = f"amount_{len(self.costs)}"
        self.costs[name] = cost * self.cost_scale
        if is_binary:
            self.binaries.append(name)
        return name

    def format_terms(self, terms):
        return "\n ".join(f"{value:+{self.number_format}} {name}" for name, value in terms.items())

    def add_row(self, prefix, terms, relation, side):
        text = f"{self.format_terms(terms)} {relation} {side:{self.number_format}}"
        self.rows.append(f" {prefix}_{len(self.rows)}: {text}")

    def format_lp(self):
        objective = ["Minimize", f" cost: {self.format_terms(self.costs)}"]
        return "\n".join([*objective, "Subject To", *self.rows, "Binary", *self.binaries, "End\n"])


def build_transport(model, capacity_share=1.0):
    """The capacities equal the demands, up to their rounding."""
    demands = [model.sample(5, 35) * model.scale for _ in range(4)]
    flows = [[model.add_column(model.sample(1, 9)) for _ in demands] for _ in range(3)]
    for names in flows:
        model.add_row("supply", dict.fromkeys(names, 1), "<=", capacity_share * sum(demands) / 3)
        is_open = model.add_column(model.sample(10, 40) * model.scale, is_binary=True)
        model.add_row("link", {names[0]: 1, is_open: -demands[0]}, "<=", 0)
    for demand, *names in zip(demands, *flows, strict=True):
        model.add_row("demand", dict.fromkeys(names, 1), "=", demand)
    return []


def build_short_transport(model):
    build_transport(model, capacity_share=model.sample(0.9, 0.999))
    return ["--relax-rows", "demand*=1e10"]


def build_blend(model):
    """The shares of each ingredient add up to 1, so the rows are dependent up to their rounding."""
    shares = {}
    for _ in range(5):
        weights = [model.sample(1, 9) for _ in range(4)]
        name = model.add_column(model.sample(1, 9))
        shares[name] = [weight / sum(weights) for weight in weights]
        is_bought = model.add_column(model.sample(5, 30) * model.scale, is_binary=True)
        model.add_row("link", {name: 1, is_bought: -100 * model.scale}, "<=", 0)
    volume, recipe = model.sample(10, 90) * model.scale, model.random.sample(list(shares), 3)
    model.add_row("demand", dict.fromkeys(shares, 1), "=", volume)
    for index in range(4):
        content = volume * sum(shares[name][index] for name in recipe) / 3
        model.add_row("content", {name: shares[name][index] for name in shares}, ">=", content)
    return []


def build_regression(model):
    """Minimizes the largest error of a fit that uses two of three features."""
    weights, error = [model.add_column(0) for _ in range(3)], model.add_column(1)
    switches = [model.add_column(0, is_binary=True) for _ in weights]
    for weight, switch in zip(weights, switches, strict=True):
        model.add_row("link", {weight: 1, switch: -1e4 * model.scale}, "<=", 0)
    model.add_row("features", dict.fromkeys(switches, 1), "<=", 2)
    for _ in range(30):
        terms = {weight: model.sample(-3, 3) for weight in weights}
        target = (sum(terms.values()) + model.sample(-1, 1)) * model.scale
        model.add_row("above", terms | {error: 1}, ">=", target)
        model.add_row("below", terms | {error: -1}, "<=", target)
    return []


@pytest.mark.parametrize(
    "build_model", [build_transport, build_short_transport, build_blend, build_regression]
)
def test_own_solution_round_trip(directory, build_model):
    failures, solved_count = [], 0
    for seed in range(SEED_COUNT):
        model_path, solution_path = directory / f"{seed}.lp", directory / f"{seed}.sol"
        model = RandomModel(seed)
        options = build_model(model)
        model_path.write_text(model.format_lp())
        first_job = solve_model(directory, model_path, *options, "--solution", solution_path)
        if first_job["status"] == "infeasible":
            continue
        assert first_job["status"] == "optimal", (seed, first_job)
        solved_count += 1
        objective = first_job["objective"]
        cutoff, start = [f"--cutoff={objective!r}"], ["--start", solution_path]
        # Integer values that need the feasibility tolerance have completions with slightly lower objectives.
        upper = objective + max(1e-6, 1e-9 * abs(objective))
        for arguments in [cutoff, start, start + cutoff, ["--fix", solution_path]]:
            job = solve_model(directory, model_path, *options, *arguments)
            outcome = (job["start"] or {}).get("outcome")
            if job["status"] != "optimal" or job["objective"] > upper or outcome == "ignored":
                failures.append((seed, arguments, objective, job["objective"], outcome))
    assert not failures
    assert solved_count >= SEED_COUNT / 3
