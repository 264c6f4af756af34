"""One run of each scenario besides `mixed`, and the oracle of the scenario `requests`."""

import itertools
import os
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress

import pytest

from faultcheck.engine_jobs import ENGINES
from faultcheck.history import WRITE_KINDS
from faultcheck.local_run import RunOptions
from faultcheck.plan_models import PlanSpec, create_plan_model
from faultcheck.report import check_run
from faultcheck.scenarios import SCENARIOS
from faultcheck.unreliable_writer import DELIVERY_FAULTS

#: The replica faults of each run. `restores` draws its own.
SCHEDULES = {f"progress-{engine}": ("kill_minority", "cut_one_way") for engine in ENGINES}
SCHEDULES["restores"] = ()
SCHEDULES["requests"] = ("kill_minority", "isolate_minority", "kill_all", "pause_minority")
SCHEDULES["jobs"] = ("kill_minority", "isolate_minority", "kill_all")
SCHEDULES["levels"] = ("kill_minority", "isolate_minority", "kill_all")
SCHEDULES["users"] = ("kill_minority", "isolate_minority", "kill_all")
SCHEDULES["plans"] = ("kill_minority", "isolate_minority", "kill_all")
SCHEDULES["maintenance"] = ()
SCHEDULES["upgrade"] = ()


@pytest.fixture(scope="module")
def runs(binary, tmp_path_factory):
    """Starts all scenarios, as many at a time as there are cores for."""
    with ProcessPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 6)) as executor:
        runs = {}
        for name, fault_names in SCHEDULES.items():
            directory = tmp_path_factory.mktemp(name) / "run"
            options = RunOptions(
                binary,
                seed=2,
                output_directory=directory,
                job_search_seconds=1.0,
                fault_names=fault_names,
                worker_thread_counts=(2, 2),
            )
            runs[name] = directory, executor.submit(SCENARIOS[name], options)
        yield runs


def check_scenario(runs, name):
    directory, future = runs[name]
    future.result()
    report = check_run(directory, audit_sample_size=1)
    assert not report.violations, f"{directory}: {report.format_violations()}"
    return report.counts


@pytest.mark.parametrize("seed", range(4))
def test_plan_optimum_matches_enumeration(seed):
    model = create_plan_model(PlanSpec(seed, 2, True, [None, 7][seed % 2], [None, 25][seed // 2]))
    profits = []
    for plan in itertools.product(*(block.points for block in model.blocks)):
        with suppress(ValueError):
            feasible_plan = model.parse_plan(model.format_plan(plan))
            profits.append(model.sign * model.compute_objective(feasible_plan))
    assert model.sign * model.compute_objective(model.optimum) == max(profits)


def test_promises_hold_between_restores_and_bootstraps(runs):
    counts = check_scenario(runs, "restores")
    assert (counts["fault restore"], counts["fault second_bootstrap"]) == (2, 1)
    assert counts["jobs counted"] and counts["jobs optimal"]


def test_writes_take_effect_once_and_plans_are_true(runs):
    counts = check_scenario(runs, "requests")
    for fault, kind in itertools.product([*DELIVERY_FAULTS, "late"], WRITE_KINDS):
        assert counts[f"fault {fault} {kind}"], (fault, kind)
    assert counts["jobs optimal"]


@pytest.mark.parametrize("engine", ENGINES[::-1])
def test_job_progresses_after_the_last_fault(runs, engine):
    counts = check_scenario(runs, f"progress-{engine}")
    if engine in ("cover", "dense", "window"):
        assert counts[f"log {engine} engines"]


def test_promises_hold_through_a_rolling_restart_and_a_rotation(runs, binary):
    counts = check_scenario(runs, "maintenance")
    assert (counts["fault upgrade"], counts["fault rotation_stage"]) == (5, 3)
    assert counts["fault raised_version"] or binary.parent.name != "debug"
    assert counts["jobs counted"] and counts["jobs optimal"]


def test_replicas_have_the_same_state_after_a_rolling_upgrade(runs, binary):
    if binary.parent.name != "debug":
        pytest.skip("only a debug build offers a further protocol version")
    counts = check_scenario(runs, "upgrade")
    assert counts["fault raised_version"] and counts["jobs counted"] and counts["jobs optimal"]


def test_promises_hold_for_jobs_that_preempt_each_other(runs):
    counts = check_scenario(runs, "jobs")
    assert counts["jobs counted"] and counts["jobs optimal"]


def test_promises_hold_for_each_level_and_forbidden_writes_change_nothing(runs):
    counts = check_scenario(runs, "levels")
    assert counts["jobs optimal"] and counts["outcome forbidden"]


def test_users_have_their_own_request_ids_and_scenarios_get_their_starts(runs):
    counts = check_scenario(runs, "users")
    assert counts["jobs optimal"] and counts["jobs time_limit"]


def test_plan_with_three_levels_never_gets_worse(runs):
    check_scenario(runs, "plans")
