"""The Markdown table."""

import statistics
from collections import defaultdict

from .results import PEERS, Result

# Faster instances measure process start-up, so they stay out of the mean ratio.
MIN_RIVAL_SECONDS = 1.0


def compute_median_seconds(runs: list[Result]) -> float:
    """A run that is unfinished or wrong counts as the time limit."""
    return statistics.median(
        run.seconds if run.is_solved else run.time_limit_seconds for run in runs
    )


def format_cell(runs: list[Result]) -> str:
    if not runs:
        return "not run"
    if any(run.errors for run in runs):
        return (
            "**error**" if all(run.status == "error" for run in runs if run.errors) else "**wrong**"
        )
    solved_seconds = [run.seconds for run in runs if run.is_solved]
    if len(solved_seconds) == len(runs):
        spread = f" ({min(solved_seconds):.3g}-{max(solved_seconds):.3g})" if len(runs) > 1 else ""
        return f"{compute_median_seconds(runs):.3g} s{spread}"
    if solved_seconds:
        return f"{compute_median_seconds(runs):.3g} s ({len(solved_seconds)} of {len(runs)} solved)"
    gap = statistics.median(float("inf") if run.gap is None else run.gap for run in runs)
    return "no gap" if gap == float("inf") else f"gap {100 * gap:.3g}%"


def format_report(results: list[Result]) -> str:
    """The ratios compare the first solver with the best peer and with each other Shunter entry."""
    table: dict[str, dict[str, list[Result]]] = defaultdict(lambda: defaultdict(list))
    for result in results:
        table[result.instance][result.solver].append(result)
    solvers = list(dict.fromkeys(result.solver for result in results))
    subject = solvers[0]
    rivals = {solver: [solver] for solver in solvers[1:] if solver not in PEERS}
    if peers := [solver for solver in solvers[1:] if solver in PEERS]:
        rivals["best peer"] = peers
    ratios: dict[str, list[float]] = {label: [] for label in rivals}
    rows = [["Instance", *solvers, *(f"{label} / {subject}" for label in rivals)]]
    rows.append(["---"] + ["---:"] * (len(solvers) + len(rivals)))
    for instance, runs in sorted(table.items()):
        rows.append([instance, *(format_cell(runs[solver]) for solver in solvers)])
        for label, group in rivals.items():
            seconds = [compute_median_seconds(runs[solver]) for solver in group if runs[solver]]
            if not seconds or not runs[subject]:
                rows[-1].append("")
                continue
            ratio = min(seconds) / compute_median_seconds(runs[subject])
            is_counted = label != "best peer" or min(seconds) > MIN_RIVAL_SECONDS
            rows[-1].append(f"{ratio:.3g}" if is_counted else f"({ratio:.3g})")
            ratios[label] += [ratio] * is_counted
    solved_counts = [
        sum(
            bool(runs[solver]) and all(run.is_solved for run in runs[solver])
            for runs in table.values()
        )
        for solver in solvers
    ]
    means = [
        f"**{statistics.geometric_mean(values):.3g}** (geometric mean of {len(values)})"
        if values
        else ""
        for values in ratios.values()
    ]
    rows.append([f"Solved, of {len(table)}", *map(str, solved_counts), *means])
    lines = ["| " + " | ".join(cell.replace("|", "\\|") for cell in row) + " |" for row in rows]
    errors = [f"- {r.solver} on {r.instance}: {error}" for r in results for error in r.errors]
    return "\n".join(lines + [""] * bool(errors) + list(dict.fromkeys(errors)))
