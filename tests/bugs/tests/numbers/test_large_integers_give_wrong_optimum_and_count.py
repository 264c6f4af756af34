"""A3, A7: integer columns between 4e15 and 2^53 give a wrong optimum and a wrong count.

--control shifts the columns to 1e6.
"""

from support.solves import check_witness, solve_model


def solve_cancelling_model(directory, is_control):
    """Returns the status and the optimum."""
    base, path = 10**6 if is_control else 6 * 10**15, directory / "model.lp"
    path.write_text(
        f"Minimize\n cost: - x - 2 y + 2 z\nSubject To\n link: - x + 2 z >= {-base - 5}\nBounds\n"
        f" {-base - 1} <= x <= {-base + 1}\n {-base - 2} <= y <= {-base + 1}\n"
        f" {-base - 3} <= z <= {-base - 1}\nGeneral\n x y z\nEnd\n"
    )
    expected = check_witness(directory, path, {"x": -base - 1, "y": -base + 1, "z": -base - 3})
    return solve_model(directory, path), expected


def test_wrong_optimum(directory, is_control):
    status, expected = solve_cancelling_model(directory, is_control)
    assert status["status"] == "failed" or status["objective"] == expected
    assert status["bound"] is None or status["bound"] <= expected


def test_integers_above_4e15_end_as_failed(directory, is_control):
    status, expected = solve_cancelling_model(directory, is_control)
    assert (status["status"], status["objective"]) == ("optimal", expected)


def test_wrong_count(directory, is_control):
    base, path = 10**6 if is_control else 5 * 10**15, directory / "model.lp"
    path.write_text(
        f"Minimize\n cost: 0 x\nSubject To\n link: x - y = 0\nBounds\n {base - 3} <= x <= {base}\n"
        f" {base} <= y <= {base + 5}\nGeneral\n x y\nEnd\n"
    )
    status = solve_model(directory, path, "--count")
    assert (status["status"], int(status["solution_count"])) == ("counted", 1)
