//! Makes a good plan with a few violations feasible, at the least cost that the neighbourhoods find.
//!
//! The plan is a solution of a problem that charges for its violations, so all threads improve it like any
//! lineage. Sub-MIPs remove the violations of ordinary rows, and chains those that have to travel. Neither
//! minds the budgets, such as fleets: their prices then rise until the search has saved the excess
//! wherever that is cheapest. That takes a while, so meanwhile chains make the plan feasible at any cost,
//! if the incumbent is far worse (`journal/plan-repair.md`).

mod stage;
#[cfg(test)]
mod tests;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use arc_swap::ArcSwapOption;
use crossbeam_queue::SegQueue;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use shunter_clock::Instant;
use shunter_construct::find_feasible_point;
use shunter_first_order::find_all_budgets;
use shunter_lns::{ElasticRows, Move, WorkingPoint, find_fusion_move};
use shunter_model::Problem;
use shunter_task::{Job, Solution, Submission, TaskContext, TaskKind};

use self::stage::Stage;
use crate::region_context::RegionContext;

/// The prices double after this thread time without progress, for each matrix entry and for each thread.
const STAGE_TIME_PER_NONZERO: Duration = Duration::from_micros(8);
const STAGE_TIME_PER_THREAD: Duration = Duration::from_millis(600);
/// After this many doublings, the chains take the budgets too.
const MAX_LEVEL: i32 = 4;
/// The chains start after this many stage times at the latest, and may take as long again.
const ROW_STAGE_COUNT: u32 = 3;
/// A violation is expected to cost this share of its price, which is about one typical cost for an ordinary row.
const REPAIR_COST_SHARE: f64 = 0.05;
/// Sub-MIPs of this size surround a sample of the columns that the repair has changed.
const POLISHING_SIZE: usize = 4000;
const MAX_POLISHING_COUNT: usize = 300;
/// The chains fail on one plan in three, so a plan gets this many tries.
const MAX_FAILURE_COUNT: usize = 5;
/// A plan claims threads if it is this share of the objective ahead of the incumbent,
const MIN_LEAD: f64 = 0.002;
/// and from this share on, it gets so many direct repairs, a few at a time.
const MIN_DIRECT_LEAD: f64 = 0.01;
const MAX_DIRECT_COUNT: usize = 24;
const MAX_CONCURRENT_DIRECT_COUNT: usize = 3;

/// Repairs the plans of [`Job::offer_plan`], one at a time.
pub(crate) struct PlanRepair {
    problem: Problem,
    job: Arc<Job>,
    stage: ArcSwapOption<Stage>,
    progress: Mutex<Progress>,
    /// Whether one thread is building the next stage, so that the others have nothing to do.
    is_paused: AtomicBool,
    running_count: AtomicUsize,
    /// The thread time of the attempts on this plan.
    microseconds: AtomicU64,
    polishing_seeds: SegQueue<u32>,
    /// The direct repairs of this plan that have started, and those that are running.
    direct_counts: Mutex<(usize, usize)>,
}

#[derive(Default)]
struct Progress {
    plan: Vec<f64>,
    are_rows_repaired: bool,
    failure_count: usize,
    /// The lowest total violation of the budgets, and the thread time of that or of the latest stage.
    lowest_excess: (f64, Duration),
}

impl PlanRepair {
    pub fn new(problem: &Problem, job: Arc<Job>) -> Self {
        Self {
            problem: problem.clone(),
            job,
            stage: ArcSwapOption::empty(),
            progress: Mutex::default(),
            is_paused: false.into(),
            running_count: 0.into(),
            microseconds: 0.into(),
            polishing_seeds: SegQueue::new(),
            direct_counts: Mutex::default(),
        }
    }

    /// A plan that is behind the incumbent gets one thread in eight.
    pub fn get_demand(&self) -> usize {
        let (stage, has_plan) = (self.stage.load(), self.job.has_plan());
        let is_leading = stage.as_ref().map_or(has_plan, |stage| self.has_lead(stage, MIN_LEAD));
        let share = if is_leading { Job::PLAN_SHARE } else { 0.0 };
        self.job.set_minimum_share(TaskKind::Improve, TaskKind::Improve, share);
        match *stage {
            _ if self.is_paused.load(Relaxed) => 1,
            None => usize::from(has_plan),
            Some(_) => self.job.thread_count.div_ceil(if is_leading { 1 } else { 8 }),
        }
    }

    /// Returns the share of the time that the repair may take from the search around an incumbent of `objective`.
    /// A plan may be ahead only because of its violations.
    pub fn get_time_share(&self, objective: f64) -> f64 {
        match &*self.stage.load() {
            Some(stage) if stage.lineage.get_objective() < objective => 1.0,
            Some(stage) if estimate_repaired_objective(stage) >= objective => 0.125,
            _ => 0.5,
        }
    }

