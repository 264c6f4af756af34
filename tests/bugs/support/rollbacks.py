"""Checks a cluster that has been shown the commit mark of a write that it lost."""

from support.base import wait_until


def assert_paused_until_override(cluster):
    """The cluster's disks must be from before its first job."""

    def has_paused_leader():
        replies = [cluster.api.fetch_path(index, "/v1/leader") for index in cluster.replica_ids]
        return any(code == 503 and "--force" in text for code, text in replies)

    # These requests have no mark, so only the stored pause can refuse them.
    for is_restart in (False, True):
        for replica_id in cluster.replica_ids if is_restart else []:
            cluster.start_coordinator(replica_id)
        assert wait_until(has_paused_leader, 60)
        metrics = [cluster.api.fetch_path(index, "/metrics")[1] for index in cluster.replica_ids]
        assert "shunter_is_rolled_back 1" in "".join(metrics)
        for replica_id in cluster.replica_ids:
            assert cluster.api.fetch_path(replica_id, "/v1/jobs")[0] == 503
            assert wait_until(
                lambda index=replica_id: cluster.api.fetch_path(index, "/readyz")[0] == 503, 30
            )
        for replica_id in cluster.replica_ids:
            cluster.stop_node(replica_id)
    cluster.force_recovery(1)
    for replica_id in cluster.replica_ids:
        cluster.start_coordinator(replica_id)
    cluster.wait_until_healthy()
    assert cluster.list_jobs() == []
