"""Solve a decomposed model whose linking rows have coefficients that are rounded to 7 decimals.

--control changes each side by at most 3e-7, so that the planted point satisfies the linking rows exactly.
"""

from support.commands import run_shunter
from support.models import write_rounded_model

SEEDS = [3, 2, 4, 5, 6, 7]


def test_block_bound_passes_rounded_point(directory, is_control):
    # The multipliers are approximate, and a poor vector hides the error, so several models are tried.
    for seed in SEEDS:
        write_rounded_model(directory, seed, is_control)
        checked = run_shunter(
            "check", directory / "model.lp", directory / "planted.sol", timeout_seconds=30
        )
        assert checked["feasible"], checked
        command = [
            "solve",
            directory / "model.lp",
            "--decomposition",
            directory / "model.dec",
            "--threads",
            3,
            "--data-dir",
            directory / f"data{seed}",
        ]
        status = run_shunter(*command, "--time-limit", 6)
        summary = f"seed={seed} expected a bound of at most {checked['objective']:.2f}, whose point check accepts; actual {status['status']} with bound {status['bound']}"
        assert status["status"] != "infeasible", summary
        assert status["bound"] <= checked["objective"] + 0.01, summary
