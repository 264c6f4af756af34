//! Chooses the history that the cluster continues, when the polled disks hold several.
//!
//! Only a history without a descendant on another disk qualifies. It must include every other log,
//! or be held by a majority of the voters of each log that it does not include, and of its own:
//! at most a minority of the disks is old. Otherwise the cluster pauses.

use std::collections::BTreeSet;

use shunter_transport::ReplicaId;

use crate::barrier::{Obstacle, PollRound, Report, is_majority};
use crate::history::HistoryId;

/// The replicas that hold a log of one history.
struct Group<'a> {
    ids: Vec<ReplicaId>,
    newest_id: ReplicaId,
    newest: &'a Report,
}

impl Group<'_> {
    fn describe_holders(&self) -> (HistoryId, Vec<ReplicaId>) {
        (self.newest.history.get_id(), self.ids.clone())
    }

    fn includes_group(&self, other: &Self) -> bool {
        self.newest.history.includes_log(&other.newest.history, other.newest.last_log_id)
    }

    fn takes_precedence_over(&self, other: &Self, groups: &[Self]) -> bool {
        // After an interrupted override, some of its majority still hold the parent history.
        let is_supporter =
            |group: &&Self| self.includes_group(group) && !other.includes_group(group);
        let ids: Vec<_> = groups.iter().filter(is_supporter).flat_map(|g| g.ids.clone()).collect();
        let mut voter_sets = self.newest.voter_sets.iter().chain(&other.newest.voter_sets);
        let is_ancestor = other.newest.history.is_descendant_of(&self.newest.history);
        self.includes_group(other)
            || (!is_ancestor && voter_sets.all(|voters| is_majority(&ids, voters)))
    }
}

/// Returns the most recent log of the history to continue, if replica `own_id` may adopt it.
pub(crate) fn select_newest_log(
    own_id: ReplicaId,
    round: &PollRound,
) -> Result<(ReplicaId, &Report), Obstacle> {
    let mut groups = group_by_history(own_id, round);
    // A replica that no membership and no file names any more must not pause the cluster.
    let related_ids = list_related_ids(own_id, round);
    let is_related = |group: &Group| group.ids.iter().any(|id| related_ids.contains(id));
    if groups.iter().any(is_related) {
        groups.retain(is_related);
    }
    let is_selected =
        |group: &&Group| groups.iter().all(|other| group.takes_precedence_over(other, &groups));
    let create_conflict = |left: &Group, right: &Group| {
        Obstacle::HistoryConflict([left.describe_holders(), right.describe_holders()])
    };
    let Some(selected) = groups.iter().find(is_selected) else {
        let mut pairs =
            groups.iter().flat_map(|left| groups.iter().map(move |right| (left, right)));
        let conflict =
            pairs.find(|(left, right)| !left.includes_group(right) && !right.includes_group(left));
        let conflict = conflict.map(|(left, right)| create_conflict(left, right));
        return Err(conflict.unwrap_or(Obstacle::NotBootstrapped));
    };
    match groups.iter().find(|group| group.ids.contains(&own_id)) {
        Some(own) if !round[&own_id].can_adopt(&selected.newest.history) => {
            Err(create_conflict(own, selected))
        }
        _ => Ok((selected.newest_id, selected.newest)),
    }
}

fn group_by_history(own_id: ReplicaId, round: &PollRound) -> Vec<Group<'_>> {
    let get_rank = |id, report: &Report| (report.last_log_id, report.committed, id == own_id);
    let mut groups: Vec<Group> = Vec::new();
    for (&id, report) in round.iter().filter(|(_, report)| report.last_log_id.is_some()) {
        match groups.iter_mut().find(|group| group.newest.history == report.history) {
            Some(group) => {
                group.ids.push(id);
                if get_rank(id, report) >= get_rank(group.newest_id, group.newest) {
                    (group.newest_id, group.newest) = (id, report);
                }
            }
            None => groups.push(Group { ids: vec![id], newest_id: id, newest: report }),
        }
    }
    groups
}

/// Returns `own_id`, and the replicas that it names in its log or its file, transitively.
fn list_related_ids(own_id: ReplicaId, round: &PollRound) -> BTreeSet<ReplicaId> {
    let (mut ids, mut pending) = (BTreeSet::from([own_id]), vec![own_id]);
    while let Some(id) = pending.pop() {
        let Some(report) = round.get(&id) else { continue };
        let named_ids = report.members.keys().chain(report.configured_members.keys());
        pending.extend(named_ids.filter(|id| ids.insert(**id)));
    }
    ids
}
