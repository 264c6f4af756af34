//! The thread that directs the large search of a process: it solves the root for all processes, or
//! follows the snapshots of the one that does.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use shunter_first_order::RunStatus;
use shunter_lns::Guide;
use shunter_model::Problem;
use shunter_presolve::Presolved;
use shunter_root::{FirstOrderRoot, RootSnapshot};

use super::{
    Improvement, LinkEvent,
    balance::{Balance, measure_gap},
    choose_solver_thread_count,
    diving::Diver,
    loan::{
        FUTILE_ATTEMPT_LIMIT, ThreadLoan, improve_or_wait, improve_until_futile, run_queued_job,
    },
    tree::start_tree,
};
use crate::{
    pool::{Activity, Heuristic, Shared, ThreadContext},
    root::report_conflict,
};

/// The time between two snapshots, as a share of the time since the root began. A snapshot costs each
/// process a transfer and some tenths of a second, and the root changes ever more slowly.
const SNAPSHOT_INTERVAL_SHARE: f64 = 0.4;
const MIN_SNAPSHOT_INTERVAL: Duration = Duration::from_secs(3);
const MAX_SNAPSHOT_INTERVAL: Duration = Duration::from_secs(120);
/// The first rounds trail the simplex root, whose cuts they later pass.
const MIN_ROUND_COUNT: usize = 10;

struct Driver<'a> {
    presolved: &'a Presolved,
    improvement: &'a Improvement,
    loan: ThreadLoan,
    diver: Diver<'a>,
    thread_count: usize,
    /// The latest snapshot of another process that was read.
    snapshot_version: u64,
    /// The root that this process has solved to its end.
    finished_root: Option<FirstOrderRoot>,
}

/// Occupies `thread_count` threads, the calling one included, until the tree needs them.
pub(super) fn run_search(
    context: &mut ThreadContext,
    presolved: &Presolved,
    improvement: &Arc<Improvement>,
    thread_count: usize,
) {
    let mut driver = Driver {
        presolved,
        improvement,
        loan: ThreadLoan::start_jobs(context.shared, improvement, thread_count - 1),
        diver: Diver::new(improvement, &presolved.problem),
        thread_count,
        snapshot_version: 0,
        finished_root: None,
    };
    while driver.follow_root(context) && !driver.solve_root(context) {}
    let finished_root = driver.finished_root.take();
    drop(driver);
    improve_until_futile(context, improvement, FUTILE_ATTEMPT_LIMIT);
    if !context.should_stop() && context.shared.lock_state().formulation.is_none() {
        let resume_root = || {
            let snapshot = RootSnapshot::from_bytes(&improvement.link.get_root_snapshot()?.1)?;
            Some(FirstOrderRoot::from_snapshot(presolved, snapshot))
        };
        finished_root.or_else(resume_root).inspect(|root| start_tree(context.shared, root));
    }
}

