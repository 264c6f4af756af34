"""B1, R19: one replica of three that returns from an image does not replace the majority's jobs.

The image is from before the growth, so the replica starts alone once, with the image's cluster.toml.
All three then start with the current file. With --control, the first start is left out.
"""

import shutil
import signal

from support.base import wait_until
from support.cluster import Cluster
from support.models import SMALL_MODEL

REFUSAL = "holds as committed"


def test_term_skip_lets_old_image_overrule_majority(directory, is_control):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.send_signal(1, signal.SIGSTOP)
        image = shutil.copytree(cluster.get_data_directory(1), directory / "image")
        cluster.send_signal(1, signal.SIGCONT)
        old_config = shutil.copytree(cluster.config_path.parent, directory / "old") / "cluster.toml"
        for replica_id in [2, 3]:
            cluster.add_replica(replica_id)
        cluster.stop_node(1)
        cluster.wait_until_healthy([2, 3])
        cluster.submit_job(cluster.write_file("model.lp", SMALL_MODEL), "--name", "weekly plan")
        for replica_id in [2, 3]:
            cluster.stop_node(replica_id)

        cluster.erase_disk(1)
        shutil.copytree(image, cluster.get_data_directory(1))
        if not is_control:
            cluster.start_coordinator(1, config_path=old_config)
            cluster.api.wait_for_path("/readyz", [1])
            cluster.stop_node(1)
        for replica_id in [2, 3, 1]:
            cluster.start_coordinator(replica_id)

        # These requests have no commit mark.
        names = wait_until(lambda: cluster.api.list_job_names(2), 60)
        assert names == ["weekly plan"]
        if not is_control:
            wait_until(lambda: REFUSAL in cluster.get_log_path(1).read_text(), 60, "the refusal")
            assert cluster.api.list_job_names(1) is None
