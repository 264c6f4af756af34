"""The paired comparison of two settings or binaries of Shunter, and the table of their methods."""

import math
import statistics
from collections import Counter, defaultdict

from .results import Result

# Added to both times and both gaps of a ratio, so that start-up and near-proofs do not decide it.
TIME_SHIFT_SECONDS = 1.0
GAP_SHIFT = 1e-4
MIN_LISTED_TIME_SHARE = 0.001


def compute_shifted_seconds(run: Result) -> float:
    return TIME_SHIFT_SECONDS + (run.seconds if run.is_solved else run.time_limit_seconds)


def compute_shifted_gap(run: Result) -> float:
    """A missing or wrong result counts as a gap of 100%."""
    return GAP_SHIFT + (1.0 if run.gap is None or run.errors else min(run.gap, 1.0))


def format_mean_ratio(log_ratios: list[float]) -> str:
    """Format the geometric mean over the instances, with its standard error."""
    if not log_ratios:
        return "no instance"
    text = f"{math.exp(statistics.mean(log_ratios)):.3f}"
    if len(log_ratios) > 1:
        text += f" ± {100 * statistics.stdev(log_ratios) / math.sqrt(len(log_ratios)):.0f}%"
    return f"{text} on {len(log_ratios)}"


def compare_solvers(results: list[Result], subject: str, rival: str) -> str:
    """Compare the times on the instances that some run solves, and the gaps on the others."""
    table: dict[str, dict[str, list[Result]]] = defaultdict(lambda: defaultdict(list))
    for result in results:
        table[result.instance][result.solver].append(result)
    log_ratios: dict[bool, list[float]] = {True: [], False: []}
    for runs in table.values():
        if runs[subject] and runs[rival]:
            is_solved = any(run.is_solved for run in runs[subject] + runs[rival])
            measure = compute_shifted_seconds if is_solved else compute_shifted_gap
            subject_mean, rival_mean = (
                statistics.mean(math.log(measure(run)) for run in runs[solver])
                for solver in (subject, rival)
            )
            log_ratios[is_solved].append(rival_mean - subject_mean)
    time_ratio, gap_ratio = map(format_mean_ratio, (log_ratios[True], log_ratios[False]))
    return f"- {rival} / {subject}: time {time_ratio}; gap {gap_ratio}"


def format_comparisons(results: list[Result]) -> list[str]:
    solvers = list(dict.fromkeys(result.solver for result in results if not result.is_peer))
    return [compare_solvers(results, solvers[0], rival) for rival in solvers[1:]]


def format_methods(results: list[Result], solver: str) -> str:
    """List each method's mean share of the thread time, and the instances where it has a result."""
    runs = [run for run in results if run.solver == solver and run.details.get("methods")]
    shares: dict[str, float] = defaultdict(float)
    successes: set[tuple[str, str]] = set()
    for run in runs:
        methods = run.details["methods"]
        total_seconds = sum(method["thread_seconds"] for method in methods) or 1.0
        for method in methods:
            shares[method["name"]] += method["thread_seconds"] / total_seconds / len(runs)
            if method["result_count"]:
                successes.add((method["name"], run.instance))
    success_counts = Counter(name for name, _ in successes)
    lines = [f"| Method of {solver} | Thread time | Instances with a result |", "|---|--:|--:|"]
    lines += [
        f"| {name} | {share:.1%} | {success_counts[name]} |"
        for name, share in sorted(shares.items(), key=lambda entry: -entry[1])
        if share >= MIN_LISTED_TIME_SHARE or success_counts[name]
    ]
    return "\n".join(lines)
