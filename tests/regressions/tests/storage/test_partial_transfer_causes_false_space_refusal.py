"""J12, docs/operations/replication.md: a file is refused only if it fits on no majority of the disks.

Two overlapping submits fit on all disks together. With --control, they do not overlap.
"""

import random
import shutil
from concurrent.futures import ThreadPoolExecutor

from support.base import (
    limit_free_space,
    mount_tmpfs,
    require,
    rerun_in_mount_namespace,
    wait_until,
)
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def generate_model(directory, variable_count):
    path = directory / f"model{variable_count}.mps"
    options = ["--variables", variable_count, "--output", path]
    require_success(run_shunter("generate", "rail", *options))
    return path


def write_random_names(directory):
    """Returns a model whose blob has about 90 MiB after its compression."""
    path, generator = directory / "random_names.mps", random.Random(0)
    with path.open("w") as file:
        file.write("NAME\nROWS\n N cost\n G demand\nCOLUMNS\n")
        for _ in range(45_000):
            file.write(f" x{generator.randbytes(2000).hex()} cost 1 demand 1\n")
        file.write("RHS\n RHS demand 1\nENDATA\n")
    return path


def test_partial_transfer_causes_false_space_refusal(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    large_path, small_path = write_random_names(directory), generate_model(directory, 2_000)
    with Cluster(directory) as cluster, ThreadPoolExecutor(1) as executor:
        paths = {index: cluster.get_data_directory(index) for index in cluster.replica_ids}
        for path in paths.values():
            mount_tmpfs(request, path, 300)
        paths.pop(cluster.bootstrap_cluster()["leader_id"])
        for path in paths.values():
            wait_until((path / "space-reserve").exists, 20, "a reserve")
            # The blobs have about 90 MiB and 0.5 MiB.
            limit_free_space(path, 100 << 20)

        def is_transfer_active():
            return all(shutil.disk_usage(path).free < 80 << 20 for path in paths.values())

        large_submit = executor.submit(cluster.try_command, "submit", large_path)
        if is_control:
            large_submit.result()
        else:
            wait_until(is_transfer_active, 60, "the transfers", 0.001)
        result = cluster.try_command("submit", small_path)
        require_success(large_submit.result())
        blob_bytes = max(blob.stat().st_size for blob in directory.glob("coordinator-*/blob-*"))
        require(85 << 20 < blob_bytes < 95 << 20, f"the large blob has {blob_bytes} bytes")
        assert not cluster.list_exited_replicas()
        assert "error" not in result, result
