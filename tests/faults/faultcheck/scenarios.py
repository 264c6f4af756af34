"""The kinds of run, by name."""

from collections.abc import Callable
from functools import partial

from .engine_jobs import ENGINES
from .jobs_workload import JobsWorkload
from .levels_workload import LevelsWorkload
from .local_run import RunOptions, record_local_run
from .maintenance_run import record_maintenance_run
from .plan_order_workload import PlanOrderWorkload
from .progress_run import record_progress_run
from .request_workload import RequestWorkload
from .restore_run import record_restore_run
from .upgrade_run import record_upgrade_run
from .users_workload import UsersWorkload

SCENARIOS: dict[str, Callable[[RunOptions], None]] = {
    "mixed": record_local_run,
    "maintenance": record_maintenance_run,
    "upgrade": record_upgrade_run,
    "restores": record_restore_run,
    "jobs": partial(record_local_run, workload_type=JobsWorkload),
    "levels": partial(record_local_run, workload_type=LevelsWorkload),
    "plans": partial(record_local_run, workload_type=PlanOrderWorkload),
    "requests": partial(record_local_run, workload_type=RequestWorkload),
    "users": partial(record_local_run, workload_type=UsersWorkload),
    **{f"progress-{engine}": partial(record_progress_run, engine=engine) for engine in ENGINES},
}
