"""The binary gives the oracle's answer in each trial of the seeded comparison."""

from pathlib import Path

import pytest

from differential.seeds import check_model
from differential.trials import Trial, run_trial
from generators.kinds import (
    FIRST_LARGE_VALUE_SEED,
    FIRST_STRUCTURE_SEED,
    STRUCTURE_BUILD_FUNCTIONS,
    generate_model,
    get_kind,
)
from generators.structures import SMALL_MODEL_SETTINGS
from oracle.mps import parse_mps
from oracle.solve import Options, solve_model

# The last ones have failed by a start, by a violation of 1e-17, or by cycling of the oracle.
SEEDS = [*range(250), 287, 1752, 1967, 2091, 2717, 19_731, 100_900, 101_691, 102_381]
SEEDS += range(FIRST_LARGE_VALUE_SEED, FIRST_LARGE_VALUE_SEED + 120)
SEEDS += range(FIRST_STRUCTURE_SEED, FIRST_STRUCTURE_SEED + 12 * len(STRUCTURE_BUILD_FUNCTIONS))
# Models of the kind `edge` whose answers have depended on the search.
EDGE_PATHS = sorted(Path(__file__).parents[1].glob("cases/edge/*.mps"))


def list_failures(model, seed):
    return [str(failure) for failure in check_model(model, seed)[1]]


@pytest.mark.parametrize("seed", SEEDS, ids=lambda seed: f"{get_kind(seed)}-{seed}")
def test_generated_model(seed):
    assert list_failures(generate_model(seed), seed) == []


@pytest.mark.parametrize("path", EDGE_PATHS, ids=lambda path: path.stem)
def test_stored_edge_model(path):
    for seed in range(10):
        assert list_failures(parse_mps(path.read_text()), seed) == []


@pytest.mark.parametrize("build_model", STRUCTURE_BUILD_FUNCTIONS, ids=lambda build: build.__name__)
def test_generated_structure_is_reformulated(tmp_path, build_model):
    def count_steps(seed):
        model = generate_model(seed)
        trial = Trial(model, settings=SMALL_MODEL_SETTINGS, is_audited=True)
        job, _ = run_trial(tmp_path, trial, solve_model(model, Options()))
        return job["audit_counts"].get("reformulations confirmed", 0)

    seeds = range(FIRST_STRUCTURE_SEED, FIRST_STRUCTURE_SEED + 8 * len(STRUCTURE_BUILD_FUNCTIONS))
    assert any(
        count_steps(seed) for seed in seeds if f"build_{get_kind(seed)}" == build_model.__name__
    )


def test_padding_keeps_optimum_of_blend():
    assert list_failures(generate_model(300_615), 300_615) == []
