"""Removes the rows and columns of a failed trial that its mismatch does not need."""

from dataclasses import replace
from pathlib import Path

from differential.trials import Mismatch, Trial, run_trial
from oracle.model import Values
from oracle.solve import solve_model


def remove_row(trial: Trial, name: str) -> Trial:
    rows = {key: row for key, row in trial.model.rows.items() if key != name}
    return replace(trial, model=replace(trial.model, rows=rows))


def remove_column(trial: Trial, name: str) -> Trial:
    def omit_column(values: Values) -> Values:
        return {key: value for key, value in values.items() if key != name}

    model = trial.model
    rows = {
        key: replace(row, terms=omit_column(row.terms))
        for key, row in model.rows.items()
        if omit_column(row.terms) and name not in (row.indicator or ())
    }
    ordered_sets = [members for members in model.ordered_sets if name not in members.names]
    model = replace(model, columns=omit_column(model.columns), rows=rows, ordered_sets=ordered_sets)
    options = replace(trial.options, fixings=omit_column(trial.options.fixings))
    return replace(trial, model=model, options=options, start=omit_column(trial.start))


def minimize_trial(directory: Path, trial: Trial, mismatch: Mismatch) -> tuple[Trial, Mismatch]:
    removals = [(remove_row, name) for name in trial.model.rows]
    removals += [(remove_column, name) for name in trial.model.columns]
    for remove_part, name in removals:
        candidate = remove_part(trial, name)
        expected = solve_model(candidate.model, candidate.options, timeout_seconds=2)
        # The cutoff is neutral only at the same optimum.
        if trial.neutral_cutoff is not None and (
            expected.objective != solve_model(trial.model, trial.options).objective
        ):
            continue
        try:
            run_trial(directory, candidate, expected)
        except Mismatch as new_mismatch:
            if new_mismatch.args[0] == mismatch.args[0]:
                trial, mismatch = candidate, new_mismatch
    return trial, mismatch
