"""An LP file may repeat a row label, and a pattern for that label relaxes each of its rows."""

from support.readers import solve_model

MODEL = "min\n 4 a + 7 b + 2 c\nst\n cover: a + b >= 1\n cover: b + c >= 1\nbinary\n a b c\nend\n"


def test_repeated_row_labels(directory):
    path = directory / "model.lp"
    path.write_text(MODEL)
    assert solve_model(directory, path)[0] == 6
    assert solve_model(directory, path, "--relax-rows", "cover=1")[0] == 2
    assert solve_model(directory, path, "--relax-rows", "cover (row 2)=1")[0] == 5