impl Driver<'_> {
    /// Returns true once this process is to solve the root, and false when no process has to.
    fn follow_root(&mut self, context: &mut ThreadContext) -> bool {
        let (shared, link) = (context.shared, &self.improvement.link);
        while !context.should_stop() {
            let assignment = link.get_assignment();
            if assignment.solves_root {
                return true;
            }
            if shared.lock_state().formulation.is_some() || assignment.has_tree {
                break;
            }
            // A dive from a new snapshot would end the trial of the last one.
            if !self.improvement.is_on_trial()
                && let Some(snapshot) = self.read_snapshot(self.snapshot_version)
            {
                context.set_activity(Activity::Heuristics);
                let relaxation = snapshot.build_relaxation(&self.presolved.problem);
                self.use_relaxation(
                    context,
                    (&relaxation.problem, relaxation.values, relaxation.duals),
                    relaxation.round_count,
                );
            }
            self.loan.borrow_threads(1, Activity::Heuristics);
            if self.thread_count == 1 {
                run_queued_job(context);
            }
            improve_or_wait(context, self.improvement);
        }
        false
    }

    /// Returns the latest snapshot of another process, if it is newer than `known_version`.
    fn read_snapshot(&mut self, known_version: u64) -> Option<RootSnapshot> {
        let latest = self.improvement.link.get_root_snapshot();
        let (version, bytes) = latest.filter(|(version, _)| *version > known_version)?;
        self.snapshot_version = version;
        RootSnapshot::from_bytes(&bytes)
    }

    /// Returns false if the role went to another process before the root was finished.
    fn solve_root(&mut self, context: &mut ThreadContext) -> bool {
        let (shared, link) = (context.shared, &self.improvement.link);
        context.set_activity(Activity::Search);
        let mut root = match self.read_snapshot(0) {
            Some(snapshot) => FirstOrderRoot::from_snapshot(self.presolved, snapshot),
            None => FirstOrderRoot::new(self.presolved),
        };
        let (mut balance, started_at) = (Balance::default(), Instant::now());
        let mut next_snapshot_at = started_at;
        while !(context.should_stop() || root.has_stalled() || is_overtaken(shared, &root)) {
            let round_started_at = Instant::now();
            let status = self.run_round(context, &mut root, &mut balance);
            if root.get_solver().is_diverging() {
                report_conflict(context);
                shared.raise_root_bound(root.get_bound());
            }
            match status {
                RunStatus::Infeasible => break,
                RunStatus::Interrupted => return link.get_assignment().solves_root,
                _ => {}
            }
            if link.has_peers() && (Instant::now() >= next_snapshot_at || root.has_stalled()) {
                let bytes = root.export_snapshot().to_bytes();
                link.emit_event(LinkEvent::RootSnapshot(bytes.into()));
                let interval = started_at.elapsed().mul_f64(SNAPSHOT_INTERVAL_SHARE);
                next_snapshot_at =
                    Instant::now() + interval.clamp(MIN_SNAPSHOT_INTERVAL, MAX_SNAPSHOT_INTERVAL);
            }
            let (round_duration, solver) = (round_started_at.elapsed(), root.get_solver());
            let (values, duals) =
                (solver.get_primal_values().to_vec(), solver.get_row_duals().to_vec());
            self.use_relaxation(
                context,
                (root.get_problem(), values, duals),
                root.get_round_count(),
            );
            if self.thread_count == 1 && !link.has_peers() {
                self.improve_until(context, Instant::now() + round_duration);
            }
        }
        self.finished_root = Some(root);
        true
    }

    fn run_round(
        &self,
        context: &ThreadContext,
        root: &mut FirstOrderRoot,
        balance: &mut Balance,
    ) -> RunStatus {
        let (shared, link, round) =
            (context.shared, &self.improvement.link, root.get_round_count());
        let share = match (self.improvement.is_repairing(), round) {
            (true, _) => balance.bound_share.min(0.2),
            (false, 0) => 0.8,
            (false, _) => balance.bound_share,
        };
        let cluster_thread_count = link.get_assignment().cluster_thread_count;
        let requested_count = (share * cluster_thread_count as f64) as usize;
        let thread_count = self.borrow_threads(context, requested_count, Activity::Search);
        let before = measure_gap(shared);
        let status = root.run_round(
            thread_count,
            &|| shared.signals.is_finished.load(Relaxed) || !link.get_assignment().solves_root,
            &mut |bound| shared.raise_root_bound(bound),
        );
        let (after, rows) = (measure_gap(shared), root.get_problem().row_count());
        let (bound, objective) = after;
        tracing::debug!(round, thread_count, bound, objective, rows, "first-order round");
        let other_thread_count = cluster_thread_count.saturating_sub(thread_count);
        balance.record_round(before, after, thread_count, other_thread_count);
        status
    }

    /// Guides the neighbourhoods by a solution of the root, and dives from it if that is due.
    fn use_relaxation(
        &mut self,
        context: &mut ThreadContext,
        (relaxation, values, duals): (&Problem, Vec<f64>, Vec<f64>),
        round_count: usize,
    ) {
        self.improvement.set_guide(Guide::new(relaxation, values.clone(), &duals).into());
        if self.diver.is_dive_due(context, round_count) {
            let thread_count = self.borrow_threads(context, usize::MAX, Activity::Heuristics);
            let borrow_threads = |count: usize| {
                self.loan.borrow_threads(count.min(thread_count), Activity::Heuristics)
            };
            self.diver.dive_from_relaxation(context, (relaxation, values, duals), &borrow_threads);
        }
    }

    /// Returns how many threads the first-order solver may run, at most `requested_count` or 1.
    fn borrow_threads(
        &self,
        context: &ThreadContext,
        requested_count: usize,
        activity: Activity,
    ) -> usize {
        context.set_activity(activity);
        let available_count = requested_count.min(self.thread_count);
        let useful_count = choose_solver_thread_count(&self.presolved.problem, available_count);
        self.loan.borrow_threads(useful_count, activity)
    }

    /// Gives the point its turn where no other thread works on it.
    fn improve_until(&self, context: &mut ThreadContext, deadline: Instant) {
        context.set_activity(Activity::Heuristics);
        while (Instant::now() < deadline || self.improvement.is_repairing())
            && self.improvement.can_run(context.shared)
            && !context.should_stop()
        {
            self.improvement.run_attempt(context, 0);
        }
    }
}

/// Returns whether the simplex root has won the race.
fn is_overtaken(shared: &Shared, root: &FirstOrderRoot) -> bool {
    let state = shared.lock_state();
    root.get_round_count() >= MIN_ROUND_COUNT
        && state.formulation.is_some()
        && state.root_bound > root.get_bound().get_value()
}
