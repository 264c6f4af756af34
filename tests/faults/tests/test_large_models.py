"""The references of the large models are right, and the checks on model files can fail."""

import itertools
import json
import random
import subprocess
from contextlib import suppress

import pytest
from test_checks import create_history, create_operation, create_read, create_status, create_submit

from faultcheck.checks import check_history
from faultcheck.history import Recorder, read_history
from faultcheck.large_jobs import FIRST_RESULT_TIMEOUT_SECONDS, LargeJobWatcher
from faultcheck.large_models import create_large_models, draw_banded_model, solve_banded_model
from faultcheck.mps import compute_objective, read_mps, write_mps

#: Its optimum is 12 at (x, y, z) = (1, 2, 0.5).
MODEL_TEXT = """NAME example
ROWS
 N cost
 G demand
 L capacity
 E balance
COLUMNS
 MARKER 'MARKER' 'INTORG'
 x cost 3 demand 1
 x capacity 1 balance 1
 y cost 2 demand 1
 y capacity 1
 MARKER 'MARKER' 'INTEND'
 z cost 8 balance 2
RHS
 rhs demand 3 capacity 4
 rhs balance 2 cost -1
BOUNDS
 BV bound x
 UP bound y 4
ENDATA
"""
OPTIMAL_SOLUTION = "=obj= 12\nx 1\ny 2\nz 0.5\n"
WORSE_SOLUTION = "=obj= 15\ny 3\nz 1\n"


@pytest.fixture
def model_path(tmp_path):
    path = tmp_path / "example.mps"
    path.write_text(MODEL_TEXT)
    return path


def list_violated_promises(model_path, records, answer=None, **options):
    submit = create_submit(**options)
    submit.request["model"] = {"path": f"/elsewhere/{model_path.name}", "answer": answer}
    submit.jobs[0]["time_limit"] = options.get("time_limit")
    history = create_history([submit, *records])
    history.directory = model_path.parent
    return {violation.promise for violation in check_history(history)}


def create_solution_read(start, text):
    status = create_status(objective=float(text.split()[1]))
    return create_operation("solution", start, status, text=text)


@pytest.mark.parametrize("seed", range(4))
def test_banded_optimum_matches_enumeration(seed):
    model = draw_banded_model(random.Random(seed), item_count=20, weighted_row_count=4)
    profits = []
    # Two windows cover the items, so that no feasible point has more than four.
    for size in range(5):
        for names in itertools.combinations(model.columns, size):
            with suppress(ValueError):
                profits.append(model.sign * compute_objective(model, dict.fromkeys(names, 1.0)))
    assert model.sign * compute_objective(model, solve_banded_model(model)) == max(profits)


def test_written_model_reads_back(model_path):
    model = read_mps(model_path)
    write_mps(model, model_path)
    assert read_mps(model_path) == model


def test_presolved_models_are_large(binary, tmp_path):
    def run_binary(*arguments):
        return subprocess.run([binary, *arguments], check=True, capture_output=True).stdout

    for model in create_large_models(binary, tmp_path, seed=0, count=1):
        state = ["--data-dir", model.path.with_suffix(".check")]
        run_binary("solve", model.path, "--audit", "--gap", "0.9", "--threads", "2", *state)
        run_binary("audit", "1", "--output", tmp_path / "audit.jsonl", *state)
        header = json.loads((tmp_path / "audit.jsonl").read_text().partition("\n")[0])
        (tmp_path / "presolved.mps").write_text(header["presolved_mps"])
        sizes = json.loads(run_binary("inspect", tmp_path / "presolved.mps", "--json"))
        assert sizes["row_count"] >= 4000 and sizes["nonzero_count"] >= 50_000


@pytest.mark.parametrize(
    "text",
    [
        "=obj= 10\nx 1\ny 1\nz 0.5\n",
        "=obj= 18\nx 1\ny 4\nz 0.75\n",
        "=obj= 16\nx 1\ny 4\nz 0.5\n",
        "=obj= 8\nx 1\ny 2\n",
        "=obj= 13\nx 1\ny 2.5\nz 0.5\n",
        "=obj= 9\nx 2\ny 1\n",
        "=obj= 12\nx 1\ny 2\nz 0.5\nw 1\n",
        "=obj= 11\nx 1\ny 2\nz 0.5\n",
    ],
    ids=["G", "above E", "L", "below E", "fractional", "bound", "name", "objective"],
)
def test_bad_solution_fails(model_path, text):
    assert list_violated_promises(model_path, [create_solution_read(1, text)]) == {"P1"}


def test_correct_history_passes(model_path):
    records = [
        create_read(1, bound=12),
        create_operation("solution", 2, create_status("running", 15, 12), text=WORSE_SOLUTION),
        create_operation("solution", 3, create_status("optimal", 12, 12), text=OPTIMAL_SOLUTION),
    ]
    assert list_violated_promises(model_path, records) == set()
    assert list_violated_promises(model_path, records, answer=12) == set()


def test_bound_must_admit_each_kind_of_reference(model_path):
    records = [create_read(2, bound=12.5)]
    assert list_violated_promises(model_path, records) == set()
    assert list_violated_promises(model_path, records, answer=12) == {"P3"}
    solution_read = create_solution_read(1.9, OPTIMAL_SOLUTION)
    assert list_violated_promises(model_path, [*records, solution_read]) == {"P3"}
    model_path.with_suffix(".sol").write_text(OPTIMAL_SOLUTION)
    assert list_violated_promises(model_path, records) == {"P3"}


@pytest.mark.parametrize(
    "read, options",
    [
        (create_read(1, "optimal", objective=15, bound=15), {}),
        (create_read(1, "infeasible"), {}),
        (create_read(1, "cutoff"), {"cutoff": 12}),
    ],
)
def test_result_that_excludes_the_reference_fails(model_path, read, options):
    model_path.with_suffix(".sol").write_text(OPTIMAL_SOLUTION)
    assert "P1" in list_violated_promises(model_path, [read], **options)


@pytest.mark.parametrize("elapsed_seconds, promises", [(10.1, set()), (9.0, {"status"})])
def test_time_limit_must_have_expired(model_path, elapsed_seconds, promises):
    read = create_read(1, "time_limit", time_limit=10, elapsed_seconds=elapsed_seconds)
    assert list_violated_promises(model_path, [read], time_limit=10) == promises


@pytest.mark.parametrize("objective", [None, 12])
def test_large_job_must_find_a_solution(tmp_path, objective):
    recorder = Recorder(tmp_path / "history.jsonl")
    watcher = LargeJobWatcher({"options": {}}, "", random.Random(1), lambda *_: None, recorder)
    status = create_status(objective=objective, bound=1)
    assert not watcher.should_cancel({**status, "elapsed_seconds": 1})
    assert watcher.should_cancel({**status, "elapsed_seconds": FIRST_RESULT_TIMEOUT_SECONDS})
    recorder.close()
    (expectation,) = read_history(tmp_path).expectations
    assert expectation.is_met == (objective is not None)


def test_bound_must_not_pass_the_objective(model_path):
    assert list_violated_promises(model_path, [create_read(1, objective=13, bound=13.5)]) == {"P3"}
