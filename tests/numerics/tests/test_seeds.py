"""The binary gives the oracle's answer on the first seeds of each kind of model."""

import pytest

from differential.seeds import check_seed
from generators.kinds import get_kind

SEED_COUNT = 250


@pytest.mark.parametrize("seed", range(SEED_COUNT), ids=lambda seed: f"{get_kind(seed)}-{seed}")
def test_answers_equal_oracle(seed):
    _, failures = check_seed(seed)
    assert [str(failure) for failure in failures] == []
