"""docs/internals/presolve.md: a large model that a greedy pass satisfies has a solution before presolve."""

import pytest

from support.base import wait_until
from support.cluster import Cluster

ROW_COUNT, COLUMN_COUNT = 1500, 1000


def write_model(path, row_kind):
    """Its blob is large enough to be compressed. At most one column, or exactly one, is 1."""
    with path.open("w") as file:
        file.write("NAME\nROWS\n N cost\n")
        file.writelines(f" {row_kind} r{row}\n" for row in range(ROW_COUNT))
        file.write("COLUMNS\n")
        for column in range(COLUMN_COUNT):
            file.write(f" x{column} cost {-1 - column}\n")
            file.writelines(f" x{column} r{row} 1\n" for row in range(ROW_COUNT))
        file.write("RHS\n")
        file.writelines(f" RHS r{row} 1\n" for row in range(ROW_COUNT))
        file.write("BOUNDS\n")
        file.writelines(f" BV BOUND x{column}\n" for column in range(COLUMN_COUNT))
        file.write("ENDATA\n")
    return path


@pytest.mark.parametrize("row_kind", ["L", "E"])
def test_trivial_schedule_waits_for_presolve(directory, row_kind):
    with Cluster(directory, 1) as cluster:
        cluster.bootstrap_cluster()
        cluster.run_command("submit", write_model(directory / "model.mps", row_kind))

        def get_field(name):
            return cluster.run_command("status", 1)[name]

        wait_until(lambda: get_field("objective") is not None, 60, "a solution without a worker")
        assert get_field("objective") == (0 if row_kind == "L" else -COLUMN_COUNT)
        cluster.start_new_worker(thread_count=2)
        wait_until(lambda: get_field("status") != "running", 120, "the end of the job")
        assert (get_field("status"), get_field("objective")) == ("optimal", -COLUMN_COUNT)
