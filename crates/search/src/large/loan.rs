//! The pool threads that work for the large search. Each runs neighbourhoods, or parks and so lends
//! its core to the threads of the first-order solver.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::{Condvar, Mutex};

use super::Improvement;
use crate::pool::{Activity, Heuristic, Shared, ThreadContext};

/// The last thread leaves for the tree after this many attempts in a row without a gain.
pub(super) const FUTILE_ATTEMPT_LIMIT: u32 = 300;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
struct LoanState {
    /// The threads with a lower index than this count park, and their time counts as this activity.
    /// `None` once the loan is over.
    parking: Mutex<Option<(usize, Activity)>>,
    changed: Condvar,
    /// The jobs of this loan that no thread has taken yet.
    queued_count: AtomicUsize,
}

/// Dropping it ends the loan, but not the neighbourhood search.
pub(super) struct ThreadLoan {
    state: Arc<LoanState>,
    job_count: usize,
}

impl ThreadLoan {
    /// Occupies `job_count` threads of the pool, all parked at first.
    pub fn start_jobs(shared: &Shared, improvement: &Arc<Improvement>, job_count: usize) -> Self {
        let state = Arc::new(LoanState {
            parking: Mutex::new(Some((job_count, Activity::Waiting))),
            queued_count: AtomicUsize::new(job_count),
            ..LoanState::default()
        });
        for index in 0..job_count {
            let (state, improvement) = (state.clone(), improvement.clone());
            let futile_limit = FUTILE_ATTEMPT_LIMIT * (index as u32 + 1) / (job_count as u32 + 1);
            let job = move |context: &mut ThreadContext| {
                state.queued_count.fetch_sub(1, Relaxed);
                while state.wait_for_turn(context, &improvement, index) {
                    improvement.run_attempt(context, 0);
                }
                improve_until_futile(context, &improvement, futile_limit);
            };
            shared.update_state(|state| state.jobs.push_back(Box::new(job)));
        }
        Self { state, job_count }
    }

    /// Returns the threads that the borrower may run, its own included: at most `thread_count`.
    pub fn borrow_threads(&self, thread_count: usize, activity: Activity) -> usize {
        let parked_count = thread_count.saturating_sub(1).min(self.job_count);
        self.state.set_parking(Some((parked_count, activity)));
        parked_count + 1
    }
}

impl Drop for ThreadLoan {
    fn drop(&mut self) {
        self.state.set_parking(None);
    }
}

impl LoanState {
    fn set_parking(&self, parking: Option<(usize, Activity)>) {
        if std::mem::replace(&mut *self.parking.lock(), parking) != parking {
            self.changed.notify_all();
        }
    }

    /// Returns true when thread `index` should run a neighbourhood, and false when the loan is over.
    fn wait_for_turn(
        &self,
        context: &mut ThreadContext,
        improvement: &Improvement,
        index: usize,
    ) -> bool {
        while !context.should_stop() && !is_tree_needed(context.shared) {
            if self.queued_count.load(Relaxed) == 0 {
                run_queued_job(context);
            }
            let has_point = improvement.can_run(context.shared);
            let mut guard = self.parking.lock();
            let Some((parked_count, activity)) = *guard else { break };
            let is_running = index >= parked_count && has_point;
            context.set_activity(match is_running {
                true => Activity::Heuristics,
                false if index < parked_count => activity,
                false => Activity::Waiting,
            });
            if is_running {
                return true;
            }
            self.changed.wait_for(&mut guard, POLL_INTERVAL);
        }
        false
    }
}

/// Returns whether the tree can be searched while this search has not even found a solution.
fn is_tree_needed(shared: &Shared) -> bool {
    let state = shared.lock_state();
    state.formulation.is_some() && state.best_solution.is_none()
}

/// The loan occupies all threads, so it has to run other jobs, such as the repair of a start.
pub(super) fn run_queued_job(context: &mut ThreadContext) {
    let job = context.shared.lock_state().jobs.pop_front();
    if let Some(job) = job {
        context.shared.update_state(|_| {});
        job(context);
    }
}

/// Runs one neighbourhood, or waits briefly for a point.
pub(super) fn improve_or_wait(context: &mut ThreadContext, improvement: &Improvement) {
    if improvement.can_run(context.shared) {
        context.set_activity(Activity::Heuristics);
        improvement.run_attempt(context, 0);
    } else {
        context.set_activity(Activity::Waiting);
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Runs neighbourhoods until `futile_limit` in a row have gained nothing. The pool's schedule of
/// heuristics then takes over.
pub(super) fn improve_until_futile(
    context: &mut ThreadContext,
    improvement: &Improvement,
    futile_limit: u32,
) {
    context.set_activity(Activity::Heuristics);
    // Without a tree to search, the thread has nothing better to do for much longer.
    let get_limit = |shared: &Shared| {
        futile_limit * if shared.lock_state().formulation.is_some() { 1 } else { 10 }
    };
    while improvement.get_futile_count() < get_limit(context.shared)
        && improvement.can_run(context.shared)
        && !context.should_stop()
        && !is_tree_needed(context.shared)
    {
        run_queued_job(context);
        improvement.run_attempt(context, 0);
    }
    improvement.exchange_solutions(context);
    context.set_activity(Activity::Search);
}
