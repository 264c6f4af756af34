"""U11: the export proves a level whose optimum follows from the column bounds and the lattice."""

import json
import random

from support.audits import export_audit, run_audit_checker
from support.level_jobs import write_levels, write_plan

# In about two thirds of the runs, a worker closes the root before the level ends.
RUN_COUNT = 25
TRAIN_COUNT = 12


def test_audit_refutes_level_proven_by_lattice(directory):
    generator = random.Random(1)
    duties = {f"duty_{index}": range(4 * index, 4 * index + 4) for index in range(3)}
    start_path = write_plan(directory / "start.sol", dict.fromkeys([*duties, "skip_extra"], 1))
    duties |= {f"duty_{index}": generator.sample(range(TRAIN_COUNT), 4) for index in range(3, 30)}
    skips = [f"skip_{train}" for train in range(TRAIN_COUNT)]
    objectives = {
        "uncovered": " + ".join(f"10 {name}" for name in skips) + " + 3 skip_extra",
        "cost": " + ".join(f"{generator.randint(300, 700)} {name}" for name in duties),
    }
    rows = [
        " + ".join([skip, *(name for name in duties if train in duties[name])]) + " = 1"
        for train, skip in enumerate(skips)
    ]
    binaries = [*duties, *skips, "skip_extra"]
    model_path = write_levels(
        directory / "model.lp", objectives, [*rows, "skip_extra = 1"], binaries
    )
    checked_trees = set()
    for _ in range(RUN_COUNT):
        job, path = export_audit(directory, model_path, "--start", start_path)
        assert (job["levels"][0]["objective"], job["levels"][0]["bound"]) == (3, 3)
        types = tuple(json.loads(line)["type"] for line in path.read_text().splitlines())
        assert "open_leaf" not in types
        if (tree := types[: types.index("end")]) not in checked_trees:
            checked_trees.add(tree)
            assert run_audit_checker(path, "--strict", "--time-limit", 120) == (0, "")
