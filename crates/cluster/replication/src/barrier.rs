//! The decision of the recovery barrier, without I/O.
//!
//! A booting replica cannot tell an old disk from a current one. It may have forgotten entries
//! that it acknowledged and votes that it granted, so before it runs Raft it obtains a [`Plan`]
//! that restores both, in one of three ways:
//!
//! 1. The leader commits a new entry without this replica. No earlier candidate can win any more,
//!    and the leader's log up to that entry holds everything this replica acknowledged.
//! 2. Every member reports its vote and log ([`decide_from_polls`]). A candidate that still counts
//!    on a forgotten vote reports that vote itself, and likewise a leader a forgotten entry. What
//!    was committed is on a majority, of which at least one disk is intact.
//! 3. A replica with the operator's override fences a majority, and begins a new [`History`] from
//!    its most recent log. The fenced boots have no vote or entry of that history to forget.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shunter_transport::{Member, ReplicaId};

use crate::admission::Admissions;
use crate::disk_monitor::SyncTimes;
use crate::diverged_logs::find_diverged_log;
use crate::history::{History, HistoryId};
use crate::history_selection::select_newest_log;
use crate::term_starts::TermStarts;
use crate::terms::FORCED_TERM_INCREMENT;
use crate::types::{LogId, Vote};

/// What a replica, recovering or not, knows at the moment of a poll.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// Differs between boots.
    pub boot_id: u64,
    /// The history of `vote` and the log.
    pub history: History,
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    pub committed: Option<LogId>,
    #[serde(default)]
    pub term_starts: TermStarts,
    /// The replica found part of its storage unreadable and has not recovered yet.
    pub is_damaged: bool,
    /// The operator overrode the barrier for this boot, which has not passed it yet.
    pub is_forced: bool,
    pub is_bootstrapping: bool,
    pub has_passed_barrier: bool,
    /// It leads, and recently heard from a quorum.
    pub is_leader: bool,
    pub is_disk_stalled: bool,
    pub is_disk_full: bool,
    /// The disk is full now, even if the replica has started with space.
    #[serde(default)]
    pub has_disk_filled: bool,
    /// It has got a stop signal, and still runs.
    #[serde(default)]
    pub is_stopping: bool,
    #[serde(default)]
    pub sync_times: SyncTimes,
    /// This report answers a fence: the replica does not run Raft, and has discarded every plan.
    pub is_fenced: bool,
    /// The history and the last log id of each replica that this boot's override told to restart.
    pub restarted_logs: BTreeMap<ReplicaId, (History, Option<LogId>)>,
    /// The boots that this boot fenced before it began `history`.
    pub fenced_boot_ids: BTreeSet<u64>,
    /// The history and the last entry of each log that answered this boot's restore when it began
    /// `history`. The operator has given up the entries through these.
    pub discarded_logs: Vec<(History, LogId)>,
    /// The voter sets of the newest membership: two during a change.
    pub voter_sets: Vec<BTreeSet<ReplicaId>>,
    /// Everyone who may campaign or lead, according to this log.
    pub members: BTreeMap<ReplicaId, Member>,
    /// The present and former members, as far as this log has recorded them.
    pub known_member_ids: BTreeSet<ReplicaId>,
    pub admissions: Admissions,
    /// The members in this replica's `cluster.toml`. Empty once it has passed the barrier.
    pub configured_members: BTreeMap<ReplicaId, Member>,
    /// If the reported log ends before a missing blob, this report with the whole log instead.
    pub with_replayable_log: Option<Box<Report>>,
}

impl Report {
    /// Counts the entries after a missing blob too, as an override must.
    pub fn include_replayable_log(&mut self) {
        if let Some(report) = self.with_replayable_log.take() {
            *self = Self { is_fenced: self.is_fenced, ..*report };
        }
    }

    /// Returns whether this replica may replace its log with one of `history`.
    pub fn can_adopt(&self, history: &History) -> bool {
        self.last_log_id.is_none() || history.is_continuation_of(&self.history)
    }
}

pub(crate) type PollRound = BTreeMap<ReplicaId, Report>;

