//! Runs large neighbourhood search on one working point, which all threads of the pool share.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::{Mutex, RwLock};
use rand::Rng;
use shunter_engine::Submission;
use shunter_heuristics::BudgetSearch;
use shunter_lns::{
    ClassSet, Guide, Region, RowStructure, StrategyTable, Subproblem, WorkingPoint, get_work_limit,
    select_columns,
};
use shunter_model::Problem;

use super::dive::is_narrow;
use crate::{
    StartOutcome,
    domain::Domain,
    pool::{Heuristic, Shared, ThreadContext},
    sub_mip::{SubMip, SubMipEnd},
};

/// The least time between two exchanges of solutions, for each matrix entry of the problem.
const EXCHANGE_INTERVAL_PER_NONZERO: Duration = Duration::from_nanos(100);
const LOCAL_SEARCH_WORK_PER_NONZERO: u64 = 2000;
const REPAIR_SIZE: usize = 1000;
/// The repair of a point is abandoned after this many failed attempts in a row on each thread.
const REPAIR_FAILURE_LIMIT: u32 = 60;
/// From this level on, one repair at a time also frees all continuous and wide integer columns.
const GLOBAL_REPAIR_LEVEL: u32 = 4;
const GLOBAL_REPAIR_SIZE: usize = 100_000;
/// A point that violates more than this share of the rows is not worth a repair.
const MAX_VIOLATED_SHARE: f64 = 0.3;

pub(crate) struct Improvement {
    problem: Problem,
    point: RwLock<Option<WorkingPoint>>,
    guide: Mutex<Option<Arc<Guide>>>,
    structure: RowStructure,
    strategies: Mutex<StrategyTable>,
    /// The objective of the latest incumbent that the point has produced or absorbed.
    known_objective: Mutex<f64>,
    next_exchange: Mutex<Instant>,
    global_repair: Mutex<()>,
    has_point: AtomicBool,
    repair_failure_count: AtomicU32,
    /// The attempts since the last one that gained.
    futile_count: AtomicU32,
    largest_cost: f64,
}

impl Improvement {
    pub fn new(problem: &Problem) -> Self {
        let structure = RowStructure::new(problem);
        Self {
            problem: problem.clone(),
            point: RwLock::default(),
            guide: Mutex::default(),
            strategies: Mutex::new(StrategyTable::new(&structure)),
            structure,
            known_objective: Mutex::new(f64::INFINITY),
            next_exchange: Mutex::new(Instant::now()),
            global_repair: Mutex::default(),
            has_point: AtomicBool::new(false),
            repair_failure_count: AtomicU32::new(0),
            futile_count: AtomicU32::new(0),
            largest_cost: problem
                .objective
                .iter()
                .fold(1.0, |largest, cost| cost.abs().max(largest)),
        }
    }

    pub fn set_guide(&self, guide: Arc<Guide>) {
        *self.guide.lock() = Some(guide);
    }

    pub fn can_run(&self, shared: &Shared) -> bool {
        let is_new = |known: f64| {
            shared.lock_state().best_solution.as_ref().is_some_and(|best| best.objective < known)
        };
        self.has_point.load(Relaxed) || is_new(*self.known_objective.lock())
    }

    pub fn get_futile_count(&self) -> u32 {
        self.futile_count.load(Relaxed)
    }

    /// Returns whether the working point violates a row.
    pub fn is_repairing(&self) -> bool {
        self.point.read().as_ref().is_some_and(|point| point.violated_row_count() > 0)
    }

    /// Continues from `values`, feasible or not, if they are cheaper than the working point.
    /// Returns whether it did.
    pub fn offer_point(&self, values: Vec<f64>) -> bool {
        self.guide
            .lock()
            .get_or_insert_with(|| Guide::from_point(&self.problem, values.clone()).into());
        let other = WorkingPoint::new(&self.problem, values);
        let (objective, violated_row_count) = (other.get_objective(), other.violated_row_count());
        tracing::debug!(objective, violated_row_count, "offered point");
        if violated_row_count as f64 > MAX_VIOLATED_SHARE * self.problem.row_count() as f64 {
            return false;
        }
        let mut point = self.point.write();
        self.has_point.store(true, Relaxed);
        match &mut *point {
            Some(point) => point.merge_point(other),
            empty => empty.replace(other).is_none(),
        }
    }

