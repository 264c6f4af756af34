//! Logs of one history of which the most recent lacks another's committed entry.
//!
//! A replica that returns from an image of before a growth can lead alone. Its skipped terms can make its log
//! the most recent one, although it lacks the growth.

use shunter_transport::ReplicaId;

use crate::barrier::{Obstacle, Plan, PollRound, Report, is_majority};
use crate::terms::is_overridden;
use crate::types::LogId;

/// Returns the committed entry of `other` that `log` certainly lacks, although it is more recent.
fn find_missing_commit(log: &Report, other: &Report) -> Option<LogId> {
    let (last, committed) = (log.last_log_id?, other.committed.min(other.last_log_id)?);
    let is_missing = last.index < committed.index || log.term_starts.contradicts_entry(committed);
    (log.history == other.history
        && last > committed
        && !is_overridden(committed, Some(last))
        && is_missing)
        .then_some(committed)
}

/// Returns the first of `ids` that holds a committed entry which `log` lacks, and the index of that entry.
pub(crate) fn find_diverged_log<'a>(
    log: &Report,
    mut ids: impl Iterator<Item = &'a ReplicaId>,
    round: &PollRound,
) -> Option<(ReplicaId, u64)> {
    ids.find_map(|id| Some((*id, find_missing_commit(log, round.get(id)?)?.index)))
}

/// Makes each recovering replica in `round` count as empty whose diverged log lacks both `own_id` and its committed
/// entries, if a majority of the voters has other logs. Otherwise returns the conflict with such a log.
pub(crate) fn hide_diverged_logs(own_id: ReplicaId, round: &mut PollRound) -> Option<Obstacle> {
    let own = round[&own_id].clone();
    let find_conflict = |report: &Report| {
        // Either log can have skipped more terms.
        let find_newer_commit = || {
            find_missing_commit(&own, report)?;
            own.committed.min(own.last_log_id).filter(|&log_id| Some(log_id) > report.last_log_id)
        };
        (find_missing_commit(report, &own).or_else(find_newer_commit))
            .filter(|_| !report.members.contains_key(&own_id))
    };
    let is_intact = |id: &ReplicaId| {
        let report = &round[id];
        report.history == own.history && report.members.contains_key(&own_id)
    };
    let intact_ids = Vec::from_iter(round.keys().copied().filter(is_intact));
    let has_majority = own.voter_sets.iter().all(|voters| is_majority(&intact_ids, voters));
    let mut obstacle = None;
    for (&source_id, report) in round.iter_mut() {
        let Some(LogId { index, .. }) = find_conflict(report) else { continue };
        if has_majority && own.members.contains_key(&source_id) && !report.has_passed_barrier {
            (report.last_log_id, report.committed) = (None, None);
        } else {
            obstacle = Some(Obstacle::LogConflict { source_id, index });
        }
    }
    obstacle
}

/// Refuses a plan whose log lacks a committed entry of a replica that only the `cluster.toml` of `own_id` lists.
pub(crate) fn check_configured_logs(
    own_id: ReplicaId,
    plan: Plan,
    round: &PollRound,
) -> Result<Plan, Obstacle> {
    let source = &round[&plan.source];
    let ids = (round[&own_id].configured_members.keys())
        .filter(|id| plan.fenced_boot_ids.is_none() && !source.members.contains_key(id));
    match find_diverged_log(source, ids, round) {
        Some((holder_id, index)) => {
            Err(Obstacle::MissingCommit { source_id: plan.source, holder_id, index })
        }
        None => Ok(plan),
    }
}
