"""A23, F27: a wildcard of `--relax-rows` does not match the row number that a repeated label gets."""

from support.readers import solve_model

ROWS = " cover(mon,5): a >= 1\n cover(mon,5): b >= 1\n cover(mon,2): c >= 1\n"


def test_pattern_selects_by_label(directory):
    path = directory / "model.lp"
    path.write_text(f"Minimize\n 100 a + 200 b + 400 c\nSubject To\n{ROWS}Generals\n a b c\nEnd\n")
    for pattern, expected in [("cover(*2)", 301), ("cover(*5)", 402), ("*(row 2)", 501)]:
        assert solve_model(directory, path, "--relax-rows", f"{pattern}=1")[0] == expected
