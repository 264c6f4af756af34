//! Keeps the timing of messages from changing the result of a job on one thread.
//!
//! The thread starts once all inputs have arrived, and pauses in the first state that ends the job. Every
//! wait has a timeout, after which the search runs without this synchronization.

use std::{
    thread::{self, ThreadId},
    time::{Duration, Instant},
};

use parking_lot::MutexGuard;

use crate::{
    SearchEvent,
    pool::{Shared, State},
};

const SYNCHRONIZATION_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Synchronization {
    /// The search thread, while it is synchronized.
    thread_id: Option<ThreadId>,
    pub is_requested: bool,
    /// Whether the search ignores the assignments of the leader.
    pub allocates_itself: bool,
    pub committed_objective: Option<f64>,
    pub awaits_start: bool,
    pub awaits_checkpoint: bool,
}

/// Returns whether a solution with `objective` and the bound of a task or of the held nodes end the job.
fn is_final_objective(shared: &Shared, state: &State, objective: f64) -> bool {
    let (rule, frontier) = (&state.cutoff_rule, &state.frontier);
    let is_pruned = |bound| rule.get_cutoff(Some(objective)).prunes(rule.round_bound(bound));
    // An exhausted root reaches the ledger only through the nodes, so the thread has to finish the one that it holds.
    let job = shared.job.as_ref().filter(|_| state.root_bound.get_value() < f64::INFINITY);
    // The last test visits all nodes.
    !rule.is_counting
        && (job.is_some_and(|job| is_pruned(job.get_bound()))
            || is_pruned(frontier.get_lowest_bound())
                && is_pruned(frontier.get_lowest_open_bound()))
}

fn is_synchronized_thread(state: &State) -> bool {
    state.synchronization.thread_id.is_some_and(|id| id == thread::current().id())
}

impl Shared {
    /// Waits for the root leaf, the pending start and the values of the committed incumbent.
    pub fn wait_for_inputs(&self) {
        let mut state = self.lock_state();
        if state.synchronization.is_requested {
            state.synchronization.thread_id = Some(thread::current().id());
            self.wait_until(&mut state, |state| {
                (state.frontier.iter_held_leaves().len() > 0 || state.is_root_closed())
                    && !state.synchronization.awaits_start
                    && state.best_solution.is_some() == state.incumbent_objective.is_some()
            });
            if state.synchronization.allocates_itself {
                self.start_own_policy(&mut state);
            }
        }
    }

    /// Returns whether a solution with `objective` or better is committed.
    pub fn wait_for_commit(&self, state: &mut MutexGuard<State>, objective: f64) -> bool {
        let is_committed = |state: &State| {
            state
                .synchronization
                .committed_objective
                .is_some_and(|committed| committed <= objective)
        };
        if is_synchronized_thread(state) {
            self.wait_until(state, is_committed);
        }
        is_committed(state)
    }

    /// Commits the bound and the statistics before a solution with `objective` whose commit ends the job.
    pub fn wait_for_final_checkpoint(&self, objective: f64) {
        let mut state = self.lock_state();
        if is_synchronized_thread(&state)
            && state.accepts_objective(objective)
            && is_final_objective(self, &state, objective)
        {
            state.synchronization.awaits_checkpoint = true;
            self.emit_event(SearchEvent::GapReached);
            self.wait_until(&mut state, |state| !state.synchronization.awaits_checkpoint);
        }
    }

    /// Pauses the search thread if the commit of `state` ends the job.
    pub fn wait_if_result_is_final(&self, state: &mut MutexGuard<State>) {
        let is_final = |state: &State| {
            state
                .incumbent_objective
                .is_some_and(|objective| is_final_objective(self, state, objective))
        };
        if is_synchronized_thread(state) && is_final(state) {
            self.emit_event(SearchEvent::GapReached);
            self.wait_until(state, |state| !is_final(state));
        }
    }

    fn wait_until(&self, state: &mut MutexGuard<State>, is_ready: impl Fn(&State) -> bool) {
        let deadline = Instant::now() + SYNCHRONIZATION_TIMEOUT;
        while !is_ready(state) {
            // After a transfer, other workers hold a part of the tree.
            if state.is_stopped
                || state.is_suspended
                || state.frontier.get_transfer_count() > 0
                || Instant::now() >= deadline
            {
                let committed_objective = state.synchronization.committed_objective;
                state.synchronization =
                    Synchronization { committed_objective, ..Default::default() };
                return;
            }
            self.wakeup.wait_for(state, POLL_INTERVAL);
        }
    }
}
