"""The references of the medium models are right, and their jobs reach the intended paths."""

import itertools
import random
from contextlib import closing, suppress

import pytest
from helpers import get_status, run_json, wait_until

from faultcheck.cluster import LocalCluster
from faultcheck.history import Recorder
from faultcheck.local_run import bootstrap_cluster
from faultcheck.log_events import count_log_events
from faultcheck.medium_models import create_medium_model, draw_regional_model, solve_regions
from faultcheck.mps import compute_objective, read_mps
from faultcheck.report import check_audits

STATE_TIMEOUT_SECONDS = 300


@pytest.mark.parametrize("seed", range(12))
def test_regional_optimum_matches_enumeration(seed):
    model, regions = draw_regional_model(random.Random(seed), 3, 1 + seed % 3, item_count=4)
    model.rows["link"].right_hand_side = 5 + seed % 4
    profits = []
    for values in itertools.product([0.0, 1.0], repeat=len(model.columns)):
        with suppress(ValueError):
            point = dict(zip(model.columns, values, strict=True))
            profits.append(model.sign * compute_objective(model, point))
    assert model.sign * compute_objective(model, solve_regions(model, regions)) == max(profits)


def test_root_states_are_committed_after_the_loss_of_leader_and_workers(binary, tmp_path):
    model = create_medium_model(tmp_path, seed=1, shape_index=1)
    blocks_path, audit_path = tmp_path / "blocks.dec", tmp_path / "audit.jsonl"
    blocks_path.write_text(model.decomposition)
    with (
        closing(Recorder(tmp_path / "history.jsonl")) as recorder,
        closing(LocalCluster(binary, tmp_path / "cluster", recorder)) as cluster,
    ):
        cluster.start(3, [2, 2])
        bootstrap_cluster(cluster)
        run_json(cluster, "submit", model.path, "--decomposition", blocks_path, "--audit")
        wait_until(lambda: count_committed_states(cluster), STATE_TIMEOUT_SECONDS)
        first_bound = wait_until(lambda: get_status(cluster, "1")["bound"])
        for node in [wait_until(cluster.find_leader), *cluster.workers]:
            node.kill()
        first_count = count_committed_states(cluster)
        for worker in cluster.workers:
            worker.empty_disk()
            worker.start()
        wait_until(lambda: count_committed_states(cluster) > first_count, STATE_TIMEOUT_SECONDS)
        last_bound = get_status(cluster, "1")["bound"]
        wait_until(lambda: "error" not in run_json(cluster, "audit", "1", "--output", audit_path))
    sign = read_mps(model.path).sign
    assert sign * first_bound >= sign * last_bound >= sign * model.objective
    assert not check_audits([audit_path], sample_size=1).violations


def test_race_probing_pooled_cuts_and_restart_survive_the_loss_of_a_worker(binary, tmp_path):
    model, audit_path = create_medium_model(tmp_path, seed=1, shape_index=1), tmp_path / "audit"
    expected_events = ["races", "probed shards", "pooled roots", "tree restarts"]
    with (
        closing(Recorder(tmp_path / "history.jsonl")) as recorder,
        closing(LocalCluster(binary, tmp_path / "cluster", recorder)) as cluster,
    ):

        def has_events(names):
            counts = count_log_events(cluster.directory)
            return all(counts[f"log {name}"] for name in names)

        cluster.start(3, [2, 2, 2])
        bootstrap_cluster(cluster)
        run_json(cluster, "submit", model.path, "--audit")
        wait_until(lambda: has_events(["races"]), STATE_TIMEOUT_SECONDS)
        cluster.workers[0].kill()
        cluster.workers[0].start()
        wait_until(lambda: has_events(expected_events), STATE_TIMEOUT_SECONDS)
        wait_until(cluster.find_leader).kill()
        bound = get_status(cluster, "1")["bound"]
        wait_until(lambda: "error" not in run_json(cluster, "audit", "1", "--output", audit_path))
    sign = read_mps(model.path).sign
    assert sign * bound >= sign * model.objective
    assert not check_audits([audit_path], sample_size=1).violations


def count_committed_states(cluster):
    counts = count_log_events(cluster.directory)
    return sum(count for name, count in counts.items() if name.startswith("log committed"))
