//! Which leader wrote each entry of a log, in a form that survives its compaction.

use serde::{Deserialize, Serialize};

use crate::types::{LogId, create_log_id};

/// Keeps a log without entries far below the margin that a snapshot needs on a full disk.
const MAX_TERM_COUNT: usize = 1024;

/// The term, the leader and the index of each leader's first known entry, oldest first. Nothing is known about
/// the entries before these.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TermStarts(Vec<(u64, u64, u64)>);

impl TermStarts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// `log_id` must follow the recorded entries, with no other leader's entry in between.
    pub fn record_entry(&mut self, LogId { leader_id, index }: LogId) {
        let (term, node_id) = (leader_id.term, leader_id.node_id);
        if self.0.last().is_none_or(|last| (last.0, last.1) != (term, node_id)) {
            self.0.push((term, node_id, index));
            self.0.drain(..self.0.len().saturating_sub(MAX_TERM_COUNT));
        }
    }

    /// Returns whether the log certainly has another entry at the index of `log_id`, which must not be beyond its end.
    pub fn contradicts_entry(&self, log_id: LogId) -> bool {
        let known_count = self.0.partition_point(|start| start.2 <= log_id.index);
        self.0.get(known_count.saturating_sub(1)).is_some_and(|&(term, node_id, index)| {
            let leader_id = create_log_id(term, node_id, index).leader_id;
            log_id.leader_id > leader_id || known_count > 0 && log_id.leader_id != leader_id
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_entries_of_other_leaders_are_contradicted() {
        let create_id = |index: u64| create_log_id(10 * (index / 3 + 1), 1, index);
        let (mut starts, entry_count) = (TermStarts::default(), 6 * MAX_TERM_COUNT as u64);
        (0..entry_count).for_each(|index| starts.record_entry(create_id(index)));
        assert_eq!(starts.0.len(), MAX_TERM_COUNT);
        for index in 0..entry_count {
            let term = create_id(index).leader_id.term;
            assert!(!starts.contradicts_entry(create_id(index)));
            assert!(starts.contradicts_entry(create_log_id(u64::MAX, 1, index)));
            for other in [create_log_id(term - 1, 1, index), create_log_id(term, 2, index)] {
                assert_eq!(starts.contradicts_entry(other), index >= entry_count / 2);
            }
        }
    }
}
