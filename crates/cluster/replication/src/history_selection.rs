//! Chooses the history that the cluster continues, when the polled disks hold several.
//!
//! Only a history without a descendant on another disk qualifies. It must include every other log,
//! or be held by a majority of the voters of each log that it does not include, and of its own:
//! at most a minority of the disks is old. Otherwise the cluster pauses. A log that a running restore
//! has discarded counts as included, unless it has grown since.

use std::collections::BTreeSet;

use shunter_transport::ReplicaId;

use crate::barrier::{Obstacle, PollRound, Report, is_majority};
use crate::history::{History, HistoryId};
use crate::types::LogId;

/// The replicas that hold a log of one history.
struct Group<'a> {
    ids: Vec<ReplicaId>,
    newest_id: ReplicaId,
    newest: &'a Report,
    discarded_logs: Vec<&'a (History, LogId)>,
}

impl Group<'_> {
    fn describe_holders(&self) -> (HistoryId, Vec<ReplicaId>) {
        (self.newest.history.get_id(), self.ids.clone())
    }

    fn includes_group(&self, other: &Self) -> bool {
        let Report { history, last_log_id, .. } = other.newest;
        let is_discarded = (self.discarded_logs.iter())
            .any(|(discarded, end)| discarded == history && *last_log_id <= Some(*end));
        self.newest.history.includes_log(history, *last_log_id)
            || is_discarded && self.newest.history.is_descendant_of(history)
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
                group.discarded_logs.extend(&report.discarded_logs);
                if get_rank(id, report) >= get_rank(group.newest_id, group.newest) {
                    (group.newest_id, group.newest) = (id, report);
                }
            }
            None => groups.push(Group {
                ids: vec![id],
                newest_id: id,
                newest: report,
                discarded_logs: report.discarded_logs.iter().collect(),
            }),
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

#[cfg(test)]
mod tests {
    use shunter_transport::Member;

    use super::*;
    use crate::types::create_log_id;

    fn create_report(history: &History, last_log_id: LogId) -> Report {
        Report {
            history: history.clone(),
            last_log_id: Some(last_log_id),
            voter_sets: vec![[1, 2, 3].into()],
            members: [1, 2, 3].map(|id| (id, Member { id, address: String::new() })).into(),
            ..Report::default()
        }
    }

    #[test]
    fn restore_replaces_a_discarded_log_only_until_its_history_continues() {
        let (backup_end, discarded_end) = (create_log_id(1, 1, 5), create_log_id(2, 2, 9));
        let parent = History::new(HistoryId(1));
        let child = parent.create_child(HistoryId(2), Some(backup_end));
        let sibling = parent.create_child(HistoryId(3), Some(discarded_end));
        let select_source = |history: &History, last_log_id| {
            let discarded_logs = [&parent, &sibling].map(|h| (h.clone(), discarded_end)).into();
            let round = PollRound::from([
                (1, Report { discarded_logs, ..create_report(&child, backup_end) }),
                (2, create_report(history, last_log_id)),
                (3, Report::default()),
            ]);
            select_newest_log(2, &round).ok().map(|(source, _)| source)
        };
        assert_eq!(select_source(&parent, discarded_end), Some(1));
        assert_eq!(select_source(&parent, create_log_id(2, 2, 10)), None);
        assert_eq!(select_source(&parent, create_log_id(3, 3, 7)), None);
        assert_eq!(select_source(&sibling, discarded_end), None);
    }
}
