"""R11, P2: a replica whose directory was moved appends to the log of the next cluster at that path.

With --control, the earlier replica takes no job after the move.
"""

from support.cluster import Cluster
from support.commands import run_shunter

MODEL = "Minimize\n obj: x\nSubject To\n c: x >= 1\nEnd\n"


def list_stored_names(data_directory):
    return [job["name"] for job in run_shunter("recover", "--data-dir", data_directory)["jobs"]]


def test_replica_writes_into_recreated_directory(directory, is_control):
    with Cluster(directory / "old", 1) as old, Cluster(directory / "new", 1) as new:
        model, path = old.write_file("model.lp", MODEL), old.get_data_directory(1)
        old.bootstrap_cluster()
        old.submit_job(model, "--name", "before")
        moved_path = path.rename(directory / "moved")
        new.get_data_directory = old.get_data_directory
        new.bootstrap_cluster()
        new.submit_job(model, "--name", "new")
        later_names = [] if is_control else ["after"]
        for name in later_names:
            old.submit_job(model, "--name", name)
    assert list_stored_names(path) == ["new"]
    assert list_stored_names(moved_path) == ["before", *later_names]
