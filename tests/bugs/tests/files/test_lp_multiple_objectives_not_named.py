"""Prioritized objectives in LP files of Gurobi and Xpress give a syntax error that does not name the feature."""

from pathlib import Path

from support.base import IS_CONTROL
from support.readers import assert_results, run_shunter

INPUT_DIRECTORY = Path(__file__).parent / "data/lp_multiple_objectives_not_named"
# noqa: E402


def test_lp_multiple_objectives_not_named(directory):
    results = []
    for name in ["control.mps"] if IS_CONTROL else ["gurobi.lp", "xpress.lp"]:
        exit_code, result, _ = run_shunter(directory, "inspect", INPUT_DIRECTORY / name)
        cause = result.get("message", "").rpartition(name)[2]
        is_named = exit_code == 2 and "objectives" in cause and "found" not in cause
        results.append((name, ["refused by name"], "refused by name" if is_named else cause))
    assert_results(results)
