"""Jobs with objective levels end as `optimal`, at their exact lexicographic optimum."""

import pytest

from differential.levels import compute_expectation, list_case_faults
from generators.levels import (
    EXTENDED_BUILD_FUNCTIONS,
    FIRST_EXTENDED_SEED,
    generate_case,
    get_family,
    select_build_function,
)

# The other families have models without an optimum.
SEEDS = [seed for seed in range(200) if get_family(seed) != "numerics_model"]
SEEDS += [
    seed
    for seed in range(FIRST_EXTENDED_SEED, FIRST_EXTENDED_SEED + 140)
    if select_build_function(seed) in EXTENDED_BUILD_FUNCTIONS
]


@pytest.mark.parametrize("seed", SEEDS, ids=lambda seed: f"{get_family(seed)}-{seed}")
def test_generated_levels(tmp_path, seed):
    case = generate_case(seed)
    expected = compute_expectation(case)
    assert expected is not None
    assert list_case_faults(tmp_path, case, expected, seed) == []
