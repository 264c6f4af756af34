"""A knapsack file that is cut inside its capacity is solved as another model."""

from support.readers import REFUSED, solve_model

MODEL = "2\n1 7 20\n2 5 3\n30\n"


def test_numeric_file_cut_in_last_number(directory, is_control):
    path = directory / "knapsack.txt"
    path.write_text(MODEL if is_control else MODEL[:-2])
    assert solve_model(directory, path, "--format", "jooken")[0] == (12 if is_control else REFUSED)
