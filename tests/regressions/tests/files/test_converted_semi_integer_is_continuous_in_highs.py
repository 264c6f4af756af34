"""HiGHS reads a semi-integer variable that `convert` wrote as semicontinuous. Needs `highspy`."""

from support.commands import require_success, run_shunter

MODEL = "Maximize\n obj: x\nSubject To\n c: 2 x <= 9\nBounds\n 2 <= x <= 10\nGeneral\n x\n{}End\n"


def solve_with_highs(path):
    import highspy

    solver = highspy.Highs()
    solver.setOptionValue("output_flag", False)
    solver.readModel(str(path))
    solver.run()
    return solver.getObjectiveValue()


def test_converted_semi_integer_is_continuous_in_highs(directory, is_control):
    source, target = directory / "model.lp", directory / "model.mps"
    source.write_text(MODEL.format("" if is_control else "Semi-continuous\n x\n"))
    result = require_success(run_shunter("convert", source, target))
    expected, actual = solve_with_highs(source), solve_with_highs(target)
    assert expected == actual, (
        f"expected {expected} from HiGHS for {result['column_count']} column, as for the LP file; actual {actual}"
    )
