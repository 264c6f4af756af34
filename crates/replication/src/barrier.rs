//! The decision of the recovery barrier, without I/O.
//!
//! A booting replica cannot tell an old disk from a current one. It may have forgotten entries
//! that it acknowledged and votes that it granted, so before it runs Raft it obtains a [`Plan`]
//! that restores both, in one of two ways:
//!
//! 1. The leader commits a new entry without this replica. No earlier candidate can win any more,
//!    and the leader's log up to that entry holds everything this replica acknowledged.
//! 2. Every member reports its vote and log ([`decide_from_polls`]). A candidate that still counts
//!    on a forgotten vote reports that vote itself, and likewise a leader a forgotten entry. What
//!    was committed is on a majority, of which at least one disk is intact.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shunter_transport::{Member, ReplicaId};

use crate::types::{LogId, Vote};

/// What a replica, recovering or not, knows at the moment of a poll.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// Differs between boots.
    pub boot_id: u64,
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    pub committed: Option<LogId>,
    /// The replica found part of its storage unreadable and has not recovered yet.
    pub is_damaged: bool,
    /// The operator overrode the barrier on this replica, and no leader has appeared since.
    pub is_forced: bool,
    /// The voter sets of the newest membership: two during a change.
    pub voter_sets: Vec<BTreeSet<ReplicaId>>,
    /// Everyone who may campaign or lead, according to this log.
    pub members: BTreeMap<ReplicaId, Member>,
}

pub(crate) type PollRound = BTreeMap<ReplicaId, Report>;

/// The state that a replica must store before it runs Raft.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Plan {
    /// The replica to copy the log from.
    pub source: ReplicaId,
    /// The copy must be at least this recent.
    pub min_log_id: Option<LogId>,
    pub min_vote: Option<Vote>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Obstacle {
    #[error("no cluster is known; waiting for `bootstrap`, or for a member to connect")]
    NotBootstrapped,
    #[error("this replica is not a member of the cluster; waiting for `replica add`")]
    NotMember,
    #[error("waiting for a leader with a quorum, or for replicas {0:?} to answer")]
    Unreachable(Vec<ReplicaId>),
    #[error(
        "replicas {0:?} have an empty or damaged disk and form a majority, so acknowledged data \
         may be lost; `recover --force` continues with what is left"
    )]
    MajorityLost(Vec<ReplicaId>),
}

pub(crate) fn select_higher_vote(left: Option<Vote>, right: Option<Vote>) -> Option<Vote> {
    if right > left { right } else { left }
}

/// Decides from two consecutive poll rounds, both started after this boot and including `own_id`.
///
/// Only a replica that was in the same boot in both rounds counts. All of those were up at one
/// instant, at which at most a minority had lost data. With one round, replicas that lose their
/// disks one after another could each be polled at its worst moment.
pub(crate) fn decide_from_polls(
    own_id: ReplicaId,
    previous_round: &PollRound,
    round: &PollRound,
) -> Result<Plan, Obstacle> {
    let (source, newest) = round
        .iter()
        .filter(|(_, report)| report.last_log_id.is_some())
        .max_by_key(|(id, report)| (report.last_log_id, report.committed, **id == own_id))
        .ok_or(Obstacle::NotBootstrapped)?;
    if !newest.members.contains_key(&own_id) {
        return Err(Obstacle::NotMember);
    }
    let has_answered = |id: &ReplicaId| match (previous_round.get(id), round.get(id)) {
        (Some(first), Some(second)) => first.boot_id == second.boot_id,
        _ => false,
    };
    let (answered, silent): (Vec<_>, Vec<_>) =
        newest.members.keys().copied().partition(has_answered);
    if round.values().any(|report| report.is_forced) {
        if !newest.voter_sets.iter().all(|voters| is_majority(&answered, voters)) {
            return Err(Obstacle::Unreachable(silent));
        }
    } else if !silent.is_empty() {
        return Err(Obstacle::Unreachable(silent));
    } else {
        check_known_losses(newest, round)?;
    }
    let min_vote = round.values().map(|report| report.vote).fold(None, select_higher_vote);
    Ok(Plan { source: *source, min_log_id: newest.last_log_id, min_vote })
}

/// Refuses if the losses that are visible already exceed what the promises assume.
fn check_known_losses(newest: &Report, round: &PollRound) -> Result<(), Obstacle> {
    // Right after the bootstrap, all logs but one are rightly empty.
    let has_history = newest.last_log_id.is_some_and(|log_id| log_id.index > 0);
    let has_lost_data =
        |report: &Report| report.is_damaged || (has_history && report.last_log_id.is_none());
    let lost: Vec<_> =
        round.iter().filter(|(_, report)| has_lost_data(report)).map(|(id, _)| *id).collect();
    if newest.voter_sets.iter().all(|voters| is_majority(&lost, voters)) {
        return Err(Obstacle::MajorityLost(lost));
    }
    Ok(())
}

pub(crate) fn is_majority(ids: &[ReplicaId], voters: &BTreeSet<ReplicaId>) -> bool {
    2 * ids.iter().filter(|id| voters.contains(id)).count() > voters.len()
}
