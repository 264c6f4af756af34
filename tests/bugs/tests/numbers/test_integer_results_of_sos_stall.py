"""A small model ends, although an equation ties the members of an SOS to an integer variable."""

from pathlib import Path

import pytest

from support.solves import solve_model

DATA_DIRECTORY = Path(__file__).parent / "data" / "integer_results_of_sos_stall"


@pytest.mark.xfail(reason="The bound stays 7% from the optimum for some seeds", strict=False)
def test_integer_piecewise_cost_stalls(directory):
    for seed in (64, 3):
        job = solve_model(
            directory, DATA_DIRECTORY / "piecewise.lp", "--seed", seed, "--time-limit", 5
        )
        assert job["status"] == "optimal"
        assert job["objective"] == pytest.approx(-4.95061, abs=1e-6)


@pytest.mark.xfail(reason="The search does not end within 900 million nodes", strict=False)
def test_integer_storage_level_stalls_infeasible_model(directory):
    job = solve_model(directory, DATA_DIRECTORY / "storage.lp", "--seed", 2, "--time-limit", 5)
    assert job["status"] == "infeasible"
