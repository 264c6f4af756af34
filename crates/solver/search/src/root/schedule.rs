//! When a process starts its simplex root, and when it searches with the window engine instead.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use shunter_task::{Job, RootRelaxation, TaskKind};

use super::{
    large::get_first_order_root,
    process_root,
    window::{self, WindowRoot},
};
use crate::{
    pool::{Shared, ThreadContext},
    sources,
};

/// A deferred simplex root is tried again when the age of the search has grown by this factor.
pub(super) const RETRY_AGE_FACTOR: u32 = 4;
/// Before this age of the job, cuts raise the bound far faster than a tree, and the simplex root may yet succeed.
const WINDOW_TREE_DELAY: Duration = Duration::from_secs(90);
/// The window tree moves to the latest first-order root when that age has grown by this factor.
const WINDOW_AGE_FACTOR: f64 = 1.1;
/// After a root with weak duals, it tries the next one when the age has grown by this factor.
const WINDOW_ATTEMPT_AGE_FACTOR: f64 = 1.02;
/// It restarts at most once in this many moves, which is within the rate that the leader allows.
const RESTART_EPOCH_COUNT: i32 = 7;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Deferral {
    /// Ends early once the first-order root is ready for a crossover.
    UntilCuts,
    SlowNodes,
}

#[derive(Clone, Copy, Default)]
pub(crate) enum SimplexRootState {
    #[default]
    Waiting,
    Started,
    Deferred {
        at_age: Duration,
        reason: Deferral,
    },
}

#[derive(Default)]
struct WindowTree {
    root: Option<Arc<WindowRoot>>,
    /// The logarithm of the age at which `root` was adopted.
    epoch: i32,
    attempted: Weak<RootRelaxation>,
    next_attempt_age: Duration,
}

#[derive(Default)]
pub(crate) struct RootSchedule(Arc<Mutex<WindowTree>>);

impl RootSchedule {
    pub fn start_due_jobs(&self, shared: &Shared) {
        start_simplex_root_if_due(shared);
        if let Some(job) =
            sources::get_unraced_job(shared).filter(|_| Arc::strong_count(&self.0) == 1)
        {
            self.update_window_tree(shared, job);
        }
    }

    fn update_window_tree(&self, shared: &Shared, job: &Job) {
        let (mut tree, assignment, age) =
            (self.0.lock(), job.get_assignment(), sources::get_search_age(shared));
        if assignment.has_tree {
            if tree.root.take().is_some() {
                shared.update_state(|state| {
                    state.formulation.take_if(|formulation| formulation.is_interim)
                });
                request_restart(job);
            }
            return;
        }
        let epoch = (age.as_millis() as f64).log(WINDOW_AGE_FACTOR) as i32;
        // Without a simplex tree, a root leaf that has been branched shows that the window tree has begun.
        let has_begun = assignment.tree_age_seconds > 0.0 || tree.root.is_some();
        let is_due = (has_begun || sources::get_job_age(shared) >= WINDOW_TREE_DELAY)
            && age >= tree.next_attempt_age
            && epoch > tree.epoch
            && job.get_incumbent().is_some();
        let is_stronger = |new: &Arc<RootRelaxation>| {
            new.round_count > 0
                && new.bound > f64::NEG_INFINITY
                && !tree.attempted.ptr_eq(&Arc::downgrade(new))
                && tree.root.as_ref().is_none_or(|old| {
                    new.bound > old.get_bound() || new.objective_limit > old.get_objective_limit()
                })
        };
        let Some(relaxation) = job.get_relaxation().filter(|new| is_due && is_stronger(new)) else {
            return;
        };
        tree.attempted = Arc::downgrade(&relaxation);
        tree.next_attempt_age = age.mul_f64(WINDOW_ATTEMPT_AGE_FACTOR);
        let tree = self.0.clone();
        let replace_root = move |context: &mut ThreadContext| {
            replace_window_root(context.shared, &mut tree.lock(), relaxation, epoch)
        };
        shared.update_state(|state| state.jobs.push_back(Box::new(replace_root)));
    }
}

