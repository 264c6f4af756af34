//! Decides whether the leader grants a request to discard the tree.
//!
//! A combiner judges the tree by the progress that it has seen. After a `resume`, a restart of its process
//! or a change of the role, that is a small part of the tree's history.

use shunter_ledger::{Job, Search};

use crate::ConnectionId;

/// The times are running seconds of the job, which the ledger stores.
#[derive(Default)]
pub(super) struct RestartGuard {
    /// The latest time at which the root leaf was open. It is 0 for a tree that this run has inherited.
    tree_start_seconds: f64,
    /// The combiner of the tree, and when it got that role.
    combiner: Option<(ConnectionId, f64)>,
}

/// A tree that was younger than this when its combiner got the role counts as that combiner's own.
const RAMP_UP_SECONDS: f64 = 2.0;

impl RestartGuard {
    pub fn follow_job(&mut self, job: &Job, combiner: Option<ConnectionId>) {
        let seconds = job.record.running_seconds;
        if job.search.tree.as_ref().is_some_and(|tree| tree.is_open(tree.root_id())) {
            self.tree_start_seconds = seconds;
        }
        if combiner != self.combiner.map(|(connection, _)| connection) {
            self.combiner = combiner.map(|connection| (connection, seconds));
        }
    }

    pub fn get_tree_age_seconds(&self, job: &Job) -> f64 {
        job.record.running_seconds - self.tree_start_seconds
    }

    pub fn allows_restart(&self, Job { record, search: Search { root, .. }, .. }: &Job) -> bool {
        let seconds = record.running_seconds;
        let has_observed_tree = self.combiner.is_some_and(|(_, elected_seconds)| {
            let unobserved_seconds = elected_seconds - self.tree_start_seconds;
            unobserved_seconds <= RAMP_UP_SECONDS.max(seconds - elected_seconds)
        });
        // The time between restarts grows geometrically, so they cannot keep a tree from finishing.
        has_observed_tree && seconds + 1.0 >= 2_f64.powi(root.tree_epoch as i32)
    }
}