/// The state that a replica must store before it runs Raft.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Plan {
    /// The replica to copy the log from.
    pub source: ReplicaId,
    /// The history of that log.
    pub history: History,
    /// The copy must be at least this recent.
    pub min_log_id: Option<LogId>,
    pub min_vote: Option<Vote>,
    /// Set for an override: the copy begins a child of `history`, which these boots may join.
    pub fenced_boot_ids: Option<BTreeSet<u64>>,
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
        "waiting for a leader with a quorum, or for replicas {ids:?} to answer: the cluster.toml \
         of replica {owner_id} lists them, and the disks may be from before they were added. If \
         they are not members, correct that file and restart replica {owner_id}"
    )]
    ConfiguredUnreachable { owner_id: ReplicaId, ids: Vec<ReplicaId> },
    #[error(
        "replicas {0:?} have an empty or damaged disk and form a majority, so acknowledged data \
         may be lost; `recover --force` continues with what is left"
    )]
    MajorityLost(Vec<ReplicaId>),
    #[error(
        "replicas {:?} hold history {}, and replicas {:?} hold history {}. A bootstrap, an \
         override or a restore separated them, and each may have jobs that the other lacks. \
         Compare them with `recover`; then stop the replicas of the history to discard, and empty \
         their data directories",
        .0[0].1, .0[0].0, .0[1].1, .0[1].0
    )]
    HistoryConflict([(HistoryId, Vec<ReplicaId>); 2]),
    #[error(
        "the log of replica {source_id} lacks entry {index}, which this replica holds as \
         committed, so a majority of the disks was rolled back. Compare both with `recover`; then \
         stop the replicas of the log to discard, and empty their data directories"
    )]
    LogConflict { source_id: ReplicaId, index: u64 },
    #[error(
        "the log of replica {source_id} lacks entry {index}, which replica {holder_id} holds as \
         committed, so one of their disks was rolled back. Compare both with `recover`; then stop \
         the replicas of the log to discard, and empty their data directories"
    )]
    MissingCommit { source_id: ReplicaId, holder_id: ReplicaId, index: u64 },
    #[error(
        "the override is refused: the log of replica {source_id} lacks entry {index}, which replica \
         {holder_id} holds as committed, so one of their disks was rolled back. Stop all \
         coordinators, and compare both with `recover`; then empty the data directories of the log \
         to discard, and repeat the override"
    )]
    OverrideConflict { source_id: ReplicaId, holder_id: ReplicaId, index: u64 },
    #[error("replicas {0:?} reach another process, or none, at the member address of this replica")]
    NotAdmitted(Vec<ReplicaId>),
    #[error("waiting for the override of replica {0}")]
    OverridePending(ReplicaId),
    #[error("replica {0} leads with a quorum, so no override is needed; waiting for its answer")]
    LeaderPresent(ReplicaId),
    #[error("replica {0} runs with a quorum; stop all coordinators, and repeat the restore")]
    RestoreBlocked(ReplicaId),
    #[error(
        "the restore needs a majority of restarted replicas, and does not stop the running \
         replicas {0:?}"
    )]
    ReplicasRunning(Vec<ReplicaId>),
    /// The next round must send these replicas a fence for the history, instead of a poll.
    #[error("the override is stopping replicas {1:?}")]
    Fencing(History, Vec<ReplicaId>),
}

pub(crate) fn select_higher_vote(left: Option<Vote>, right: Option<Vote>) -> Option<Vote> {
    if right > left { right } else { left }
}

/// Names replicas that answer, but take no part in the restore of `own_id`.
pub(crate) fn find_restore_conflict(own_id: ReplicaId, round: &PollRound) -> Option<Obstacle> {
    let running_ids = list_running_replicas(round);
    find_history_conflict(own_id, round)
        .or((!running_ids.is_empty()).then_some(Obstacle::ReplicasRunning(running_ids)))
}

fn list_running_replicas(round: &PollRound) -> Vec<ReplicaId> {
    round.iter().filter(|(_, report)| report.has_passed_barrier).map(|(id, _)| *id).collect()
}

/// Names the replicas of one history that cannot adopt the backup of `own_id`.
fn find_history_conflict(own_id: ReplicaId, round: &PollRound) -> Option<Obstacle> {
    let history = &round[&own_id].history;
    let others = round.iter().filter(|(_, report)| !report.can_adopt(history));
    let other_history = &others.clone().next()?.1.history;
    let ids = others.filter(|(_, report)| report.history == *other_history).map(|(id, _)| *id);
    let holders = [(history.get_id(), vec![own_id]), (other_history.get_id(), ids.collect())];
    Some(Obstacle::HistoryConflict(holders))
}

