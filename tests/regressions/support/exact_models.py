"""Models with exact evaluation, and checks of a solve against them."""

import tempfile
from fractions import Fraction
from pathlib import Path

from support.commands import run_shunter


class Model:
    """A minimization model. Numbers are decimal strings or integers, and evaluation is exact."""

    def __init__(self):
        self.columns = {}
        self.rows = {}

    def add_column(self, name, cost=0, lower=0, upper=None, is_integer=False):
        """A bound of None is infinite."""
        self.columns[name] = (cost, lower, upper, is_integer)

    def add_binary(self, name, cost=0):
        self.add_column(name, cost, 0, 1, True)

    def add_row(self, name, terms, relation, side):
        self.rows[name] = (terms, relation, side)

    def write_lp(self, path):
        def format_terms(terms):
            texts = [(str(value), name) for name, value in terms.items()]
            return "\n   ".join(
                f"{'-' if text[0] == '-' else '+'} {text.lstrip('-')} {name}"
                for text, name in texts
            )

        lines = [
            "Minimize",
            " cost: " + format_terms({name: data[0] for name, data in self.columns.items()}),
        ]
        lines.append("Subject To")
        lines += [
            f" {name}: {format_terms(terms)} {relation} {side}"
            for name, (terms, relation, side) in self.rows.items()
        ]
        lines.append("Bounds")
        for name, (_, lower, upper, _) in self.columns.items():
            lines.append(
                f" {'-inf' if lower is None else lower} <= {name} <= {'+inf' if upper is None else upper}"
            )
        integer_names = [name for name, data in self.columns.items() if data[3]]
        if integer_names:
            lines += ["Generals"] + [f" {name}" for name in integer_names]
        Path(path).write_text("\n".join(lines + ["End", ""]))
        return path

    def compute_objective(self, point):
        return sum(
            Fraction(data[0]) * Fraction(point.get(name, 0)) for name, data in self.columns.items()
        )

    def compute_violation(self, point):
        """Returns the largest exact violation of a bound, a row or integrality. Omitted columns are 0."""
        values = {name: Fraction(point.get(name, 0)) for name in self.columns}
        violations = [Fraction(0)]
        for name, (_, lower, upper, is_integer) in self.columns.items():
            value = values[name]
            violations += [Fraction(lower) - value] if lower is not None else []
            violations += [value - Fraction(upper)] if upper is not None else []
            violations += [abs(value - round(value))] if is_integer else []
        for terms, relation, side in self.rows.values():
            excess = sum(
                Fraction(value) * values[name] for name, value in terms.items()
            ) - Fraction(side)
            violations.append({"<=": excess, ">=": -excess, "=": abs(excess)}[relation])
        return max(violations)


def solve_model(path, *options, time_limit=20, thread_count=1):
    """Returns the job status, with the solution in `point`."""
    with tempfile.TemporaryDirectory() as directory:
        solution_path = Path(directory) / "best.sol"
        status = run_shunter(
            "solve",
            path,
            "--threads",
            thread_count,
            "--time-limit",
            time_limit,
            "--data-dir",
            Path(directory) / "data",
            "--solution",
            solution_path,
            *options,
            timeout_seconds=time_limit + 100,
        )
        return {**status, "point": read_solution(solution_path) if solution_path.exists() else None}


def read_solution(path):
    return dict(
        line.split() for line in Path(path).read_text().splitlines() if not line.startswith("=obj=")
    )


def write_solution(path, point):
    lines = [f"{name} {float(Fraction(value))!r}" for name, value in point.items()]
    Path(path).write_text("\n".join(["=obj= 0", *lines, ""]))
    return path


def get_optimality_tolerance(objective):
    return max(1e-6, 1e-9 * abs(float(objective)))


def describe_status(status):
    if "error" in status:
        return f"error {status['error']}: {status['message']}"
    return f"{status['status']}, objective {status['objective']}, bound {status['bound']}"
