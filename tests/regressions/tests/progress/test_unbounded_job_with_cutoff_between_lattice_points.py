"""An unbounded model with --cutoff ends as infeasible_or_unbounded.

--control uses a cutoff that is a multiple of the cost 1.55.
"""

from support.solves import solve_model

MODEL = """Minimize
 cost: 5.13 y - 1.55 z
Subject To
 r1: 1.1 x - 6.87 y >= -8.93
Bounds
 x <= 20
End
"""


def test_unbounded_job_with_cutoff_between_lattice_points(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL)
    cutoff = -12.4 if is_control else -12
    status = solve_model(directory, model_path, f"--cutoff={cutoff}", "--time-limit", 30)
    assert status["status"] == "unbounded" and status["objective"] <= cutoff, (
        f"expected unbounded with an objective of at most {cutoff}; "
        f"actual {status['status']}, objective={status.get('objective')}"
    )