/// Makes the log of `own_id` the only one in `round`, so that its override continues from it. The
/// recovering replicas that can adopt its history count as empty, and the others as silent.
///
/// Returns a replica that leads or belongs to a running majority, which a restore must not stop.
pub(crate) fn hide_other_logs(own_id: ReplicaId, round: &mut PollRound) -> Option<ReplicaId> {
    let leader_id = round.iter().find(|(_, report)| report.is_leader).map(|(id, _)| *id);
    let running_ids = list_running_replicas(round);
    let majority_member_id = (running_ids.iter().copied())
        .find(|id| round[id].voter_sets.iter().any(|voters| is_majority(&running_ids, voters)));
    let history = round[&own_id].history.clone();
    round.retain(|_, report| report.can_adopt(&history) && !report.has_passed_barrier);
    for (_, report) in round.iter_mut().filter(|(id, _)| **id != own_id) {
        report.last_log_id = None;
    }
    leader_id.or(majority_member_id)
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
    if let Some(plan) = join_override(&round[&own_id], round) {
        return Ok(plan);
    }
    let (source, newest) = select_newest_log(own_id, round)?;
    if !newest.members.contains_key(&own_id) {
        return Err(Obstacle::NotMember);
    }
    let votes = round.values().filter(|report| report.history == newest.history);
    let min_vote = votes.map(|report| report.vote).fold(None, select_higher_vote);
    let plan = Plan { min_vote, ..create_plan(source, newest) };
    let can_join = |id: &ReplicaId| round.get(id).is_some_and(|r| r.can_adopt(&newest.history));
    let participants: Vec<_> = newest.members.keys().copied().filter(can_join).collect();
    let rounds = Rounds { previous_round, round };
    match participants.iter().find(|id| round[id].is_forced) {
        Some(id) if *id == own_id => decide_override(own_id, rounds, &participants, plan),
        Some(id) => Err(Obstacle::OverridePending(*id)),
        None => {
            let silent = rounds.list_silent(newest.members.keys());
            if !silent.is_empty() {
                return Err(Obstacle::Unreachable(silent));
            }
            check_known_losses(newest, round)?;
            check_configured_members(newest, rounds)?;
            check_admission(own_id, newest, round)?;
            Ok(plan)
        }
    }
}

#[derive(Clone, Copy)]
struct Rounds<'a> {
    previous_round: &'a PollRound,
    round: &'a PollRound,
}

impl Rounds<'_> {
    /// Returns both reports of replica `id`, if they come from one boot.
    fn get_reports(&self, id: ReplicaId) -> Option<[&Report; 2]> {
        let (first, second) = (self.previous_round.get(&id)?, self.round.get(&id)?);
        (first.boot_id == second.boot_id).then_some([first, second])
    }

    fn list_silent<'a>(&self, ids: impl Iterator<Item = &'a ReplicaId>) -> Vec<ReplicaId> {
        ids.copied().filter(|id| self.get_reports(*id).is_none()).collect()
    }
}

fn create_plan(source: ReplicaId, report: &Report) -> Plan {
    Plan {
        source,
        history: report.history.clone(),
        min_log_id: report.last_log_id,
        min_vote: report.vote,
        fenced_boot_ids: None,
    }
}

/// Returns the plan of a boot that an override has fenced, once that override has begun its history.
fn join_override(own: &Report, round: &PollRound) -> Option<Plan> {
    let is_latest = |report: &Report| {
        !round.values().any(|other| other.history.is_descendant_of(&report.history))
    };
    let (source, report) = round
        .iter()
        .find(|(_, report)| report.fenced_boot_ids.contains(&own.boot_id) && is_latest(report))?;
    Some(create_plan(*source, report))
}

/// Extends `plan` to an override, once all `participants` were fenced in both rounds.
///
/// Between the rounds none of that majority ran Raft, and the second fence discarded every plan
/// from before. So the parent history commits nothing after the log that the override keeps.
fn decide_override(
    own_id: ReplicaId,
    rounds: Rounds,
    participants: &[ReplicaId],
    plan: Plan,
) -> Result<Plan, Obstacle> {
    let (round, newest) = (rounds.round, &rounds.round[&plan.source]);
    // The most recent log can be from before a growth, which only the `cluster.toml` shows.
    let configured = round[&own_id].configured_members.keys().filter(|id| round.contains_key(id));
    let witnesses = participants.iter().chain(configured);
    let is_leading = |id: &&ReplicaId| round[id].is_leader && round[id].history == plan.history;
    if let Some(id) = witnesses.clone().find(is_leading) {
        return Err(Obstacle::LeaderPresent(*id));
    }
    // The terms of diverged logs are random, so they do not show which one the operator wants.
    if let Some((holder_id, index)) = find_diverged_log(newest, witnesses, round) {
        return Err(Obstacle::OverrideConflict { source_id: plan.source, holder_id, index });
    }
    // A replica that is silent because of the fence is awaited if it had a more recent log.
    let is_kept = |(history, last_log_id): &(History, Option<LogId>)| {
        last_log_id.is_none()
            || plan.history.is_descendant_of(history)
            || (plan.history == *history && plan.min_log_id >= *last_log_id)
    };
    let awaited = round[&own_id].restarted_logs.iter().filter(|(_, log)| !is_kept(log));
    let restarting: Vec<_> =
        awaited.map(|(id, _)| *id).filter(|id| !round.contains_key(id)).collect();
    if !restarting.is_empty() {
        return Err(Obstacle::Unreachable(restarting));
    }
    if !newest.voter_sets.iter().all(|voters| is_majority(participants, voters)) {
        let absent = newest.members.keys().copied().filter(|id| !participants.contains(id));
        return Err(Obstacle::Unreachable(absent.collect()));
    }
    let others: Vec<_> = participants.iter().copied().filter(|id| *id != own_id).collect();
    let is_fenced = |id: &ReplicaId| {
        rounds.get_reports(*id).is_some_and(|reports| reports.iter().all(|r| r.is_fenced))
    };
    if !others.iter().all(is_fenced) {
        return Err(Obstacle::Fencing(plan.history, others));
    }
    let term = plan.min_vote.map_or(0, |vote| vote.leader_id().term);
    Ok(Plan {
        min_vote: Some(Vote::new(term + FORCED_TERM_INCREMENT, own_id)),
        fenced_boot_ids: Some(others.iter().map(|id| round[id].boot_id).collect()),
        ..plan
    })
}

