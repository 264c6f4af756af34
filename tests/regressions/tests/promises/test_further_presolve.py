"""A model that is presolved again under its cutoff has the same answers, with each job option."""

import json
import math
import random

import pytest

from support.commands import require_success, run_shunter

TRAIN_COUNT, DEPOT_COUNT = 200, 50
#: HiGHS proves it too.
OPTIMUM = 22.23


def write_model(path):
    """Opens ten depots, and minimizes the longest distance from a train to its depot."""
    generator = random.Random(1)
    trains, depots = (
        [(generator.uniform(0, 100), generator.uniform(0, 100)) for _ in range(count)]
        for count in (TRAIN_COUNT, DEPOT_COUNT)
    )
    opened = [f"y{depot}" for depot in range(DEPOT_COUNT)]
    names = [[f"x{train}_{depot}" for depot in range(DEPOT_COUNT)] for train in range(TRAIN_COUNT)]
    rows = [f"count: {' + '.join(opened)} <= 10"]
    for index, (train, row) in enumerate(zip(trains, names, strict=True)):
        terms = [f"{math.dist(train, x):.2f} {name}" for x, name in zip(depots, row, strict=True)]
        rows.append(f"choice{index}: {' + '.join(row)} = 1")
        rows.append(f"distance{index}: {' + '.join(terms)} - longest <= 0")
    for depot, name in enumerate(opened):
        rows += [f"open_{row[depot]}: {row[depot]} - {name} <= 0" for row in names]
        rows.append(f"capacity{depot}: {' + '.join(row[depot] for row in names)} <= 28")
    binaries = opened + [name for row in names for name in row]
    lines = ["Minimize", "cost: longest", "Subject To", *rows, "Binaries", *binaries, "End"]
    path.write_text("\n".join(lines) + "\n")


@pytest.fixture
def solve(directory, monkeypatch):
    monkeypatch.chdir(directory)
    write_model(directory / "depots.lp")

    def run_solve(name, *options):
        """Returns the status, and whether its log has a further presolve."""
        arguments = ["--threads", 2, "--data-dir", name, "--solution", f"{name}.sol", *options]
        job = require_success(run_shunter("solve", "depots.lp", *arguments, timeout_seconds=900))
        if job["objective"] is not None:
            assert run_shunter("check", "depots.lp", f"{name}.sol")["feasible"]
        log = run_shunter("log", job["job_id"], "--data-dir", name)
        return job, "presolved again" in json.dumps(log)

    return run_solve


def test_options_keep_the_optimum(solve, directory):
    (directory / "partial.sol").write_text("y0 1\ny1 1\n")
    results = [
        solve("pool", "--pool-size", 3),
        solve("cutoff", "--cutoff", OPTIMUM),
        solve("start", "--start", "partial.sol"),
        solve("levels", "--relax-rows", "count"),
        solve("penalty", "--relax-rows", "count=1000"),
        solve("change", "--start", "pool.sol", "--change-penalty", 0),
    ]
    for job, _ in results:
        assert (job["status"], job["objective"]) == ("optimal", pytest.approx(OPTIMUM))
        assert job["bound"] <= job["objective"]
    # It runs beside the search, which can end first.
    assert any(is_presolved_again for _, is_presolved_again in results)
    assert solve("strict", "--cutoff", OPTIMUM - 0.005)[0]["status"] == "cutoff"
    assert run_shunter("duals", 1, "--data-dir", "pool")["objective"] == pytest.approx(OPTIMUM)


@pytest.mark.parametrize("options", [[], ["--relax-rows", "count"]])
def test_smaller_gap_finds_what_the_larger_one_removed(solve, options):
    first, _ = solve("job", "--gap", 0.3, *options)
    assert first["bound"] <= OPTIMUM <= first["objective"] + 1e-9
    second, _ = solve("job", *options)
    assert (second["status"], second["objective"]) == ("optimal", pytest.approx(OPTIMUM))


def test_audited_job_keeps_its_model(solve):
    assert not solve("audit", "--audit", "--cutoff", OPTIMUM, "--time-limit", 3)[1]
