"""The checker refutes no true result whose objective is a difference of two epoch times."""

import pytest
from test_levels import export_model, run_checker

SINGLE_OBJECTIVE = """Minimize
 arrival - departure + 2 delay
Subject To
 travel: 3 arrival - 3 release - delay = 2564.38
Bounds
 release >= {epoch}
 departure <= {departure}
End
"""
LEVELS = """Minimize multi-objectives
 duration: Priority=2
 arrival - departure
 cost: Priority=1
 2 delay
Subject To
 travel: 3 arrival - 3 release - delay = 2894.17
Bounds
 release >= {epoch}
 departure <= {departure}
End
"""


@pytest.mark.parametrize("text", [SINGLE_OBJECTIVE, LEVELS], ids=["objective", "limit"])
@pytest.mark.parametrize("epoch", [1_700_000, 1_700_000_000_000])
def test_difference_of_epoch_times_is_not_refuted(tmp_path, text, epoch):
    records = export_model(tmp_path, text.format(epoch=epoch, departure=epoch + 699))
    result = run_checker(tmp_path, records)
    assert result.returncode == 0, result.stderr


def test_objective_below_every_exact_point_is_refuted(tmp_path):
    epoch = 1_700_000_000_000
    records = export_model(tmp_path, SINGLE_OBJECTIVE.format(epoch=epoch, departure=epoch + 699))
    # This is within the rounding error of the values.
    for fields in records[0], records[0]["job"]:
        fields["objective"] -= 3e-4
        fields["bound"] -= 3e-4
    result = run_checker(tmp_path, records)
    assert result.returncode == 1 and "the solution gives" in result.stderr, result.stderr


def test_worse_solution_with_optimal_objective_is_refuted(tmp_path):
    epoch = 1_700_000_000_000
    text = SINGLE_OBJECTIVE.format(epoch=epoch, departure=epoch + 699).replace("2564.38", "2565")
    records = export_model(tmp_path, text)
    # The optimum 156 has integer values. This feasible point is 12 ulps away, and costs 156.003.
    header = records[0]
    header["solution"] = header["solution"].replace(str(epoch + 699), f"{epoch + 698}.997")
    assert run_checker(tmp_path, records).returncode == 1


def test_objective_above_every_nearby_point_is_refuted(tmp_path):
    epoch = 1_700_000_000_000
    records = export_model(tmp_path, SINGLE_OBJECTIVE.format(epoch=epoch, departure=epoch + 699))
    for fields in records[0], records[0]["job"]:
        fields["objective"] += 3e-3
    result = run_checker(tmp_path, records)
    assert result.returncode == 1 and "the solution gives" in result.stderr, result.stderr