    fn has_lead(&self, stage: &Stage, min_share: f64) -> bool {
        self.job.get_incumbent().is_none_or(|best| {
            stage.get_plan_objective() < best.objective - min_share * best.objective.abs()
        })
    }

    /// Runs one step. Returns false if the repair has no use for this thread.
    pub fn run_task(&self, context: &mut dyn TaskContext) -> bool {
        let is_due = self.running_count.fetch_add(1, Relaxed) < self.get_demand();
        if is_due {
            match self.stage.load_full() {
                Some(stage) if self.job.has_plan() && !self.has_lead(&stage, MIN_LEAD) => {
                    self.start_plan()
                }
                Some(stage) if self.reserve_direct_repair(&stage) => {
                    self.repair_directly(context, &stage)
                }
                Some(stage) => self.run_attempt(context, &stage),
                None => self.start_plan(),
            }
        }
        self.running_count.fetch_sub(1, Relaxed);
        is_due
    }

    fn get_stage_time(&self) -> Duration {
        STAGE_TIME_PER_NONZERO * self.problem.nonzero_count() as u32
            + STAGE_TIME_PER_THREAD * self.job.thread_count as u32
    }

    /// Replaces the current plan, if there is one.
    fn start_plan(&self) {
        let Some(mut progress) = self.progress.try_lock() else { return };
        let Some(plan) = self.job.take_plan() else { return };
        self.microseconds.store(0, Relaxed);
        self.direct_counts.lock().0 = 0;
        while self.polishing_seeds.pop().is_some() {}
        *progress = Progress { plan: plan.clone(), ..Progress::default() };
        self.replace_stage(|| Some(self.create_first_stage(plan)));
    }

    fn create_first_stage(&self, values: Vec<f64>) -> Stage {
        let point = WorkingPoint::new(&self.problem, values);
        let budgets = find_all_budgets(&self.problem, point.get_values());
        let budgets: Vec<_> = budgets.iter().map(|budget| (budget.row, budget.sign)).collect();
        Stage::new(&self.job, &self.problem, ElasticRows::new(&point, &budgets), 0)
    }

    fn replace_stage(&self, create_stage: impl FnOnce() -> Option<Stage>) {
        self.is_paused.store(true, Relaxed);
        let stage = create_stage().inspect(|stage| {
            let point = stage.lineage.get_point();
            tracing::debug!(
                level = stage.level,
                objective = stage.get_plan_objective(),
                row_count = stage.list_violations(&point, false).len(),
                excess = sum_excess(stage, &point),
                "repair stage"
            );
        });
        self.stage.store(stage.map(Arc::new));
        self.is_paused.store(false, Relaxed);
    }

    fn reserve_direct_repair(&self, stage: &Stage) -> bool {
        let max_running_count = (self.job.thread_count / 3).clamp(1, MAX_CONCURRENT_DIRECT_COUNT);
        let (started_count, running_count) = &mut *self.direct_counts.lock();
        // The other attempts get some time in between, also on one thread.
        let is_due = *started_count < MAX_DIRECT_COUNT
            && *running_count < max_running_count
            && Duration::from_micros(self.microseconds.load(Relaxed)) * MAX_DIRECT_COUNT as u32
                >= self.get_stage_time()
                    * started_count.saturating_sub(MAX_CONCURRENT_DIRECT_COUNT) as u32
            && self.has_lead(stage, MIN_DIRECT_LEAD);
        *started_count += usize::from(is_due);
        *running_count += usize::from(is_due);
        is_due
    }

    /// Submits what the chains make of the present point of `stage`, within the budgets.
    fn repair_directly(&self, context: &mut dyn TaskContext, stage: &Stage) {
        let repaired = self.repair_by_chains(context, stage, false);
        self.direct_counts.lock().1 -= 1;
        if let Some(point) = repaired {
            context.submit_solution(&point.get_values()[..stage.get_column_count()]);
        }
    }

    fn run_attempt(&self, context: &mut dyn TaskContext, stage: &Arc<Stage>) {
        let started_at = Instant::now();
        let has_open_row = stage.repair_row(context);
        if !has_open_row {
            match self.polishing_seeds.pop() {
                Some(column) => stage.search_around(context, (column, None), POLISHING_SIZE),
                None => stage.improve_point(context),
            }
        }
        self.microseconds.fetch_add(started_at.elapsed().as_micros() as u64, Relaxed);
        if let Some(mut progress) = self.progress.try_lock()
            && self.stage.load().as_ref().is_some_and(|current| Arc::ptr_eq(current, stage))
            && !context.should_stop()
        {
            self.advance_repair(context, stage, &mut progress, has_open_row);
        }
    }

