//! Turns a partial, stale or infeasible start solution into an incumbent.

use std::{
    cell::Cell,
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use rand::Rng;
use shunter_acceptance::accept_solution;
use shunter_engine::Submission;
use shunter_task::{Solution, StartPlan, SubMip, TaskKind, run_as_start_repair};

use crate::{
    SearchEvent, StartOutcome,
    completion::get_negligible_gap,
    domain::Domain,
    heuristics::fixing::try_fix_columns,
    pool::{Heuristic, Shared, ThreadContext},
    sources,
    sub_mip::SubMipSearch,
};

/// The probability that a zero and a nonzero start value are kept, for each attempt of a pass.
const KEEP_PROBABILITIES: [(f64, f64); 5] =
    [(1.0, 1.0), (0.0, 1.0), (0.0, 0.9), (0.0, 0.7), (0.0, 0.4)];
const ATTEMPT_COUNT: usize = 5 * KEEP_PROBABILITIES.len();
/// The work limit of an attempt in the first pass, as a constant and for each matrix entry.
const FIRST_WORK_LIMIT: (f64, f64) = (2e4, 5.0);
const WORK_LIMIT_GROWTH: f64 = 3.0;
/// A pool with fewer threads runs all attempts but the first as a heuristic beside its tree.
const MIN_SPARING_THREAD_COUNT: usize = 3;

thread_local! {
    /// The last solution that this thread has submitted for a start. The report of the outcome takes it.
    static START_SOLUTION: Cell<Option<Solution>> = const { Cell::new(None) };
}

pub(crate) fn record_start_solution(solution: Solution) {
    START_SOLUTION.set(Some(solution));
}

#[derive(Default)]
pub(crate) struct PendingStarts {
    /// The starts that the pool has got.
    total_count: usize,
    /// The kind of task that repairs each start without an outcome, by its index.
    kinds: BTreeMap<usize, TaskKind>,
    /// Those of the registered [`RepairHeuristic`].
    repairs: Vec<Arc<StartRepair>>,
}

/// Reports the outcome of one start. A thread is reserved until each start has one.
struct StartReporter {
    shared: Weak<Shared>,
    start_index: usize,
    outcome: Mutex<Option<StartOutcome>>,
}

impl StartReporter {
    fn is_pending(&self) -> bool {
        self.outcome.lock().is_none()
    }

    /// The first outcome counts, but a repair that ends later corrects `Ignored`.
    /// Call it on the thread that has submitted the solution.
    fn report_outcome(&self, outcome: StartOutcome) {
        let solution = START_SOLUTION.take().filter(|_| outcome != StartOutcome::Ignored);
        let Some(shared) = self.shared.upgrade() else { return };
        let reported = &mut *self.outcome.lock();
        match (*reported, outcome) {
            (None, _) => self.reserve_thread(&shared, None),
            (Some(StartOutcome::Ignored), StartOutcome::Repaired) => {}
            (Some(_), _) => return,
        }
        *reported = Some(outcome);
        let start_index = self.start_index;
        shared.emit_event(SearchEvent::StartSolutionProcessed { start_index, outcome, solution });
    }

    fn reserve_thread(&self, shared: &Shared, kind: Option<TaskKind>) {
        let kinds = &mut shared.starts.lock().kinds;
        match kind {
            Some(kind) => kinds.insert(self.start_index, kind),
            None => kinds.remove(&self.start_index),
        };
        shared.job.iter().for_each(|job| job.set_start_kind(kinds.values().next_back().copied()));
    }

    fn select_start(&self, shared: &Shared) {
        shared.emit_event(SearchEvent::StartSelected { start_index: self.start_index });
    }

    fn submit_solution(&self, shared: &Shared, values: Vec<f64>) -> Submission {
        self.select_start(shared);
        run_as_start_repair(|| shared.submit_original_solution(values))
    }
}

/// Computes nothing on the calling thread. [`SearchEvent::StartSolutionProcessed`] follows.
pub(crate) fn enqueue_start_solution(shared: &Arc<Shared>, values: Vec<Option<f64>>) {
    let start_index = {
        let starts = &mut shared.starts.lock();
        starts.total_count += 1;
        starts.total_count - 1
    };
    let reporter = Arc::new(StartReporter {
        shared: Arc::downgrade(shared),
        start_index,
        outcome: Mutex::default(),
    });
    if sources::is_large(&shared.original) && !shared.lock_state().synchronization.awaits_start {
        // The re-solve of a complete start can take minutes, and a job could wait for the simplex root.
        return shared.spawn_background(move |shared| {
            if let Some(values) = try_accept_or_offer(shared, values, &reporter) {
                reporter.reserve_thread(shared, Some(TaskKind::Tree));
                let job =
                    move |context: &mut ThreadContext| repair_start(context, values, reporter);
                shared.update_state(|state| state.jobs.push_front(Box::new(job)));
            }
        });
    }
    reporter.reserve_thread(shared, Some(TaskKind::Tree));
    let job = move |context: &mut ThreadContext| {
        if let Some(values) = try_accept_or_offer(context.shared, values, &reporter) {
            repair_start(context, values, reporter);
        }
    };
    shared.update_state(|state| {
        state.jobs.push_front(Box::new(job));
        state.synchronization.awaits_start = false;
    });
}

/// Returns `values` if they need [`repair_start`].
fn try_accept_or_offer(
    shared: &Arc<Shared>,
    values: Vec<Option<f64>>,
    reporter: &Arc<StartReporter>,
) -> Option<Vec<Option<f64>>> {
    let Some(outcome) = decide_outcome(shared, &values, reporter) else {
        return offer_to_construction(shared, values, reporter.clone());
    };
    reporter.report_outcome(outcome);
    None
}

fn repair_start(
    context: &mut ThreadContext,
    values: Vec<Option<f64>>,
    reporter: Arc<StartReporter>,
) {
    let (shared, start_index) = (context.shared, reporter.start_index);
    let (attempt_count, finished_count) = (0.into(), 0.into());
    let repair = Arc::new(StartRepair { values, attempt_count, finished_count, reporter });
    repair.run_attempt(context);
    if repair.reporter.is_pending() {
        shared.emit_event(SearchEvent::StartDeferred { start_index });
    }
    if shared.thread_count >= MIN_SPARING_THREAD_COUNT {
        continue_repair(context, repair.clone(), ATTEMPT_COUNT - 1);
    }
    shared.update_state(|state| {
        let PendingStarts { kinds, repairs, .. } = &mut *shared.starts.lock();
        repairs.push(repair);
        repairs.retain(|repair| kinds.contains_key(&repair.reporter.start_index));
        state.heuristics.register_heuristic(Arc::new(RepairHeuristic(repairs.clone())));
    });
}

/// Runs `attempt_count` attempts. While another start is pending, each one is a job behind the waiting ones.
fn continue_repair(context: &mut ThreadContext, repair: Arc<StartRepair>, attempt_count: usize) {
    let shared = context.shared;
    for remaining_count in (0..attempt_count).rev() {
        repair.run_attempt(context);
        if repair.reporter.is_pending() && shared.starts.lock().kinds.len() > 1 {
            let job = move |context: &mut ThreadContext| {
                continue_repair(context, repair, remaining_count)
            };
            return shared.update_state(|state| state.jobs.push_back(Box::new(job)));
        }
    }
}

/// Returns `None` if the start needs a repair.
fn decide_outcome(
    shared: &Shared,
    values: &[Option<f64>],
    reporter: &StartReporter,
) -> Option<StartOutcome> {
    if values.len() != shared.original.column_count() {
        return Some(StartOutcome::Ignored);
    }
    let mut values = values.iter().copied().collect::<Option<Vec<_>>>()?;
    let given_objective = accept_solution(&shared.original, &mut values);
    let Submission::Feasible { objective } = reporter.submit_solution(shared, values) else {
        return None;
    };
    let is_confirmed =
        given_objective.is_ok_and(|given| objective <= given + get_negligible_gap(given));
    Some(if is_confirmed { StartOutcome::Accepted } else { StartOutcome::Repaired })
}

/// Gives the start of a large problem to the construction, because a job of the tree could wait for the
/// simplex root. Returns `values` if they need [`repair_start`] instead.
fn offer_to_construction(
    shared: &Arc<Shared>,
    values: Vec<Option<f64>>,
    reporter: Arc<StartReporter>,
) -> Option<Vec<Option<f64>>> {
    let problem = shared.prepared.get_problem();
    let is_large = sources::is_large(problem);
    let Some(job) =
        shared.job.as_ref().filter(|_| is_large && shared.lock_state().sources.is_some())
    else {
        return Some(values);
    };
    let get_value = |value: &Option<f64>| value.filter(|value| value.is_finite()).unwrap_or(0.0);
    let values = shared.prepared.reduce_solution(&Vec::from_iter(values.iter().map(get_value)));
    reporter.reserve_thread(shared, Some(TaskKind::Construct));
    reporter.select_start(shared);
    let on_end = Arc::new(move |is_repaired| {
        reporter.report_outcome(match is_repaired {
            true => StartOutcome::Repaired,
            false => StartOutcome::Ignored,
        })
    });
    job.offer_start(StartPlan::new(values, on_end));
    None
}

/// Runs the attempts of all pending repairs in round-robin order. A pool has one heuristic of each name.
struct RepairHeuristic(Vec<Arc<StartRepair>>);

impl Heuristic for RepairHeuristic {
    fn get_name(&self) -> &'static str {
        "start repair"
    }

    fn is_applicable(&self, _has_solution: bool) -> bool {
        self.0.iter().any(|repair| repair.reporter.is_pending())
    }

    fn get_weight(&self, _has_solution: bool) -> f64 {
        20.0
    }

    fn get_share_factor(&self) -> f64 {
        if self.is_applicable(true) { 5.0 } else { 1.0 }
    }

    fn run_attempt(&self, context: &mut ThreadContext, call_index: u64) {
        let pending = Vec::from_iter(self.0.iter().filter(|repair| repair.reporter.is_pending()));
        if let Some(index) = (call_index as usize).checked_rem(pending.len()) {
            pending[index].run_attempt(context);
        }
    }
}

