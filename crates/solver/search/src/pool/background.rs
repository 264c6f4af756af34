//! Keeps the completion of an inaccurate candidate from taking a search thread.
//!
//! Its LP can have the size of the whole model, can take minutes, and polls only the end of the pool. So it
//! runs on a thread of its own, which the operating system preempts.

use std::{
    hash::{Hash, Hasher},
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, mpsc},
    time::Duration,
};

use rustc_hash::{FxHashMap, FxHasher};
use shunter_engine::Submission;
use shunter_tree::is_bound_undercut;

use super::{
    Shared,
    thread::{THREAD_STACK_BYTES, report_panic, stop_factorizations_with_pool},
};
use crate::{
    completion::{get_negligible_gap, is_objective_accurate},
    sources::is_large,
};

/// A heuristic waits this long for the result of a re-solve.
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_RESULT_COUNT: usize = 10_000;

struct Candidate {
    objective: f64,
    /// In the presolved columns.
    values: Vec<f64>,
    reply: mpsc::Sender<Submission>,
}

/// At most one thread re-solves, and only the best other point waits for it.
#[derive(Default)]
pub(super) struct SubmissionQueue {
    is_running: bool,
    waiting: Option<Candidate>,
    /// By a hash of the integer values: the objective before and after a re-solve that raised it.
    results: FxHashMap<u64, (f64, f64)>,
}

impl Shared {
    /// Runs `work` beside the search threads. It has to return soon after `signals.is_finished` is set.
    pub fn spawn_background(self: &Arc<Self>, work: impl FnOnce(&Arc<Self>) + Send + 'static) {
        let shared = self.clone();
        let run = move || {
            stop_factorizations_with_pool(&shared);
            let run = || shared.scope.run_inside(|| work(&shared));
            if let Err(payload) = catch_unwind(AssertUnwindSafe(run)) {
                report_panic(&shared, &*payload);
            }
        };
        let builder = std::thread::Builder::new().name("re-solve".into());
        builder.stack_size(THREAD_STACK_BYTES).spawn(run).expect("failed to spawn a thread");
    }

    /// As [`Self::submit_presolved_solution`], for a caller that closes no region. It returns
    /// [`Submission::Rejected`] for a point whose re-solve is late, which may still become the incumbent.
    pub(super) fn submit_with_timeout(self: &Arc<Self>, values: Vec<f64>) -> Submission {
        let Some(objective) = self.find_slow_objective(&values) else {
            return self.submit_unless_repeated(values);
        };
        let (reply, replies) = mpsc::channel();
        let mut queue = self.submissions.lock();
        if queue.waiting.as_ref().is_none_or(|other| objective < other.objective) {
            queue.waiting = Some(Candidate { objective, values, reply });
        } else {
            return Submission::Rejected;
        }
        if !std::mem::replace(&mut queue.is_running, true) {
            self.spawn_background(|shared| {
                shunter_task::run_as_method("completion of a heuristic point", || {
                    shared.submit_waiting_candidates()
                })
            });
        }
        drop(queue);
        replies.recv_timeout(SUBMISSION_TIMEOUT).unwrap_or(Submission::Rejected)
    }

    /// A point that gains from its violations stays below the cutoff of its own completion, so every heuristic
    /// finds it again. It then gets the first result.
    fn submit_unless_repeated(&self, values: Vec<f64>) -> Submission {
        let (problem, mut hasher) = (self.prepared.get_problem(), FxHasher::default());
        let integers = values.iter().zip(&*problem.is_integer).filter(|entry| *entry.1);
        integers.for_each(|(value, _)| (value.round() as i64).hash(&mut hasher));
        let (key, given_objective) = (hasher.finish(), problem.compute_objective(&values));
        let result = self.submissions.lock().results.get(&key).copied();
        if let Some((earlier_objective, objective)) = result
            && (given_objective - earlier_objective).abs() <= get_negligible_gap(objective)
        {
            return Submission::Feasible { objective };
        }
        let submission = self.submit_presolved_solution(values);
        if let Submission::Feasible { objective } = submission
            && is_bound_undercut(objective, given_objective)
        {
            tracing::trace!(given_objective, objective, "re-solved a heuristic's point");
            let results = &mut self.submissions.lock().results;
            if results.len() >= MAX_RESULT_COUNT {
                results.clear();
            }
            results.insert(key, (given_objective, objective));
        }
        submission
    }

    /// Returns the objective of `presolved_values` if it is an inaccurate improvement on a large model.
    fn find_slow_objective(&self, presolved_values: &[f64]) -> Option<f64> {
        let problem = &self.original;
        if self.settings.has_parent
            || shunter_clock::is_work_clock_running()
            || !is_large(problem)
            || !problem.is_integer.contains(&false)
        {
            return None;
        }
        let values = self.prepared.restore_solution(presolved_values.to_vec());
        let objective = problem.compute_objective(&values);
        (objective <= self.signals.improvement_threshold.load()
            && !is_objective_accurate(problem, &values))
        .then_some(objective)
    }

    fn submit_waiting_candidates(&self) {
        let take_candidate = || {
            let mut queue = self.submissions.lock();
            queue.is_running = queue.waiting.is_some();
            queue.waiting.take()
        };
        for Candidate { values, reply, .. } in std::iter::from_fn(take_candidate) {
            // After its timeout, the heuristic no longer receives.
            _ = reply.send(self.submit_unless_repeated(values));
        }
    }
}
