"""A cluster grows from 1 to 3 replicas, and replica 1 returns with a copy from before the growth.

The second case grows from 3 to 5 while replica 3 is down, and replicas 1 and 2 return with copies.
--control takes the copies after the growth.
"""

import shutil
import signal
import time

import pytest

from support.base import describe_result, wait_until
from support.cluster import Cluster
from support.models import SMALL_MODEL


def copy_data_directories(cluster, restored_ids):
    for replica_id in restored_ids:
        cluster.stop_node(replica_id, signal.SIGTERM)
        source = cluster.get_data_directory(replica_id)
        shutil.copytree(source, source.with_suffix(".copy"))
        cluster.start_coordinator(replica_id, "--advertise", cluster.get_address(replica_id))
        cluster.api.wait_for_path("/readyz", list(cluster.get_coordinators()))


@pytest.fixture
def cluster(directory, restored_ids, lagging_ids):
    with Cluster(
        directory,
        replica_count=len(restored_ids + lagging_ids),
        command_timeout_seconds=150,
        request_timeout_seconds=12,
    ) as cluster:
        yield cluster


@pytest.mark.parametrize(
    "restored_ids, lagging_ids, added_ids", [([1], [], [2, 3]), ([1, 2], [3], [4, 5])]
)
def test_old_disk_from_before_growth_forms_second_cluster(
    cluster, is_control, restored_ids, lagging_ids, added_ids
):
    cluster.bootstrap_cluster()
    cluster.api.wait_for_path("/readyz")
    cluster.api.submit_job(1, "before_copy")
    if not is_control:
        copy_data_directories(cluster, restored_ids)
    for replica_id in lagging_ids:
        cluster.kill_node(replica_id)
    cluster.api.find_leader()
    for replica_id in added_ids:
        cluster.add_replica(replica_id)
    if is_control:
        copy_data_directories(cluster, restored_ids)
    cluster.api.submit_job(1, "after_copy")
    time.sleep(0.5)

    for replica_id in restored_ids:
        cluster.kill_node(replica_id)
        cluster.erase_disk(replica_id)
        target = cluster.get_data_directory(replica_id)
        shutil.copytree(target.with_suffix(".copy"), target)
    time.sleep(3)
    for replica_id in restored_ids + lagging_ids:
        cluster.start_coordinator(replica_id, "--advertise", cluster.get_address(replica_id))

    # Every answer has to include both jobs, and an acknowledged submit has to stay.
    acknowledged_names, violations = {"before_copy", "after_copy"}, []
    end_time = time.monotonic() + 5
    while time.monotonic() < end_time and not violations:
        names = cluster.api.list_job_names(1)
        if names is not None and not acknowledged_names <= set(names):
            violations.append(f"replica 1 lists {names}")
    status, reply = cluster.api.post_job(1, SMALL_MODEL, {"name": "after_restore"})
    if status in (200, 201):
        acknowledged_names.add("after_restore")
        print(f"replica 1 acknowledged after_restore as job {reply['job_id']}")
    time.sleep(3)
    for replica_id in sorted(cluster.get_coordinators()):
        names = wait_until(lambda: cluster.api.list_job_names(replica_id), 5)
        if names is not None and not acknowledged_names <= set(names):
            violations.append(f"3 s after the submit, replica {replica_id} lists {names}")
    expected = f"every answer lists {sorted(acknowledged_names)}"
    assert not violations, describe_result(expected, "; ".join(violations) or "it does")
