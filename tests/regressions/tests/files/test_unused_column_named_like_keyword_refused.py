"""An LP file is refused if an unused integer column `gens` starts a line of `Generals`.

With --control, the column's name is `units`.
"""

from support.readers import solve_model

# The layout of the LP writer of SCIP.
MODEL = """Minimize
 obj: x
Subject To
 demand: x >= 2.5
Bounds
Generals
 {name} x
End
"""


def test_unused_column_named_like_keyword_refused(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL.format(name="units" if is_control else "gens"))
    outcome, message = solve_model(directory, model_path)
    assert outcome == 3, f"expected the objective 3; actual {outcome}: {message}"
