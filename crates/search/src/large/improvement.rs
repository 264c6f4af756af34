//! Runs large neighbourhood search on one working point, which all threads of the pool share.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Instant,
};

use parking_lot::{Mutex, RwLock};
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_lns::{
    Guide, RowStructure, Strategy, StrategyTable, Subproblem, WorkingPoint, find_fusion_move,
};
use shunter_model::Problem;

use super::{
    ClusterLink,
    exchange::Exchange,
    neighbourhood::{Neighbourhood, solve_sub_mip},
    repair::Repair,
};
use crate::pool::{Heuristic, Shared, ThreadContext};

/// From this many matrix entries on, selecting a neighbourhood takes longer than copying the point.
const MIN_SNAPSHOT_SIZE: usize = 8000;
/// A point that violates more than this share of the rows is not worth a repair.
const MAX_VIOLATED_SHARE: f64 = 0.3;
/// An infeasible point replaces a feasible one if it is cheaper by this share, which pays its repair.
const REPAIR_MARGIN: f64 = 0.005;

pub(crate) struct Improvement {
    problem: Problem,
    point: RwLock<Option<WorkingPoint>>,
    guide: Mutex<Option<Arc<Guide>>>,
    structure: RowStructure,
    strategies: Mutex<StrategyTable>,
    pub link: Arc<ClusterLink>,
    exchange: Exchange,
    has_point: AtomicBool,
    is_point_announced: AtomicBool,
    pub(super) repair: Repair,
    /// The attempts since the last one that gained.
    futile_count: AtomicU32,
    largest_cost: f64,
}