/// Solves sub-MIPs around the start. They are on the original problem, because presolve may have
/// removed the start.
struct StartRepair {
    values: Vec<Option<f64>>,
    attempt_count: AtomicUsize,
    /// The attempts that no stop request has interrupted.
    finished_count: AtomicUsize,
    reporter: Arc<StartReporter>,
}

impl StartRepair {
    fn run_attempt(&self, context: &mut ThreadContext) {
        if !self.reporter.is_pending() || context.should_stop() {
            return;
        }
        // Further attempts replace the interrupted ones.
        let (shared, index) =
            (context.shared, self.attempt_count.fetch_add(1, Relaxed) % ATTEMPT_COUNT);
        let mut domain = Domain::new(&shared.original);
        if domain.propagate().is_ok() {
            let (pass, step) = (index / KEEP_PROBABILITIES.len(), index % KEEP_PROBABILITIES.len());
            self.fix_values(context, &mut domain, KEEP_PROBABILITIES[step]);
            let size = shared.original.nonzero_count() as f64;
            let first_limit = FIRST_WORK_LIMIT.0 + FIRST_WORK_LIMIT.1 * size;
            self.complete_solution(
                context,
                &domain,
                first_limit * WORK_LIMIT_GROWTH.powi(pass as i32),
            );
        }
        if !context.should_stop() && self.finished_count.fetch_add(1, Relaxed) + 1 >= ATTEMPT_COUNT
        {
            self.reporter.report_outcome(StartOutcome::Ignored);
        }
    }