fn request_restart(job: &Job) {
    if job.get_assignment().is_combiner[TaskKind::Tree] {
        job.request_restart();
    }
}

fn start_simplex_root_if_due(shared: &Shared) {
    let age = sources::get_search_age(shared);
    let has_cuts = shared.job.as_deref().and_then(get_first_order_root).is_some();
    let has_tree = shared.job.as_ref().is_some_and(|job| job.get_assignment().has_tree);
    if sources::is_simplex_root_due(shared) {
        shared.update_state(|state| {
            let is_due = match state.simplex_root {
                SimplexRootState::Waiting => true,
                SimplexRootState::Started => false,
                SimplexRootState::Deferred { at_age, reason } => {
                    age > RETRY_AGE_FACTOR * at_age
                        || has_tree
                        || (reason == Deferral::UntilCuts && has_cuts)
                }
            };
            if is_due {
                state.simplex_root = SimplexRootState::Started;
                state.jobs.push_back(Box::new(process_root));
            }
        });
    }
}

fn replace_window_root(
    shared: &Shared,
    tree: &mut WindowTree,
    relaxation: Arc<RootRelaxation>,
    epoch: i32,
) {
    let (best_bound, job) =
        (relaxation.bound, shared.job.as_ref().expect("the relaxation has a job"));
    let presolved = shared.prepared.get_presolved().expect("a job with sources has a problem");
    let root = Arc::new(WindowRoot::new(relaxation, tree.root.as_deref()));
    let limit = root.get_objective_limit();
    if let Some(old) = tree.root.as_ref().filter(|old| old.get_objective_limit() >= limit) {
        // The duals within a round of cuts can be far weaker than those at its end.
        if root.get_bound() < old.get_bound().midpoint(best_bound) {
            return;
        }
        // A tree that the cuts have overtaken has branched on columns that may no longer be fractional.
        let root_bound =
            shared.lock_state().cutoff_rule.round_bound(best_bound.max(job.get_bound()));
        if epoch / RESTART_EPOCH_COUNT > tree.epoch / RESTART_EPOCH_COUNT
            && root_bound >= job.get_assignment().job_bound
        {
            request_restart(job);
        }
    }
    (tree.root, tree.epoch) = (Some(root.clone()), epoch);
    let formulation = window::create_formulation(presolved, root);
    shared.update_state(|state| {
        if !state.has_final_formulation() {
            state.formulation = Some(formulation.into());
        }
    });
}

#[cfg(test)]
mod tests {
    use shunter_assignment::Assignment;
    use shunter_task::Solution;

    use super::*;
    use crate::root::testing::{create_pool, generate_rail, solve_first_order_root};

    #[test]
    fn window_tree_starts_only_with_a_finite_bound() {
        let job = Arc::new(Job::new(1, true, |_| {}));
        let shared = create_pool(&generate_rail(1), 0, |_| Default::default(), Some(job.clone()));
        shared.update_state(|state| state.sources = sources::create_sources(&shared, state));
        let relaxation = solve_first_order_root(shared.prepared.get_problem());
        // The first epoch begins at this age.
        std::thread::sleep(Duration::from_millis(2));
        job.set_incumbent(Solution { objective: 1e9, values: relaxation.values.clone().into() });
        let job_age_seconds = WINDOW_TREE_DELAY.as_secs_f32();
        job.set_assignment(Assignment { has_tree: false, job_age_seconds, ..job.get_assignment() });
        let schedule = RootSchedule::default();
        for (bound, expected_job_count) in [(f64::NEG_INFINITY, 0), (relaxation.bound, 1)] {
            let relaxation = solve_first_order_root(&relaxation.problem);
            job.set_relaxation(RootRelaxation { bound, ..relaxation }.into());
            schedule.update_window_tree(&shared, &job);
            assert_eq!(shared.lock_state().jobs.len(), expected_job_count, "bound={bound}");
        }
    }
}
