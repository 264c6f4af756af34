"""The bounds of a scenario of a Gurobi LP file are applied to the base model."""

from pathlib import Path

from support.base import IS_CONTROL
from support.readers import REFUSED, assert_results, solve_cases

INPUT_DIRECTORY = Path(__file__).parent / "data/lp_scenarios_applied_to_base_model"
# noqa: E402

# Each input file with its accepted outcomes.
TRIGGER_CASES = [
    ("scenarios.lp", [34, REFUSED]),
]
CONTROL_CASES = [
    ("control.lp", [34]),
]


def test_lp_scenarios_applied_to_base_model(directory):
    assert_results(
        solve_cases(
            directory,
            [
                (name, INPUT_DIRECTORY / name, [], accepted)
                for name, accepted in (CONTROL_CASES if IS_CONTROL else TRIGGER_CASES)
            ],
        )
    )
