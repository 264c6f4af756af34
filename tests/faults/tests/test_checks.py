"""Each check accepts a correct history, and fails on one that is doctored for it."""

from dataclasses import asdict, replace

import pytest

from faultcheck.checks import CHECKS, check_history
from faultcheck.checks.index import HistoryIndex
from faultcheck.history import COMMAND_LINE, VERSION_RISE, Expectation, History, Interval, Operation
from faultcheck.models import ModelSpec, create_model, get_answer, maximize_levels
from faultcheck.plan_models import PlanSpec, create_plan_model

# This model maximizes, so that a higher objective is better in every case below.
BLOCKS = next(s for s in (ModelSpec("blocks", 12, i) for i in range(9)) if create_model(s).sign > 0)
COUNTING = ModelSpec("count", 12, 1)
EMPTY_OBJECTIVE = create_model(BLOCKS).constant
EMPTY_SOLUTION = f"=obj= {EMPTY_OBJECTIVE}\n"
OPTIMUM = create_model(BLOCKS).to_objective(get_answer(BLOCKS))
POINT_COUNT = get_answer(COUNTING)
LEVELS = next(s for s in (ModelSpec("levels", 12, i) for i in range(9)) if create_model(s).sign > 0)
FIRST_OPTIMUM, LAST_PROFIT = maximize_levels(create_model(LEVELS))
LAST_OPTIMUM = create_model(LEVELS).to_objective(LAST_PROFIT)


def create_status(status="running", objective=None, bound=None, **fields):
    gap = None if None in (objective, bound) else abs(objective - bound) / abs(objective)
    defaults = {"job_id": "1", "request_id": "a", "time_limit": None, "solution_count": None}
    defaults |= {"node_count": 0, "open_node_count": 0, "gap": gap}
    return {**defaults, "status": status, "objective": objective, "bound": bound, **fields}


def create_operation(kind, start, *jobs, outcome="ok", seconds=0.5, **fields):
    job_id = None if kind in ("submit", "list") else "1"
    operation = Operation(kind, "replica", start, start + seconds, outcome, job_id, jobs=list(jobs))
    return replace(operation, **fields)


def create_submit(start=0, spec=BLOCKS, outcome="ok", job_id="1", request_id="a", **options):
    request = {"model": asdict(spec), "options": {"request_id": request_id, **options}}
    status = create_status("queued", job_id=job_id, request_id=request_id)
    jobs = [status] if outcome == "ok" else []
    return create_operation("submit", start, *jobs, outcome=outcome, request=request)


def create_read(start, status="running", seconds=0.5, **fields):
    return create_operation("status", start, create_status(status, **fields), seconds=seconds)


def create_update(start, value, outcome="ok", seconds=0.5):
    request = {"time_limit": value}
    return create_operation("update", start, outcome=outcome, seconds=seconds, request=request)


def create_solution_read(text, objective):
    return create_operation("solution", 1, create_status(objective=objective), text=text)


def create_history(records):
    return History(
        *(
            [record for record in records if isinstance(record, record_type)]
            for record_type in (Operation, Interval, Expectation)
        )
    )


def create_plan_history(objective_error=0, **plan_fields):
    model = create_plan_model(PlanSpec(1, 3, True, row_penalty=7, change_penalty=25))
    objective = model.compute_objective(model.reference) + objective_error
    status = create_status(
        objective=objective, plan=model.describe_plan(model.reference) | plan_fields
    )
    read = create_operation("solution", 1, status, text=model.format_plan(model.reference))
    return [create_submit(spec=model.spec, change_penalty=25), read]


def create_level_history(*values, text=None):
    """Each of `values` is the objective and the bound of the first level, and the last bound."""
    records = [create_submit(spec=LEVELS)]
    for objective, bound, last_bound in values:
        first = {"objective": objective, "bound": bound, "is_proven": False}
        status = create_status(bound=last_bound, levels=[first, {"objective": None}])
        records.append(create_operation("solution", len(records), status, text=text))
    records[0].jobs.clear()
    return records


def create_after_history(*records, **options):
    """Job 2 waits for job 1, which has ended at the time 3."""
    submit = create_submit(1, job_id="2", request_id="b", after="1", **options)
    submit.jobs[0] |= WAITING
    return [SUBMIT, submit, create_read(2.5, "optimal", **OPTIMAL), *records]


def create_after_list(start, *newer_jobs, **fields):
    older = create_status("queued", job_id="2", request_id="b", **fields)
    return create_operation("list", start, create_status("optimal", **OPTIMAL), older, *newer_jobs)


def create_overtaking_list(start, **fields):
    return create_after_list(start, create_status(job_id="3", request_id="c"), **fields)


