"""F2, F3: an attribute or a sense with a colon does not silently start another objective."""

import pytest

from support.readers import REFUSED, solve_model


def solve_objectives(directory, objectives):
    path = directory / "model.lp"
    path.write_text(f"Minimize multi-objectives\n{objectives}\nSubject To\n c: a + b >= 2\nEnd\n")
    return solve_model(directory, path)


@pytest.mark.parametrize(
    ("objectives", "line_number", "cause"),
    [
        (" first: Priority: 2\n a\n second: Priority: 1\n b", 2, "an attribute"),
        (" first: Priority=2\n weight: 3\n a", 3, "an attribute"),
        (" first: Priority=2\n a\n RelTol: 0.1\n second:\n b", 4, "an attribute"),
        (" first: Prio: 2\n a", 2, "which has no terms"),
        (" first: Priority=2\n a\n max: b", 4, "a sense"),
        (" first: Priority=2\n a\n Maximize:\n b", 4, "a sense"),
        (" first: Priority=2 Priority=-1\n a", 2, "two values of Priority"),
    ],
)
def test_near_miss_is_refused(directory, objectives, line_number, cause):
    outcome, message = solve_objectives(directory, objectives)
    assert outcome == REFUSED and f":{line_number}: " in message and cause in message


@pytest.mark.parametrize("second", ["weight: 3 b", "max: Priority=0\n 3 b"])
def test_keyword_may_name_an_objective(directory, second):
    assert solve_objectives(directory, f" first: Priority=2\n a\n {second}")[0] == 6