/// Refuses if the losses that are visible already exceed what the promises assume. Either voter set
/// of a joint membership may have committed entries alone.
fn check_known_losses(newest: &Report, round: &PollRound) -> Result<(), Obstacle> {
    // Right after the bootstrap, all logs but one are rightly empty. So they are after an override,
    // while the boot that began the history still runs and no log has a later entry.
    let is_overrider =
        |report: &Report| report.history == newest.history && !report.fenced_boot_ids.is_empty();
    let is_new_override =
        newest.last_log_id == newest.history.get_fork_log_id() && round.values().any(is_overrider);
    let has_history = !is_new_override && newest.last_log_id.is_some_and(|log_id| log_id.index > 0);
    let has_lost_data =
        |report: &Report| report.is_damaged || (has_history && report.last_log_id.is_none());
    let lost: Vec<_> =
        round.iter().filter(|(_, report)| has_lost_data(report)).map(|(id, _)| *id).collect();
    if newest.voter_sets.iter().any(|voters| is_majority(&lost, voters)) {
        return Err(Obstacle::MajorityLost(lost));
    }
    Ok(())
}

/// Requires an answer from the replicas in each member's `cluster.toml`. The disks alone cannot name
/// all witnesses: a minority of a grown cluster can be a majority of an earlier membership.
///
/// A replica that the log shows as removed is exempt, unless the file describes a cluster that
/// includes its owner and tolerates more lost disks than the log's. Then it may have been added again.
fn check_configured_members(newest: &Report, rounds: Rounds) -> Result<(), Obstacle> {
    let count_tolerated_losses = |size: usize| size.saturating_sub(1) / 2;
    let voter_count = newest.voter_sets.iter().map(BTreeSet::len).min().unwrap_or(0);
    let was_member = |id: &ReplicaId| {
        let mut reports = rounds.round.values().filter(|report| report.history == newest.history);
        reports.any(|report| report.known_member_ids.contains(id))
    };
    for (owner_id, report) in rounds.round.iter().filter(|(id, _)| newest.members.contains_key(id))
    {
        let mut ids = rounds.list_silent(report.configured_members.keys());
        let configured = &report.configured_members;
        let is_larger =
            count_tolerated_losses(configured.len()) > count_tolerated_losses(voter_count);
        if !is_larger || !configured.contains_key(owner_id) {
            ids.retain(|id| !was_member(id));
        }
        if !ids.is_empty() {
            return Err(Obstacle::ConfiguredUnreachable { owner_id: *owner_id, ids });
        }
    }
    Ok(())
}

/// Requires that every other member admitted this boot before it reported, so that an earlier
/// process of this replica can add nothing to what they reported.
fn check_admission(own_id: ReplicaId, newest: &Report, round: &PollRound) -> Result<(), Obstacle> {
    let (history_id, boot_id) = (newest.history.get_id(), round[&own_id].boot_id);
    let is_missing = |id: &ReplicaId| {
        *id != own_id && round[id].admissions.get_boot_id(history_id, own_id) != Some(boot_id)
    };
    let ids: Vec<_> = newest.members.keys().copied().filter(is_missing).collect();
    if ids.is_empty() { Ok(()) } else { Err(Obstacle::NotAdmitted(ids)) }
}

pub(crate) fn is_majority(ids: &[ReplicaId], voters: &BTreeSet<ReplicaId>) -> bool {
    2 * ids.iter().filter(|id| voters.contains(id)).count() > voters.len()
}