SUBMIT = create_submit()
DEADLINE = "2999-01-01T00:00:00Z"
WAITING = {"waiting_reason": "queued until job 1 ends"}
FORBIDDEN_UPDATE = replace(create_update(1, 5, "timeout"), is_permitted=False)
COUNT_SUBMIT = create_submit(spec=COUNTING, count=True)
CANCEL = create_operation("cancel", 1, create_status("cancelled"))
OPTIMAL = {"objective": OPTIMUM, "bound": OPTIMUM}
LATE_REFUSAL = create_operation("status", 1, outcome="no_quorum", seconds=11)

#: Between the first two reads of `create_level_history`.
RISE = Interval("fault", 1.6, 1.9, [], VERSION_RISE)
CORRECT_HISTORIES = {
    "bound of a first level that an upgrade withdraws": [
        *create_level_history((None, FIRST_OPTIMUM, None), (None, None, None)),
        RISE,
    ],
    "plan with penalties": create_plan_history(),
    "last level that restarts": create_level_history(
        (FIRST_OPTIMUM - 1, None, LAST_OPTIMUM - 1), (FIRST_OPTIMUM, FIRST_OPTIMUM, LAST_OPTIMUM)
    ),
    "update whose first reply is lost": [
        SUBMIT,
        create_update(1, 5, "disconnected"),
        create_read(2, time_limit=5),
        create_update(3, 5),
    ],
    "solve": [
        SUBMIT,
        create_solution_read(EMPTY_SOLUTION, EMPTY_OBJECTIVE),
        create_read(2, objective=OPTIMUM - 1, bound=OPTIMUM + 5),
        create_read(3, "optimal", **OPTIMAL),
    ],
    "count": [COUNT_SUBMIT, create_read(1, "counted", solution_count=POINT_COUNT)],
    "cutoff": [create_submit(cutoff=OPTIMUM + 1), create_read(1, "cutoff")],
    "concurrent reads in any order": [
        SUBMIT,
        create_read(1, objective=OPTIMUM, seconds=2),
        create_read(2, objective=OPTIMUM - 1),
    ],
    "unknown submit that commits": [create_submit(outcome="timeout"), create_read(1)],
    "unknown update that commits late": [
        SUBMIT,
        create_update(1, 10, "outcome_unknown"),
        create_update(2, 20),
        create_read(3, time_limit=20),
        create_read(4, time_limit=10),
    ],
    "resume": [SUBMIT, CANCEL, create_operation("resume", 2, outcome="timeout"), create_read(3)],
    "request id reused after delete": [
        SUBMIT,
        create_operation("delete", 1),
        create_operation("status", 2, outcome="unknown_job"),
        create_submit(3, job_id="2"),
    ],
    "job that starts before the release of an older one": create_after_history(
        create_submit(4, job_id="3", request_id="c"),
        create_overtaking_list(5, **WAITING),
        create_overtaking_list(6),
    ),
    "job with a deadline that starts before an older one": create_after_history(
        create_after_list(4),
        create_submit(5, job_id="3", request_id="c", deadline=DEADLINE),
        create_overtaking_list(6),
    ),
    "release that a fault delays": create_after_history(
        Interval("fault", 3, 30),
        create_after_list(40, **WAITING),
    ),
    "late reply of a paused replica": [SUBMIT, Interval("paused", 2, 8, ["replica"]), LATE_REFUSAL],
    "answer after the quorum returns": [
        SUBMIT,
        Interval("no_quorum", 1, 3, ["replica"]),
        create_read(2, seconds=2),
    ],
}

