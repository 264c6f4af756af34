"""A violated relaxed row has its penalty as its dual, also if its activity is an integer."""

from support.duals import read_duals, solve_text


def test_duals_omit_penalty_of_integer_row(directory):
    text = "Minimize\n 40 loco\nSubject To\n power: loco >= 3\n fleet: loco <= 2\nGenerals\n loco\nEnd\n"
    solve_text(directory, text, "--relax-rows", "power=100")
    objective, duals, _ = read_duals(directory)
    assert (objective, duals["power"]) == (180, 100)
