"""A tiny coefficient on an unbounded integer column makes presolve panic on a NaN bound."""

import pytest

from support import solves
from support.base import IS_CONTROL, describe_result
from support.exact_models import Model, describe_status, solve_model


def test_k15_nan_panic_in_presolve(directory):
    model = Model()
    model.add_column("own_count", -1, 0, 10, True)
    model.add_column("remote_count", 1, 0, None, True)
    # exp(-707) is about 1e-307, a normal double.
    weight = "1e-7" if IS_CONTROL else "1e-307"
    model.add_row("coverage", {"remote_count": weight}, ">=", 50)
    model.add_row("total", {"remote_count": 1, "own_count": 2}, ">=", 3)
    status = solve_model(model.write_lp(directory / "model.lp"), time_limit=5)
    panic_count = status["stderr"].count("panicked")
    is_broken = panic_count > 0 or "NaN" in (status.get("detail") or "")
    assert not (is_broken), describe_result(
        "a result or a refusal, without a panic",
        f"{describe_status(status)}, {panic_count} panics, detail: {status.get('detail')}",
    )


@pytest.mark.parametrize(
    ("row", "bounds", "is_refused"),
    [
        ("1e-307 count >= 50", "count >= 0", True),
        ("count + spare <= 0", "-inf <= count <= -2e16", True),
        ("1e-307 count >= 50", "count <= 9", False),
    ],
)
def test_integer_beyond_exact_range_is_refused_by_name(directory, row, bounds, is_refused):
    model_path = directory / "model.lp"
    model_path.write_text(
        f"Minimize\n spare\nSubject To\n r: {row}\nBounds\n {bounds}\nGeneral\n count\nEnd\n"
    )
    result = solves.solve_model(directory, model_path)
    if is_refused:
        assert "integer variable count" in result.get("message", ""), result
    else:
        assert result["status"] == "infeasible"
