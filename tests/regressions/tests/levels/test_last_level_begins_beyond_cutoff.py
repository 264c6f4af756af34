"""A job with objective levels must not return an integer plan beyond its `--cutoff` as `optimal`.

The cheapest plan costs 65, and the cutoff asks for a strictly cheaper one. The relaxed row holds in that
plan. With --control, no row is relaxed, so the job has one objective.
"""

from support.solves import solve_model

MODEL = """Minimize
 cost: 65 duty + 80 reserve
Subject To
 cover: duty + reserve >= 1
 reserves: reserve <= 0
Binaries
 duty reserve
End
"""
CUTOFF = 64.9999999


def test_last_level_begins_beyond_cutoff(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL)
    options = [] if is_control else ["--relax-rows", "reserves"]
    job = solve_model(directory, model_path, "--cutoff", CUTOFF, *options)
    assert (job["status"], job["objective"]) == ("cutoff", None)
