"""Generated models must be reproducible, and their witnesses feasible according to HiGHS."""

import subprocess
import sys
from pathlib import Path
from random import Random

import highspy
import pytest

from models.formulations import SHAPES
from models.formulations.model import Model, make_terms
from models.formulations.rewritings import MIN_CAPACITY_ROW_LENGTH, REWRITINGS, rewrite_model

GENERATOR = Path(__file__).parents[1] / "generate_formulation.py"


def generate_files(output_directory, shape, seed):
    model_path, witness_path = output_directory / "model.mps", output_directory / "witness.sol"
    command = [sys.executable, GENERATOR, shape, "--variables=3000", f"--seed={seed}"]
    subprocess.run([*command, "--output", model_path, "--witness", witness_path], check=True)
    return model_path, witness_path


@pytest.mark.parametrize("shape", SHAPES)
def test_witness_is_feasible(tmp_path, shape):
    model_path, witness_path = generate_files(tmp_path, shape, seed=2)
    values = dict(line.split() for line in witness_path.read_text().splitlines())
    highs = highspy.Highs()
    highs.silent()
    assert highs.readModel(str(model_path)) == highspy.HighsStatus.kOk
    lp = highs.getLp()
    assert lp.num_col_ == pytest.approx(3000, rel=0.02)
    for index, (name, upper) in enumerate(zip(lp.col_names_, lp.col_upper_, strict=True)):
        value = float(values.get(name, 0))
        assert 0 <= value <= upper
        highs.changeColBounds(index, value, value)
    highs.run()
    assert highs.getModelStatus() == highspy.HighsModelStatus.kOptimal
    assert highs.getObjectiveValue() == pytest.approx(float(values["=obj="]))


@pytest.mark.parametrize("shape", ["held_out_c", "held_out_d", "held_out_e", "held_out_f"])
@pytest.mark.parametrize("seed", range(3))
def test_held_out_dimensions_and_column_types(shape, seed):
    model = SHAPES[shape](Random(seed), 20_000)
    assert len(model.columns) == pytest.approx(20_000, rel=0.02)
    assert len(model.rows) == pytest.approx(12_500, rel=0.15)
    assert {column.is_integer for column in model.columns} == {False, True}
    assert {column.upper == 1 for column in model.columns if column.is_integer} == {False, True}


@pytest.mark.parametrize("shape", SHAPES)
def test_seed_determines_the_model(tmp_path, shape):
    contents = [generate_files(tmp_path, shape, seed)[0].read_bytes() for seed in (1, 1, 2)]
    assert contents[0] == contents[1] != contents[2]


@pytest.mark.parametrize(("sense", "rhs"), [("E", 0), ("E", 2), ("L", 0), ("G", 2)])
def test_violated_row_is_rejected(sense, rhs):
    model = Model()
    with pytest.raises(ValueError, match="violates row 0 by 1"):
        model.add_row([(model.add_column(cost=0, witness=1), 1)], sense, rhs)


@pytest.mark.parametrize("rewriting", REWRITINGS)
def test_rewriting_changes_the_model_and_keeps_the_witness(rewriting):
    model = Model()
    flows = [model.add_column(1, 1, 4) for _ in range(MIN_CAPACITY_ROW_LENGTH)]
    switch, fallback = model.add_column(1, 1), model.add_column(9, 0)
    model.add_row([*make_terms(flows[:2]), (switch, -6)], "L")
    model.add_row([(flows[0], 1), (fallback, 1)], "E", 1)
    model.add_capacity_row(make_terms(flows), margin=0.5)
    original = list(model.format_mps())
    # `add_row` raises ValueError if the witness violates a new row.
    rewrite_model(model, Random(1), REWRITINGS[rewriting])
    assert list(model.format_mps()) != original