#: Name: the check that must fail, the promise that it must name, and the records.
DOCTORED_HISTORIES = {
    "penalty that the plan lacks": ("check_solutions", "P1", create_plan_history(7)),
    "invalid bound of a first level": (
        "check_levels",
        "P3",
        create_level_history((None, FIRST_OPTIMUM - 1, None)),
    ),
    "invalid bound of a last level": (
        "check_statuses",
        "P3",
        create_level_history((FIRST_OPTIMUM, None, LAST_OPTIMUM - 1)),
    ),
    "first level that gets worse": (
        "check_levels",
        "P2",
        create_level_history((FIRST_OPTIMUM, None, None), (FIRST_OPTIMUM - 1, None, None)),
    ),
    "first level that gets worse in an upgrade": (
        "check_upgraded_plans",
        "P2",
        [*create_level_history((FIRST_OPTIMUM, None, None), (FIRST_OPTIMUM - 1, None, None)), RISE],
    ),
    "bound of a first level that is withdrawn after an upgrade": (
        "check_levels",
        "P3",
        [*create_level_history(*[(None, FIRST_OPTIMUM, None)] * 2, (None, None, None)), RISE],
    ),
    "plan without the value of its first level": (
        "check_levels",
        "P2",
        create_level_history(
            (FIRST_OPTIMUM, None, None), text=f"=obj= {create_model(LEVELS).constant}"
        ),
    ),
    "forbidden write that is answered": (
        "check_outcomes",
        "status",
        [SUBMIT, replace(FORBIDDEN_UPDATE, outcome="ok")],
    ),
    "forbidden write that takes effect": (
        "check_register",
        "P5",
        [SUBMIT, FORBIDDEN_UPDATE, create_read(2, time_limit=5)],
    ),
    "miscounted changes": ("check_plans", "P1", create_plan_history(change_count=1)),
    "attempt that takes effect after the answer": (
        "check_register",
        "linearizability",
        [
            SUBMIT,
            create_update(1, 5, "disconnected"),
            create_update(2, 5),
            create_update(3, 6),
            create_read(4, time_limit=5),
        ],
    ),
    "lost subtree": (
        "check_statuses",
        "P1",
        [COUNT_SUBMIT, create_read(1, "counted", solution_count=POINT_COUNT - 1)],
    ),
    "subtree counted twice": (
        "check_statuses",
        "P4",
        [COUNT_SUBMIT, create_read(1, solution_count=POINT_COUNT + 1)],
    ),
    "counted with an open node": (
        "check_statuses",
        "P1",
        [COUNT_SUBMIT, create_read(1, "counted", solution_count=POINT_COUNT, open_node_count=1)],
    ),
    "wrong optimum": (
        "check_statuses",
        "P1",
        [SUBMIT, create_read(1, "optimal", objective=OPTIMUM - 1, bound=OPTIMUM)],
    ),
    "impossible objective": (
        "check_statuses",
        "P1",
        [SUBMIT, create_read(1, objective=OPTIMUM + 1)],
    ),
    "invalid bound": ("check_statuses", "P3", [SUBMIT, create_read(1, bound=OPTIMUM - 1)]),
    "false infeasibility": ("check_statuses", "P1", [SUBMIT, create_read(1, "infeasible")]),
    "cutoff that excludes its own value": (
        "check_statuses",
        "P1",
        [create_submit(cutoff=OPTIMUM), create_read(1, "cutoff")],
    ),
    "gap limit missed": (
        "check_statuses",
        "P1",
        [
            create_submit(gap=1e-9),
            create_read(1, "gap_limit", objective=OPTIMUM, bound=OPTIMUM + 1),
        ],
    ),
    "wrong gap": ("check_statuses", "status", [SUBMIT, create_read(1, **OPTIMAL, gap=0.5)]),
    "infeasible solution": ("check_solutions", "P1", [SUBMIT, create_solution_read("item_0 2", 1)]),
    "solution of another instant": (
        "check_solutions",
        "P1",
        [SUBMIT, create_solution_read(EMPTY_SOLUTION, OPTIMUM)],
    ),
    "lost solution": (
        "check_solutions",
        "P2",
        [
            SUBMIT,
            create_read(1, objective=OPTIMUM),
            create_operation("solution", 2, outcome="no_solution"),
        ],
    ),
    "lost start": (
        "check_starts",
        "P2",
        [replace(SUBMIT, request={**SUBMIT.request, "start": EMPTY_SOLUTION})],
    ),
    "lost start of an update": (
        "check_starts",
        "P2",
        [
            SUBMIT,
            create_operation(
                "update",
                1,
                create_status(objective=EMPTY_OBJECTIVE - 1),
                request={"start": EMPTY_SOLUTION},
            ),
        ],
    ),
    "worse objective": (
        "check_monotonicity",
        "P2",
        [SUBMIT, create_read(1, objective=OPTIMUM), create_read(2, objective=OPTIMUM - 1)],
    ),
    "weaker bound": (
        "check_monotonicity",
        "P3",
        [SUBMIT, create_read(1, bound=OPTIMUM + 1), create_read(2, bound=OPTIMUM + 2)],
    ),
    "vanished bound": (
        "check_monotonicity",
        "P3",
        [SUBMIT, create_read(1, bound=OPTIMUM + 1), create_read(2)],
    ),
    "stale node count": (
        "check_monotonicity",
        "linearizability",
        [SUBMIT, create_read(1, node_count=9), create_read(2, node_count=8)],
    ),
    "finished job runs again": (
        "check_lifecycle",
        "linearizability",
        [SUBMIT, create_read(1, "optimal", **OPTIMAL), create_read(2, **OPTIMAL)],
    ),
    "lost cancel": ("check_lifecycle", "linearizability", [SUBMIT, CANCEL, create_read(2)]),
    "refused cancel applied": (
        "check_lifecycle",
        "linearizability",
        [SUBMIT, create_operation("cancel", 1, outcome="no_quorum"), create_read(2, "cancelled")],
    ),
    "wait returns early": (
        "check_lifecycle",
        "status",
        [SUBMIT, create_operation("wait", 1, create_status())],
    ),
    "lost job": (
        "check_existence",
        "durability",
        [SUBMIT, create_operation("status", 1, outcome="unknown_job")],
    ),
    "job missing from the list": (
        "check_existence",
        "durability",
        [SUBMIT, create_operation("list", 1)],
    ),
    "deleted job returns": (
        "check_existence",
        "linearizability",
        [SUBMIT, create_operation("delete", 1), create_read(2)],
    ),
    "lost update": (
        "check_register",
        "linearizability",
        [SUBMIT, create_update(1, 10), create_read(2)],
    ),
    "stale read": (
        "check_register",
        "linearizability",
        [SUBMIT, create_update(1, 10), create_update(2, 20), create_read(3, time_limit=10)],
    ),
    "alternating reads": (
        "check_register",
        "linearizability",
        [
            SUBMIT,
            create_update(1, 10, "timeout"),
            create_update(1, 20, "timeout"),
            *(create_read(start, time_limit=value) for start, value in [(2, 10), (3, 20), (4, 10)]),
        ],
    ),
    "refused update applied": (
        "check_register",
        "P5",
        [SUBMIT, create_update(1, 10, "no_quorum"), create_read(2, time_limit=10)],
    ),
    "two jobs for one request id": (
        "check_request_ids",
        "request_id",
        [SUBMIT, create_submit(1, job_id="2")],
    ),
    "job id reused": (
        "check_request_ids",
        "durability",
        [SUBMIT, create_submit(1, request_id="b")],
    ),
    "job after no_quorum": (
        "check_request_ids",
        "P5",
        [create_submit(outcome="no_quorum"), create_operation("list", 1, create_status())],
    ),
    "one worker in two jobs": (
        "check_allocation",
        "status",
        [
            SUBMIT,
            create_operation(
                "list",
                1,
                *(
                    create_status(job_id=job_id, worker_count=1, assigned_worker_count=1)
                    for job_id in "12"
                ),
            ),
        ],
    ),
    "queue out of order": (
        "check_queue",
        "status",
        [SUBMIT, create_operation("list", 1, create_status("queued"), create_status(job_id="2"))],
    ),
    "job that starts after the release of an older one": (
        "check_queue",
        "status",
        create_after_history(
            create_after_list(4),
            create_submit(5, job_id="3", request_id="c"),
            create_overtaking_list(6),
        ),
    ),
    "job with a deadline that overtakes another": (
        "check_queue",
        "status",
        create_after_history(
            create_after_list(4),
            create_submit(5, job_id="3", request_id="c", deadline=DEADLINE),
            create_overtaking_list(6),
            deadline=DEADLINE,
        ),
    ),
    "job that waits for an ended one": (
        "check_releases",
        "status",
        create_after_history(create_after_list(40, **WAITING)),
    ),
    "internal error": (
        "check_outcomes",
        "status",
        [SUBMIT, create_operation("solution", 1, outcome="failed")],
    ),
    "wait gives up": (
        "check_outcomes",
        "status",
        [SUBMIT, create_operation("wait", 1, outcome="no_quorum")],
    ),
    "wrong exit code": (
        "check_outcomes",
        "status",
        [SUBMIT, replace(LATE_REFUSAL, address=COMMAND_LINE, exit_code=1)],
    ),
    "answer without a quorum": (
        "check_silence",
        "P5",
        [SUBMIT, Interval("no_quorum", 1, 3, ["replica"]), create_read(2)],
    ),
    "late export of a small job": (
        "check_reply_times",
        "reply_time",
        [SUBMIT, replace(LATE_REFUSAL, kind="audit")],
    ),
    "late refusal": ("check_reply_times", "reply_time", [SUBMIT, LATE_REFUSAL]),
    "no resumption": (
        "check_expectations",
        "resumption",
        [SUBMIT, Expectation("resumption", "progress", False, 1, 61)],
    ),
    "empty history": ("check_expectations", "harness", []),
}


@pytest.mark.parametrize("name", CORRECT_HISTORIES)
def test_correct_history_passes(name):
    assert check_history(create_history(CORRECT_HISTORIES[name])) == []


@pytest.mark.parametrize("name", DOCTORED_HISTORIES)
def test_doctored_history_fails(name):
    check_name, promise, records = DOCTORED_HISTORIES[name]
    (check,) = [check for check in CHECKS if check.__name__ == check_name]
    violations = check(HistoryIndex(create_history(records)))
    assert promise in {violation.promise for violation in violations}


def test_every_check_has_a_doctored_history():
    tested_names = {check_name for check_name, _, _ in DOCTORED_HISTORIES.values()}
    assert tested_names == {check.__name__ for check in CHECKS}
