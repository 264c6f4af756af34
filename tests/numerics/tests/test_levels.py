"""Jobs with objective levels end as `optimal`, and keep each level within its tolerance."""

import pytest

from differential.levels import list_case_faults, solve_leading_levels
from generators.levels import generate_case, get_family

# The other families have models without an optimum.
SEEDS = [seed for seed in range(200) if get_family(seed) != "numerics_model"]


@pytest.mark.parametrize("seed", SEEDS, ids=lambda seed: f"{get_family(seed)}-{seed}")
def test_generated_levels(tmp_path, seed):
    case = generate_case(seed)
    expected = solve_leading_levels(case)
    assert expected.status == "optimal"
    assert list_case_faults(tmp_path, case, expected, seed) == []
