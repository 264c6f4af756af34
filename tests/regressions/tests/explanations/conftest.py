"""A cluster for the tests of `compare`."""

import pytest

from support.cluster import Cluster


@pytest.fixture
def cluster(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        yield cluster
