"""The scenario `restores`: the ordinary workload and faults, between restores and bootstraps.

Those procedures lose data by design, so each begins an epoch with a history of its own, in which
every promise must hold. The workers run through all epochs, and the first one never restarts.
"""

import random
from contextlib import ExitStack, suppress
from dataclasses import replace

from .client_pool import LivenessError
from .cluster import LocalCluster
from .history import EXTERNAL_CLIENT, WRITE_KINDS, JsonObject, Recorder, read_history
from .local_run import RunOptions, inject_worker_faults, open_cluster
from .restore_faults import Backup, RestoreFaults
from .workload import Workload, WorkloadOptions

#: `grow_cluster` and `replace_replica` give the backups different members.
EPOCH_FAULTS = ("grow_cluster", "replace_replica", "kill_all", "pause_minority")


def record_restore_run(options: RunOptions) -> None:
    generator = random.Random(f"epochs-{options.seed}")
    procedures = generator.sample(["restore", "restore", "second_bootstrap"], 3)
    fault_names = generator.sample(EPOCH_FAULTS, len(EPOCH_FAULTS))
    backups: list[Backup] = []
    with open_cluster(options) as (cluster, recorder), suppress(LivenessError):
        cluster.workers[0].is_long_lived = True
        with inject_worker_faults(options, cluster, recorder):
            faults = None
            for epoch, fault_name in enumerate(fault_names):
                directory, seed = options.output_directory / f"epoch-{epoch}", options.seed * 10
                directory.mkdir()
                recorder.switch_file(directory / "history.jsonl")
                workload_options = WorkloadOptions(
                    seed + epoch, cluster.credentials, directory, options.job_search_seconds
                )
                workload = Workload(workload_options, recorder, first_number=1 + epoch * 10**6)
                with ExitStack() as stack:
                    stack.callback(workload.stop)
                    if faults:
                        run_procedure(procedures.pop(), faults, cluster, recorder, generator)
                    workload.start([replica.address for replica in cluster.replicas])
                    workload.expect_progress(f"at the start of epoch {epoch}")
                    faults = RestoreFaults(cluster, workload, recorder, seed + epoch, None)
                    faults.backups, faults.history_directory = backups, directory
                    # No backup of this epoch may precede its override, which begins a history.
                    names = ["override_barrier"] if generator.random() < 0.4 else []
                    names += ["return_old_disks", "save_backup", fault_name, "return_old_disks"]
                    for name in [*names, "save_backup"]:
                        faults.inject(name)
                    if not procedures:
                        workload.drain()


def run_procedure(
    procedure: str,
    faults: RestoreFaults,
    cluster: LocalCluster,
    recorder: Recorder,
    generator: random.Random,
) -> None:
    """Checks that exactly the jobs of the restored disk exist afterwards."""
    with recorder.record_interval("fault", description=procedure), ExitStack() as stack:
        backup, expected_ids = generator.choice(faults.backups), set[str]()
        if procedure == "restore":
            expected_ids = stack.enter_context(faults.restore_backup(backup))
        else:
            faults.bootstrap_again()
        jobs = faults.list_jobs()
        request_ids = {job["request_id"] for job in jobs}
        description = f"the {procedure} has the expected jobs, not {request_ids ^ expected_ids}"
        recorder.record_check("durability", description, request_ids == expected_ids)
        carry_writes(backup, jobs, recorder)


def carry_writes(backup: Backup, jobs: list[JsonObject], recorder: Recorder) -> None:
    """Records the earlier writes to `jobs` as indeterminate, since `backup` may lack some."""
    job_ids, request_ids = ({job[name] for job in jobs} for name in ("job_id", "request_id"))
    for write in read_history(backup.history_directory).operations:
        request_id = write.request.get("options", {}).get("request_id")
        if (
            write.kind in WRITE_KINDS - {"delete"}
            and write.may_take_effect
            and write.start < backup.time
            and (write.job_id in job_ids or request_id in request_ids)
        ):
            carried = replace(write, address=EXTERNAL_CLIENT, end=write.start, jobs=[])
            recorder.append(replace(carried, outcome="outcome_unknown"))
