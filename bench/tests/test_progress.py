import subprocess
import sys
from pathlib import Path

import pytest

from compare.progress import Record, Sample, format_record, parse_peer_output, verify_with_highs

GENERATOR = Path(__file__).parents[1] / "models/generate_weekly.py"


def test_table_has_the_first_solution_and_the_changed_checkpoints():
    samples = [Sample(4, None, 80), Sample(12.5, 100, 80), Sample(25, 90, 86), Sample(61, 87, 86)]
    assert format_record(Record("solver", samples), 60).splitlines() == [
        "# solver 10%_at=25.0 5%_at=25.0 4%_at=61.0 3%_at=61.0 2%_at=61.0",
        "10 - 80",
        "12.5 100 80",
        "30 90 86",
    ]


def test_peer_output_gives_objective_and_bound():
    lines = [
        "#Bound   1.2s best:inf   next:[5,90] lp",
        "#3  2.0s best:40 next:[7,39]",
        "[3.5, 9, 8]",
    ]
    assert [sample[1:] for sample in parse_peer_output(lines)] == [(None, 5), (40, 7), (9, 8)]


@pytest.mark.parametrize("shape", ["partition", "connection", "roster"])
def test_highs_accepts_the_planted_plan_and_rejects_an_empty_one(shape, tmp_path):
    model_path, plan_path = str(tmp_path / "model.mps"), tmp_path / "plan.sol"
    command = [sys.executable, GENERATOR, shape, "--variables", "3000"]
    command += ["--output", model_path, "--plan", plan_path]
    objective = float(subprocess.check_output(command, text=True).split()[-1])
    verify_with_highs(model_path, str(plan_path), objective)
    plan_path.write_text("")
    with pytest.raises(SystemExit, match="Infeasible"):
        verify_with_highs(model_path, str(plan_path), 0)
