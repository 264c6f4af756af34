//! Decides whether a returning worker may keep the state of its job.

use shunter_ledger::Ledger;
use shunter_protocol::{AssumedState, JobDescription};

use crate::job::describe_job;

/// Returns why `assumed` is not valid for `ledger`, which belongs to the history `history_id`.
///
/// Equal histories are not enough: the disks of a majority can be rolled back without an override.
pub fn find_state_mismatch(
    assumed: &AssumedState,
    history_id: u64,
    ledger: &Ledger,
) -> Option<String> {
    let AssumedState {
        job:
            JobDescription {
                objective, bound, seed, single_thread_run, thread_limit, is_audited, ..
            },
        ..
    } = *assumed;
    if assumed.history_id != history_id {
        let previous_id = assumed.history_id;
        return Some(format!("the history is {history_id:016x}, and was {previous_id:016x}"));
    }
    let is_same_run = |job: &_| {
        JobDescription {
            objective,
            bound,
            seed,
            single_thread_run,
            thread_limit,
            is_audited,
            // A worker of protocol version 5 omits them.
            settings: assumed.job.settings.clone(),
            ..describe_job(job)
        } == assumed.job
    };
    let Some(job) =
        ledger.find_running_job(assumed.job.run_id.job_id).filter(|job| is_same_run(job))
    else {
        return Some("its run is not the current one".to_owned());
    };
    if let Some(objective) = objective
        && job.record.get_objective().is_none_or(|committed| committed > objective)
    {
        return Some(format!("the ledger lacks the solution with objective {objective}"));
    }
    if let Some((worker_id, sequence)) = assumed.last_checkpoint
        && job.search.get_next_sequence(worker_id) <= sequence
    {
        return Some(format!("the ledger lacks the acknowledged checkpoint {sequence}"));
    }
    let get_version = |kind| job.search.root.parts[kind].map_or(0, |part| part.version);
    let (kind, version) =
        assumed.root_versions.iter().find(|&(kind, &version)| get_version(kind) < version)?;
    Some(format!("the ledger lacks version {version} of the root state {kind:?}"))
}