    /// Fixes the integer columns that do not conflict, the nonzero ones first.
    fn fix_values(
        &self,
        context: &mut ThreadContext,
        domain: &mut Domain,
        (zero_probability, nonzero_probability): (f64, f64),
    ) {
        let (problem, mut fixings) = (&context.shared.original, Vec::new());
        for (is_zero, probability) in [(false, nonzero_probability), (true, zero_probability)] {
            for (column, value) in self.values.iter().enumerate() {
                if let Some(value) = value.filter(|value| value.is_finite()).map(f64::round)
                    && problem.is_integer[column]
                    && (value == 0.0) == is_zero
                    && context.random.random_bool(probability)
                {
                    fixings.push((column, value));
                }
            }
        }
        try_fix_columns(domain, fixings, &|| context.should_stop());
    }

    /// Any feasible point of `domain` repairs the start, better than the incumbent or not. The outcome of a
    /// worse one waits for the end of the search, whose last solution may tie the incumbent.
    fn complete_solution(&self, context: &mut ThreadContext, domain: &Domain, work_limit: f64) {
        let (shared, reporter) = (context.shared.clone(), self.reporter.clone());
        let (lower, upper) = domain.get_integer_bounds();
        let sub_mip = SubMip::new(&context.shared.original, work_limit);
        let sub_mip = SubMip { lower: &lower, upper: &upper, ..sub_mip };
        let is_repaired = Arc::new(AtomicBool::new(false));
        let repaired_flag = is_repaired.clone();
        SubMipSearch { is_exact: true, ..sub_mip.into() }.solve(context, move |values| {
            repaired_flag.store(true, Relaxed);
            if let Submission::Feasible { objective } =
                reporter.submit_solution(&shared, values.to_vec())
                && shared.lock_state().incumbent_objective.is_none_or(|best| objective <= best)
            {
                reporter.report_outcome(StartOutcome::Repaired);
            }
        });
        if is_repaired.load(Relaxed) {
            self.reporter.report_outcome(StartOutcome::Repaired);
        }
    }
}
