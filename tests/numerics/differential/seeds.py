"""Runs the trials that a seed selects for a model."""

from dataclasses import dataclass, replace
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from differential.commands import Reply
from differential.large_padding import add_large_padding
from differential.trials import Mismatch, Trial, run_trial
from differential.variants import list_variants
from generators.kinds import FIRST_LARGE_VALUE_SEED, FIRST_STRUCTURE_SEED
from generators.structures import SMALL_MODEL_SETTINGS
from oracle.model import Model, Values
from oracle.solve import solve_model

LARGE_PADDING_PROBABILITY = 0.05


@dataclass(frozen=True)
class Failure:
    seed: int
    variant: str
    trial: Trial
    mismatch: Mismatch

    def __str__(self) -> str:
        return " | ".join([f"seed {self.seed}", self.variant, *self.mismatch.args])


def check_model(model: Model, seed: int) -> tuple[int, list[Failure]]:
    """Returns the number of trials and the failed ones. A failed plain solve is the only trial."""
    plain, failures = Trial(model), list[Failure]()
    plain_result = solve_model(plain.model, plain.options)

    def check_trial(variant: str, trial: Trial) -> tuple[Reply, Values]:
        if seed >= FIRST_STRUCTURE_SEED:
            trial = replace(trial, settings=SMALL_MODEL_SETTINGS)
        is_neutral = trial.options == plain.options
        expected = plain_result if is_neutral else solve_model(trial.model, trial.options)
        with TemporaryDirectory() as directory:
            try:
                return run_trial(Path(directory), trial, expected)
            except Mismatch as mismatch:
                failures.append(Failure(seed, variant, trial, mismatch))
                return {}, {}

    job, solution = check_trial("plain", plain)
    variants = [] if failures else list_variants(seed, plain, job, solution)
    is_padded = Random(f"padding {seed}").random() < LARGE_PADDING_PROBABILITY
    if variants and seed >= FIRST_STRUCTURE_SEED:
        # The checker cannot count the points below a cutoff if a cost has many digits.
        has_short_costs = all(column.cost * 10**6 % 1 == 0 for column in model.columns.values())
        choices = [pair for pair in variants if has_short_costs or pair[0] != "count_with_cutoff"]
        variant, trial = Random(f"audit {seed}").choice([("plain", plain), *choices])
        variants.append((f"audited_{variant}", replace(trial, is_audited=True, padding=Model())))
        variants.append(("pool", replace(plain, pool_size=3)))
    elif variants and seed >= FIRST_LARGE_VALUE_SEED and is_padded:
        variants.append(("large_padding", add_large_padding(plain)))
    for variant, trial in variants:
        check_trial(variant, trial)
    return 1 + len(variants), failures
