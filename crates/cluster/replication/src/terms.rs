//! The steps of the Raft term, which make equal log ids mean equal entries.
//!
//! Disks that return to an earlier state would count the same terms again, and give other entries the
//! log ids of the lost ones. Raft compares only ids, so it would join both logs. Such a return restarts
//! every member that the disks know, so each start of all members skips a random number of terms.

use crate::barrier::{Plan, PollRound};
use crate::types::{LogId, Vote};

/// An override raises the term this far. Formats 2 and 3 have no other record of an override.
pub(crate) const FORCED_TERM_INCREMENT: u64 = 1 << 20;
/// A skip is a multiple of this, so the remainder still counts the overrides.
const SKIP_UNIT: u64 = FORCED_TERM_INCREMENT << 4;
/// The average skip lets a cluster start 8 million times.
const MAX_SKIP_UNIT_COUNT: u64 = 1 << 18;

/// Returns whether an override lies between `earlier` and `later`. Under format 2 or 3 it shows only in the terms.
pub(crate) fn is_overridden(earlier: LogId, later: Option<LogId>) -> bool {
    let count_overrides = |log_id: LogId| log_id.leader_id.term % SKIP_UNIT / FORCED_TERM_INCREMENT;
    later.map(count_overrides) > Some(count_overrides(earlier))
}

/// Raises the vote of `plan` unless a member in `round` has passed the barrier. The members derive
/// the same vote from their random boot ids, so none deposes a leader that the others have elected.
pub(crate) fn skip_terms_after_full_stop(plan: Plan, round: &PollRound) -> Plan {
    let reports = round[&plan.source].members.keys().filter_map(|id| round.get(id));
    // A bootstrap and an override begin a history of their own.
    let is_history_new = plan.fenced_boot_ids.is_some()
        || plan.min_vote.is_none_or(|vote| vote.leader_id().term == 0);
    if is_history_new || reports.clone().any(|report| report.has_passed_barrier) {
        return plan;
    }
    let seed = reports.fold(0u64, |sum, report| sum.wrapping_add(report.boot_id));
    let skipped_count = SKIP_UNIT * (1 + seed % MAX_SKIP_UNIT_COUNT);
    let min_vote = plan.min_vote.map(|vote| Vote::new(vote.leader_id().term + skipped_count, 0));
    Plan { min_vote, ..plan }
}