impl Improvement {
    pub fn new(problem: &Problem, link: Arc<ClusterLink>) -> Self {
        let structure = RowStructure::new(problem);
        Self {
            problem: problem.clone(),
            point: RwLock::default(),
            guide: Mutex::default(),
            strategies: Mutex::new(StrategyTable::new(&structure)),
            structure,
            exchange: Exchange::new(problem, link.clone()),
            link,
            has_point: AtomicBool::new(false),
            is_point_announced: AtomicBool::new(false),
            repair: Repair::default(),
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
        self.has_point.load(Relaxed) || self.exchange.has_new_incumbent(shared)
    }

    pub fn get_futile_count(&self) -> u32 {
        self.futile_count.load(Relaxed)
    }

    /// Returns whether the working point violates a row.
    pub fn is_repairing(&self) -> bool {
        self.point.read().as_ref().is_some_and(|point| point.violated_row_count() > 0)
    }

    /// Continues from `values`, feasible or not, if they are cheaper than the working point, and
    /// otherwise takes their good parts. Returns whether the working point changed.
    pub fn offer_point(&self, values: Vec<f64>) -> bool {
        self.guide
            .lock()
            .get_or_insert_with(|| Guide::from_point(&self.problem, values.clone()).into());
        let mut other = WorkingPoint::new(&self.problem, values);
        let (objective, violated_row_count) = (other.get_objective(), other.violated_row_count());
        tracing::debug!(objective, violated_row_count, "offered point");
        if violated_row_count as f64 > MAX_VIOLATED_SHARE * self.problem.row_count() as f64 {
            return false;
        }
        if self.fuse_point(&mut other) {
            return true;
        }
        let mut point = self.point.write();
        self.has_point.store(true, Relaxed);
        match &mut *point {
            Some(point) => point.merge_point(other),
            empty => empty.replace(other).is_none(),
        }
    }

    /// Lets the cheaper feasible one of the working point and `other` take what improves it from the
    /// second. Returns whether the working point gained.
    fn fuse_point(&self, other: &mut WorkingPoint) -> bool {
        let guard = self.point.read();
        let Some(point) = guard.as_ref().filter(|point| point.violated_row_count() == 0) else {
            return false;
        };
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(other.get_objective().to_bits());
        if other.violated_row_count() == 0 && other.get_objective() < point.get_objective() {
            other.apply_move(&find_fusion_move(other, point.get_values(), random));
            return false;
        }
        let margin = REPAIR_MARGIN * point.get_objective().abs();
        if other.get_objective() < point.get_objective() - margin {
            return false;
        }
        let step = find_fusion_move(point, other.get_values(), random);
        drop(guard);
        self.point.write().as_mut().and_then(|point| point.apply_move(&step)).is_some()
    }

    /// As [`Self::offer_point`], but a costlier point first gets the time to catch up.
    pub fn offer_challenger(&self, context: &mut ThreadContext, values: Vec<f64>) {
        let shared = context.shared;
        if shared.lock_state().incumbent_objective.is_none() || !self.has_point.load(Relaxed) {
            self.offer_point(values);
            return;
        }
        let mut challenger = WorkingPoint::new(&self.problem, values);
        let (objective, violated_row_count) =
            (challenger.get_objective(), challenger.violated_row_count());
        tracing::debug!(objective, violated_row_count, "offered challenger");
        self.fuse_point(&mut challenger);
        self.exchange_solutions(context);
        self.repair.reset_counts();
        self.exchange.start_trial(shared, &self.point, challenger);
    }

    pub fn is_on_trial(&self) -> bool {
        self.exchange.is_on_trial()
    }

    /// Absorbs a newer incumbent from elsewhere, and passes on what the point has gained.
    pub fn exchange_solutions(&self, context: &mut ThreadContext) {
        if self.is_repairing() && self.repair.is_hopeless() {
            self.drop_point();
        }
        let create_point = |values| _ = self.offer_point(values);
        if !self.exchange.exchange_solutions(context, &self.point, create_point) {
            self.drop_point();
        }
    }

    /// Says that a point is on its way, so that no quick dive has to produce one.
    pub fn announce_point(&self) {
        self.is_point_announced.store(true, Relaxed);
    }

    pub fn is_point_expected(&self, shared: &Shared) -> bool {
        self.is_point_announced.load(Relaxed) || self.can_run(shared)
    }

    pub fn has_feasible_point(&self) -> bool {
        self.point.read().as_ref().is_some_and(|point| point.violated_row_count() == 0)
    }

    /// Drops an infeasible point while there is no incumbent, so that the next offer replaces it.
    pub fn abandon_repair(&self, shared: &Shared) {
        if self.is_repairing() && shared.lock_state().incumbent_objective.is_none() {
            self.drop_point();
        }
    }

    /// Makes the search start again from the incumbent.
    fn drop_point(&self) {
        tracing::debug!("dropped the working point");
        *self.point.write() = None;
        self.exchange.forget_incumbent();
        self.has_point.store(false, Relaxed);
        self.repair.reset_counts();
    }

    /// Returns `None` if there is no point to search around.
    fn search_neighbourhood(&self, context: &mut ThreadContext) -> Option<()> {
        let guide = self.guide.lock().clone()?;
        let guard = self.point.read();
        if guard.as_ref()?.violated_row_count() > 0 {
            let attempt =
                self.repair.plan_attempt(context, guard.as_ref()?, &guide, &self.structure);
            let subproblem = Subproblem::new(
                guard.as_ref()?,
                attempt.columns,
                attempt.penalty_factor * self.largest_cost,
            );
            drop(guard);
            let values = solve_sub_mip(context, &subproblem, attempt.size, self.get_min_gain());
            let outcome = values.and_then(|values| self.apply_solution(&subproblem, &values));
            tracing::trace!(size = attempt.size, ?outcome, "repair");
            self.repair.record_attempt(
                attempt.turn,
                outcome.is_some_and(|(_, is_repairing)| is_repairing),
            );
            return Some(());
        }
        let strategy = self.strategies.lock().choose_strategy(&mut context.random);
        let (start, start_work) = (Instant::now(), context.get_work());
        let mut select = |point: &WorkingPoint| {
            Neighbourhood::select(context, point, &guide, &self.structure, strategy)
        };
        // A writer that waits for a long selection would block all other readers too.
        let neighbourhood = if strategy.region.size >= MIN_SNAPSHOT_SIZE {
            let snapshot = guard.as_ref()?.create_snapshot();
            drop(guard);
            select(&snapshot)
        } else {
            let neighbourhood = select(guard.as_ref()?);
            drop(guard);
            neighbourhood
        };
        let step = neighbourhood.find_move(context, self.get_min_gain(), &self.point, |context| {
            if self.link.has_peers() {
                self.exchange_solutions(context);
            }
        });
        let gain = step.and_then(|step| self.point.write().as_mut()?.apply_move(&step));
        match gain {
            Some(_) => self.futile_count.store(0, Relaxed),
            None => _ = self.futile_count.fetch_add(1, Relaxed),
        }
        let (gain, seconds) = (gain.unwrap_or(0.0).max(0.0), start.elapsed().as_secs_f64());
        context.add_work((1e6 * seconds - (context.get_work() - start_work)).max(0.0));
        let Strategy { region, method, .. } = strategy;
        tracing::trace!(?region, ?method, gain, seconds, "neighbourhood");
        let mut strategies = self.strategies.lock();
        strategies.record_attempt(strategy, gain, seconds);
        match self.exchange.is_on_trial() {
            // The gains of a fresh point say nothing about the incumbent.
            true => _ = strategies.take_usage(),
            false => self.link.exchange_usage(&mut strategies),
        }
        Some(())
    }

    /// Returns the gain, and whether fewer rows are violated, unless the point refuses the move.
    fn apply_solution(&self, subproblem: &Subproblem, values: &[f64]) -> Option<(f64, bool)> {
        let mut guard = self.point.write();
        let point = guard.as_mut()?;
        let violated_row_count = point.violated_row_count();
        let gain = point.apply_move(&subproblem.convert_to_move(values))?;
        Some((gain, point.violated_row_count() < violated_row_count))
    }

    fn get_min_gain(&self) -> f64 {
        1e-5 * self.largest_cost.min(100.0)
    }
}

impl Heuristic for Improvement {
    fn get_name(&self) -> &'static str {
        "large neighbourhood search"
    }

    fn is_applicable(&self, has_solution: bool) -> bool {
        has_solution || self.has_point.load(Relaxed)
    }

    fn run_attempt(&self, context: &mut ThreadContext, _call_index: u64) {
        if self.search_neighbourhood(context).is_none() || self.exchange.is_due() {
            self.exchange_solutions(context);
        }
    }
}
