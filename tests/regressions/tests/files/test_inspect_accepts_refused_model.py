"""`inspect` accepted a file that `solve` refuses."""

from support.commands import run_shunter
from support.solves import solve_model


def test_inspect_accepts_refused_model(directory):
    path = directory / "model.lp"
    path.write_text("Minimize\n obj: x\nSubject To\n c: x >= 1e16\nGeneral\n x\nEnd\n")
    refusal = solve_model(directory, path)
    assert refusal["error"] == "bad_input"
    assert run_shunter("inspect", path).get("message") == refusal["message"]
