"""`--count --cutoff` counts points beyond the cutoff of an integral objective near 3.8e15.

--control lowers the cutoff by 1, onto an attainable value.
"""

import itertools

from support.solves import solve_model

# All profits are multiples of 7, and the objective has the constant 1.
PROFITS = [
    222222222222224, 222222222222231, 666666666666672, 444444444444441, 666666666666665,
    666666666666693, 444444444444441, 222222222222217, 444444444444434, 444444444444434,
    444444444444448, 444444444444476,
]  # fmt: skip
WEIGHTS = [16, 19, 7846, 6, 89506378, 885727646, 19973, 50, 45, 1, 787959418, 28305209]
CAPACITY, CUTOFF = 895763303, 3777777777777789


def format_terms(values):
    return " + ".join(f"{value} x{column}" for column, value in enumerate(values))


def sum_terms(values, point):
    return sum(value * is_chosen for value, is_chosen in zip(values, point, strict=True))


def test_count_passes_cutoff_of_large_objective(directory, is_control):
    cutoff = CUTOFF - 1 if is_control else CUTOFF
    names = " ".join(f"x{column}" for column in range(len(WEIGHTS)))
    model_path = directory / "model.lp"
    model_path.write_text(
        f"Maximize\n profit: {format_terms(PROFITS)} + 1\nSubject To\n"
        f" weight: {format_terms(WEIGHTS)} <= {CAPACITY}\nBinary\n {names}\nEnd\n"
    )
    expected_count = sum(
        sum_terms(WEIGHTS, point) <= CAPACITY and sum_terms(PROFITS, point) + 1 >= cutoff
        for point in itertools.product([0, 1], repeat=len(WEIGHTS))
    )
    status = solve_model(directory, model_path, "--count", "--cutoff", cutoff)
    assert (status["status"], int(status["solution_count"])) == ("counted", expected_count), (
        f"expected counted with solution_count={expected_count}; actual {status['status']}, "
        f"solution_count={status['solution_count']}"
    )