    fn advance_repair(
        &self,
        context: &mut dyn TaskContext,
        stage: &Stage,
        progress: &mut Progress,
        has_open_row: bool,
    ) {
        let (point, time) =
            (stage.lineage.get_point(), Duration::from_micros(self.microseconds.load(Relaxed)));
        let excess = sum_excess(stage, &point);
        if !progress.are_rows_repaired {
            if !has_open_row
                || time > progress.lowest_excess.1 + ROW_STAGE_COUNT * self.get_stage_time()
            {
                progress.lowest_excess = (f64::INFINITY, time);
                self.replace_stage(|| self.finish_rows(context, stage, progress));
            }
        } else if !self.polishing_seeds.is_empty()
            || (0.0 < excess && excess < progress.lowest_excess.0 * (1.0 - 1e-3))
        {
            progress.lowest_excess = (excess, time);
        } else if excess == 0.0 {
            self.replace_stage(|| {
                self.submit_point(context, &point.get_values()[..stage.get_column_count()]);
                None
            });
        } else if time > progress.lowest_excess.1 + self.get_stage_time() {
            progress.lowest_excess.1 = time;
            if stage.level == MAX_LEVEL {
                return self.replace_stage(|| self.finish_rows(context, stage, progress));
            }
            let rows = ElasticRows {
                values: point.get_values().to_vec(),
                columns: stage.rows.columns.clone(),
            };
            self.replace_stage(|| {
                Some(Stage::new(&self.job, &self.problem, rows, stage.level + 1))
            });
        }
    }

    /// Returns a stage in which only budgets are violated, or after a failure one that repeats this step.
    fn finish_rows(
        &self,
        context: &mut dyn TaskContext,
        stage: &Stage,
        progress: &mut Progress,
    ) -> Option<Stage> {
        let repaired = self.repair_by_chains(context, stage, stage.level < MAX_LEVEL);
        progress.are_rows_repaired = repaired.is_some();
        progress.failure_count += usize::from(repaired.is_none() && !context.should_stop());
        let can_repeat = progress.failure_count < MAX_FAILURE_COUNT && stage.level < MAX_LEVEL;
        let point = repaired
            .or_else(|| (can_repeat || context.should_stop()).then(|| stage.lineage.get_point()))?;
        let values = &point.get_values()[..stage.get_column_count()];
        if progress.are_rows_repaired {
            let mut changes = Move::from_difference(&progress.plan, values).0;
            changes.retain(|change| self.problem.is_integer[change.0 as usize]);
            let count = changes.len().div_ceil(2).min(MAX_POLISHING_COUNT);
            changes
                .choose_multiple(context.get_random(), count)
                .for_each(|change| self.polishing_seeds.push(change.0));
        }
        let next_stage = self.create_first_stage(values.to_vec());
        // The job need not wait for the polishing.
        if progress.are_rows_repaired
            && sum_excess(&next_stage, &next_stage.lineage.get_point()) == 0.0
        {
            context.submit_solution(values);
        }
        Some(next_stage)
    }

    fn repair_by_chains(
        &self,
        parent: &mut dyn TaskContext,
        stage: &Stage,
        has_soft_budgets: bool,
    ) -> Option<Arc<WorkingPoint>> {
        let point = stage.lineage.get_point();
        let row_count = stage.list_violations(&point, false).len();
        if row_count == 0 && has_soft_budgets {
            return Some(point);
        }
        let mut upper = point.get_problem().column_upper.to_vec();
        for (upper, column) in upper[stage.get_column_count()..].iter_mut().zip(&stage.rows.columns)
        {
            *upper = if column.is_budget && has_soft_budgets { f64::INFINITY } else { 0.0 };
        }
        let problem = &Problem { column_upper: upper.into(), ..point.get_problem().clone() };
        let deadline = Instant::now() + ROW_STAGE_COUNT * self.get_stage_time();
        let context = &mut RegionContext { parent, problem, deadline, should_cancel: None };
        let Some(values) = find_feasible_point(context, problem, point.get_values()) else {
            tracing::debug!(row_count, has_soft_budgets, "chains failed");
            return None;
        };
        let mut repaired = WorkingPoint::new(problem, values);
        // The chains also leave the changes of the paths that they have abandoned.
        let gain = repaired.apply_move(&find_fusion_move(
            &repaired,
            point.get_values(),
            context.get_random(),
        ));
        tracing::debug!(
            row_count,
            has_soft_budgets,
            objective = repaired.get_objective(),
            gain,
            "repaired by chains"
        );
        Some(repaired.into())
    }

    fn submit_point(&self, context: &mut dyn TaskContext, values: &[f64]) {
        let (submission, objective) =
            (context.submit_solution(values), self.problem.compute_objective(values));
        tracing::debug!(?submission, "repaired plan");
        if let Submission::Feasible { .. } = submission {
            self.job.offer_candidate(Solution { objective, values: values.into() });
        }
    }
}

fn estimate_repaired_objective(stage: &Stage) -> f64 {
    let objective = stage.get_plan_objective();
    objective + REPAIR_COST_SHARE * (stage.lineage.get_objective() - objective)
}

fn sum_excess(stage: &Stage, point: &WorkingPoint) -> f64 {
    stage.list_violations(point, true).iter().map(|violation| violation.1).sum()
}