    /// Absorbs a newer incumbent from elsewhere, and submits the point if it is better still.
    /// Only one thread does so at a time, because both take time in the size of the model.
    pub fn exchange_solutions(&self, context: &mut ThreadContext) {
        let Some(mut known_objective) = self.known_objective.try_lock() else { return };
        let shared = context.shared;
        if self.repair_failure_count.load(Relaxed)
            > REPAIR_FAILURE_LIMIT * shared.thread_count as u32
        {
            self.drop_point(&mut known_objective);
        }
        let incumbent = shared.lock_state().best_solution.clone();
        if let Some(incumbent) = incumbent.filter(|best| best.objective < *known_objective) {
            *known_objective = incumbent.objective;
            self.offer_point(shared.prepared.reduce_solution(&incumbent.values));
        }
        let values = (self.point.read().as_ref())
            .filter(|point| point.violated_row_count() == 0 && is_of_interest(shared, point))
            .map(|point| point.get_values().to_vec());
        let Some(values) = values else { return };
        context.add_work(0.003 * self.problem.nonzero_count() as f64);
        context.columns = None;
        match context.create_solution_sink()(&values) {
            Submission::Feasible { objective } => *known_objective = known_objective.min(objective),
            Submission::Rejected => self.drop_point(&mut known_objective),
        }
    }

    /// Makes a start solution in the original columns the working point, and repairs it together
    /// with the idle threads. An undecided column starts at 0.
    pub fn repair_start(
        &self,
        context: &mut ThreadContext,
        values: &[Option<f64>],
    ) -> StartOutcome {
        let get_value =
            |value: &Option<f64>| value.filter(|value| value.is_finite()).unwrap_or(0.0);
        let values: Vec<_> = values.iter().map(get_value).collect();
        let is_adopted = self.offer_point(context.shared.prepared.reduce_solution(&values));
        while is_adopted && self.is_repairing() && !context.should_stop() {
            self.run_attempt(context, 0);
        }
        self.exchange_solutions(context);
        let is_repaired = is_adopted && self.has_point.load(Relaxed) && !self.is_repairing();
        if is_repaired { StartOutcome::Repaired } else { StartOutcome::Ignored }
    }

    fn is_exchange_due(&self) -> bool {
        let (mut next_exchange, now) = (self.next_exchange.lock(), Instant::now());
        let is_due = now >= *next_exchange;
        if is_due {
            *next_exchange =
                now + EXCHANGE_INTERVAL_PER_NONZERO * self.problem.nonzero_count() as u32;
        }
        is_due
    }

    /// Makes the search start again from the incumbent.
    fn drop_point(&self, known_objective: &mut f64) {
        tracing::debug!("dropped the working point");
        (*self.point.write(), *known_objective) = (None, f64::INFINITY);
        self.has_point.store(false, Relaxed);
        self.repair_failure_count.store(0, Relaxed);
    }

