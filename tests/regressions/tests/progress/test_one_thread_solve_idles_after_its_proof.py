"""B4, A19: a thread that closes the root inside a task finishes that task before it pauses."""

from pathlib import Path

from support.solves import solve_model

MODEL_PATH = Path(__file__).parent / "data/root_closed_in_task.mps"
# The pause ended only at this timeout, so each affected solve took longer.
SYNCHRONIZATION_TIMEOUT_SECONDS = 5


def test_solve_ends_without_the_timeout(directory):
    # The solve needs 0.02 s. A loaded machine may delay one attempt, but the timeout delayed all.
    jobs = (solve_model(directory, MODEL_PATH) for _ in range(5))
    assert any(
        job["status"] == "optimal" and job["elapsed_seconds"] < SYNCHRONIZATION_TIMEOUT_SECONDS
        for job in jobs
    )
