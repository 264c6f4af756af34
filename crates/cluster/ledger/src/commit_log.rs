//! Which commands the ledger has applied, in a form that survives the compaction of the log.
//!
//! Indices and Raft terms are counters that rolled-back disks issue again. The random id of a
//! leader's term is not, so it names one sequence of commands.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

const MAX_TERM_COUNT: usize = 1024;

/// Identifies one applied command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitId {
    pub term_id: u64,
    /// Counts the commands from the first one with a term id on.
    pub index: u64,
}

/// A witness has shown that the history `history_id` lacks a committed command.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollback {
    pub history_id: u64,
    /// Names the witness and the command.
    pub evidence: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CommitLog {
    /// The last command of each recent term, oldest first.
    term_ends: VecDeque<CommitId>,
    /// The last index of the terms that `term_ends` no longer has.
    forgotten_index: u64,
    pub rollback: Option<Rollback>,
}

impl CommitLog {
    pub fn get_last_commit(&self) -> Option<CommitId> {
        self.term_ends.back().copied()
    }

    /// Returns whether `commit` has certainly not been applied.
    pub fn lacks_commit(&self, commit: CommitId) -> bool {
        let position = self.term_ends.partition_point(|end| end.index < commit.index);
        commit.index > self.forgotten_index
            && self.term_ends.get(position).is_none_or(|end| end.term_id != commit.term_id)
    }

    /// The command that is being applied, and the later ones, belong to `term_id`.
    pub(crate) fn begin_term(&mut self, term_id: u64) {
        let last = self.get_last_commit();
        if last.is_none_or(|last| last.term_id != term_id) {
            self.term_ends
                .push_back(CommitId { term_id, index: last.map_or(0, |last| last.index) });
        }
        if self.term_ends.len() > MAX_TERM_COUNT {
            self.forgotten_index = self.term_ends.pop_front().expect("it is not empty").index;
        }
    }

    pub(crate) fn count_command(&mut self) {
        self.term_ends.back_mut().into_iter().for_each(|end| end.index += 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_term(log: &mut CommitLog, term_id: u64, command_count: usize) -> Vec<CommitId> {
        let apply_command = |_| {
            log.begin_term(term_id);
            log.count_command();
            log.get_last_commit().unwrap()
        };
        (0..command_count).map(apply_command).collect()
    }

    #[test]
    fn copy_lacks_exactly_the_later_commits_also_after_it_passes_their_indices() {
        let mut log = CommitLog::default();
        let kept = [run_term(&mut log, 7, 3), run_term(&mut log, 5, 2)].concat();
        let mut copy = log.clone();
        let lost = [run_term(&mut log, 5, 2), run_term(&mut log, 9, 2)].concat();
        for _ in 0..10 {
            assert!(kept.iter().all(|&commit| !copy.lacks_commit(commit)));
            assert!(
                lost.iter().all(|&commit| copy.lacks_commit(commit) && !log.lacks_commit(commit))
            );
            run_term(&mut copy, 8, 1);
        }
    }

    #[test]
    fn forgotten_terms_are_not_missing() {
        let mut log = CommitLog::default();
        let term_ids = 0..2 * MAX_TERM_COUNT as u64;
        let commits = Vec::from_iter(term_ids.flat_map(|term_id| run_term(&mut log, term_id, 2)));
        assert_eq!(log.term_ends.len(), MAX_TERM_COUNT);
        assert!(commits.iter().all(|&commit| !log.lacks_commit(commit)));
    }
}