    fn search_neighbourhood(&self, context: &mut ThreadContext) -> Option<()> {
        let guide = self.guide.lock().clone()?;
        let strategy = self.strategies.lock().choose_strategy(&mut context.random);
        let (start_work, guard) = (context.get_work(), self.point.read());
        let point = guard.as_ref()?;
        let violated_row_count = point.violated_row_count();
        let is_repairing = violated_row_count > 0;
        // A repair that keeps failing gets larger neighbourhoods and a higher penalty.
        let failure_count =
            self.repair_failure_count.load(Relaxed) / context.shared.thread_count as u32;
        let repair_level = context.random.random_range(0..=(1 + failure_count / 2).min(8));
        let size = if is_repairing { REPAIR_SIZE << repair_level } else { strategy.region.size };
        let penalty = self.largest_cost * f64::from(2 << repair_level);
        let classes = if is_repairing { ClassSet::ALL } else { strategy.region.classes };
        let uses_local_search = strategy.uses_local_search && !is_repairing;
        let region = Region { size, classes, ..strategy.region };
        let mut columns =
            select_columns(point, &guide, &self.structure, region, &mut context.random);
        // Surplus and shortage in a network can lie further apart than any neighbourhood reaches.
        let global_repair = self
            .global_repair
            .try_lock()
            .filter(|_| is_repairing && repair_level >= GLOBAL_REPAIR_LEVEL);
        if global_repair.is_some() {
            let is_wide = |&column: &u32| !is_narrow(&self.problem, column as usize);
            columns.extend((0..self.problem.column_count() as u32).filter(is_wide));
            columns.sort_unstable();
            columns.dedup();
        }
        let size = size + global_repair.as_ref().map_or(0, |_| GLOBAL_REPAIR_SIZE);
        let subproblem = Subproblem::new(point, columns, penalty);
        drop(guard);
        context.add_work(size as f64);
        let (best_values, end) = match uses_local_search {
            true => (self.search_locally(context, &subproblem), SubMipEnd::Exhausted),
            false => self.solve_subproblem(context, &subproblem, size),
        };
        let step = best_values.map(|values| subproblem.convert_to_move(&values));
        let gain = step.and_then(|step| self.point.write().as_mut()?.apply_move(&step));
        let counter = if is_repairing { &self.repair_failure_count } else { &self.futile_count };
        match gain {
            Some(_) => counter.store(0, Relaxed),
            None => _ = counter.fetch_add(1, Relaxed),
        }
        let (work, is_exhausted) = (context.get_work() - start_work, end == SubMipEnd::Exhausted);
        let column_count = subproblem.problem.column_count();
        tracing::trace!(shape = ?region.shape, ?classes, uses_local_search, size, column_count, violated_row_count, gain, work, is_exhausted, "neighbourhood");
        if !is_repairing && !context.should_stop() {
            self.strategies.lock().record_attempt(strategy, gain.unwrap_or(0.0), work);
        }
        Some(())
    }

    fn get_min_gain(&self) -> f64 {
        1e-5 * self.largest_cost.min(100.0)
    }

    fn search_locally(
        &self,
        context: &mut ThreadContext,
        subproblem: &Subproblem,
    ) -> Option<Vec<f64>> {
        let problem = &subproblem.problem;
        let mut domain = Domain::new(problem);
        domain.propagate().ok()?;
        let (lower, upper) = domain.get_integer_bounds();
        let mut search = BudgetSearch::new(
            problem,
            (&lower, &upper),
            &subproblem.start_values,
            context.random.random(),
        );
        let stall_work = LOCAL_SEARCH_WORK_PER_NONZERO * problem.nonzero_count() as u64;
        let values =
            search.improve_point(self.get_min_gain(), stall_work, &|| context.should_stop());
        context.add_work(0.003 * search.get_work() as f64);
        values
    }

    fn solve_subproblem(
        &self,
        context: &mut ThreadContext,
        subproblem: &Subproblem,
        size: usize,
    ) -> (Option<Vec<f64>>, SubMipEnd) {
        let problem = &subproblem.problem;
        let start = Some(&subproblem.start_values[..])
            .filter(|start| start.len() == problem.column_count());
        let work_limit = get_work_limit(size);
        let deadline = Some(Instant::now() + Duration::from_micros(2 * work_limit as u64));
        let bounds = (&problem.column_lower[..], &problem.column_upper[..]);
        let threshold = -self.get_min_gain();
        let sub_mip = SubMip {
            threshold,
            start,
            deadline,
            ..SubMip::new(context, problem, bounds, work_limit)
        };
        super::solve_for_best(context, &sub_mip)
    }
}

fn is_of_interest(shared: &Shared, point: &WorkingPoint) -> bool {
    let objective = point.get_objective();
    shared
        .lock_state()
        .incumbent_objective
        .is_none_or(|best| objective < best - 1e-9 * best.abs() - 1e-6)
}

impl Heuristic for Improvement {
    fn get_name(&self) -> &'static str {
        "large neighbourhood search"
    }

    fn is_applicable(&self, has_solution: bool) -> bool {
        has_solution || self.has_point.load(Relaxed)
    }

    fn run_attempt(&self, context: &mut ThreadContext, _call_index: u64) {
        if self.search_neighbourhood(context).is_none() || self.is_exchange_due() {
            self.exchange_solutions(context);
        }
    }
}
