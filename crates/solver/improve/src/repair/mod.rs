//! Makes a good plan with a few violations feasible, at the least cost that the neighbourhoods find.
//!
//! The plan is a solution of a problem that charges for its violations, so all threads improve it like any
//! lineage. Sub-MIPs remove the violations of ordinary rows, and beside them chains those that have to travel.
//! Neither minds the budgets, such as fleets: their prices then rise until the search has saved the excess
//! wherever that is cheapest. That takes a while, so meanwhile chains make the plan feasible at any cost,
//! if the incumbent is far worse (`journal/decisions/plan-repair.md`).

mod chains;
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
use shunter_first_order::find_all_budgets;
use shunter_lns::{ElasticRows, Move, WorkingPoint};
use shunter_model::Problem;
use shunter_task::{Job, OfferedPlan, Solution, StartCallback, Submission, TaskContext, TaskKind};

use self::{chains::ChainRun, stage::Stage};

/// The prices double after this thread time without progress, for each matrix entry and for each thread.
const STAGE_TIME_PER_NONZERO: Duration = Duration::from_micros(8);
const STAGE_TIME_PER_THREAD: Duration = Duration::from_millis(600);
/// A plan is given up after this many doublings.
const MAX_LEVEL: i32 = 4;
/// One run of the chains may take this many stage times.
const CHAIN_STAGE_COUNT: u32 = 3;
/// A violation is expected to cost this share of its price, which is about one typical cost for an ordinary row.
const REPAIR_COST_SHARE: f64 = 0.05;
/// Sub-MIPs of this size surround a sample of the columns that the repair has changed.
const POLISHING_SIZE: usize = 4000;
const MAX_POLISHING_COUNT: usize = 300;
/// After this many runs of the chains without progress, they take turns in minding the costs and the budgets less,
const URGENT_FAILURE_COUNT: usize = 2;
/// from this many on, or from this level on, the plan is stalled: it claims no threads, and a newer one replaces it,
const STALL_FAILURE_COUNT: usize = 8;
const STALL_LEVEL: i32 = 2;
/// and after this many the chains give up.
const MAX_FAILURE_COUNT: usize = 16;
const MAX_CONCURRENT_RUN_COUNT: usize = 4;
/// A plan claims threads if it is this share of the objective ahead of the incumbent,
const MIN_LEAD: f64 = 0.002;
/// and from this share on, the chains also take its budgets.
const MIN_DIRECT_LEAD: f64 = 0.01;

/// Repairs the plans of [`Job::offer_plan`], one at a time.
pub(crate) struct PlanRepair {
    problem: Problem,
    job: Arc<Job>,
    stage: ArcSwapOption<Stage>,
    progress: Mutex<Progress>,
    /// The [`OfferedPlan::on_end`] of the current plan.
    start_callback: Mutex<Option<StartCallback>>,
    /// Whether one thread is building the next stage, so that the others have nothing to do.
    is_paused: AtomicBool,
    running_count: AtomicUsize,
    /// The thread time of the attempts on this plan.
    microseconds: AtomicU64,
    polishing_seeds: SegQueue<u32>,
    /// The pool calls [`Self::get_demand`] under its own lock, so this one is never held across a call of a context.
    runs: Mutex<RunCounts>,
}

/// The runs of the chains.
#[derive(Default)]
struct RunCounts {
    running_count: usize,
    /// Of those that have started since the plan last lost a violated row.
    started_count: usize,
    failure_count: usize,
}

#[derive(Default)]
struct Progress {
    plan: Vec<f64>,
    /// Tells a late run of the chains that its plan was replaced.
    plan_index: usize,
    are_rows_repaired: bool,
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
            start_callback: Mutex::default(),
            is_paused: false.into(),
            running_count: 0.into(),
            microseconds: 0.into(),
            polishing_seeds: SegQueue::new(),
            runs: Mutex::default(),
        }
    }

    /// A plan that is behind the incumbent gets one thread in eight.
    pub fn get_demand(&self) -> usize {
        let (stage, has_plan) = (self.stage.load(), self.job.has_plan());
        let is_leading = stage.as_ref().map_or(has_plan, |stage| self.is_promising(stage));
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
            Some(stage) if self.is_stalled(stage) => 0.125,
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

    fn is_stalled(&self, stage: &Stage) -> bool {
        let runs = self.runs.lock();
        stage.level >= STALL_LEVEL
            || (runs.failure_count >= STALL_FAILURE_COUNT && stage.has_violated_rows())
    }

    fn is_promising(&self, stage: &Stage) -> bool {
        self.has_lead(stage, MIN_LEAD) && !self.is_stalled(stage)
    }

    /// The prices need long for an excess that the chains cannot remove, and a newer dive may have none.
    fn is_replaceable(&self, stage: &Stage) -> bool {
        let has_failed = self.runs.lock().failure_count >= URGENT_FAILURE_COUNT;
        !self.is_promising(stage) || (has_failed && !stage.has_violated_rows())
    }

    /// Runs one step. Returns false if the repair has no use for this thread.
    pub fn run_task(&self, context: &mut dyn TaskContext) -> bool {
        let is_due = self.running_count.fetch_add(1, Relaxed) < self.get_demand();
        if is_due {
            match self.stage.load_full() {
                Some(stage) if self.job.has_plan() && self.is_replaceable(&stage) => {
                    self.start_plan()
                }
                Some(stage) => match self.reserve_run(&stage) {
                    Some(run) => self.run_chains(context, &stage, run),
                    None => self.run_attempt(context, &stage),
                },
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
        let Some(OfferedPlan { values: plan, on_end, .. }) = self.job.take_plan() else { return };
        *self.start_callback.lock() = on_end;
        self.microseconds.store(0, Relaxed);
        self.reset_runs();
        while self.polishing_seeds.pop().is_some() {}
        let plan_index = progress.plan_index + 1;
        *progress = Progress { plan: plan.clone(), plan_index, ..Progress::default() };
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

    fn reset_runs(&self) {
        let runs = &mut *self.runs.lock();
        (runs.started_count, runs.failure_count) = (0, 0);
    }

    fn reserve_run(&self, stage: &Stage) -> Option<ChainRun> {
        let has_soft_budgets = stage.has_violated_rows();
        let has_use = has_soft_budgets
            || (sum_excess(stage, &stage.lineage.get_point()) > 0.0
                && (stage.level == MAX_LEVEL || self.has_lead(stage, MIN_DIRECT_LEAD)));
        let max_running_count = (self.job.thread_count / 2).clamp(1, MAX_CONCURRENT_RUN_COUNT);
        let runs = &mut *self.runs.lock();
        // The other attempts get some time in between, also on one thread.
        let is_due = has_use
            && runs.failure_count + runs.running_count < MAX_FAILURE_COUNT
            && runs.running_count < max_running_count
            && Duration::from_micros(self.microseconds.load(Relaxed)) * MAX_FAILURE_COUNT as u32
                >= self.get_stage_time()
                    * runs.started_count.saturating_sub(MAX_CONCURRENT_RUN_COUNT) as u32;
        is_due.then(|| {
            (runs.running_count, runs.started_count) =
                (runs.running_count + 1, runs.started_count + 1);
            let has_failed = runs.failure_count >= URGENT_FAILURE_COUNT;
            let is_urgent = has_failed && runs.started_count.is_multiple_of(2);
            let can_exceed_budgets = has_failed && !is_urgent;
            let timeout = CHAIN_STAGE_COUNT * self.get_stage_time();
            ChainRun { has_soft_budgets, can_exceed_budgets, is_urgent, timeout }
        })
    }

    /// With hard budgets, a feasible result goes to the job. With soft ones, any progress goes to the plan.
    fn run_chains(&self, context: &mut dyn TaskContext, stage: &Arc<Stage>, run: ChainRun) {
        let plan_index = self.progress.try_lock().map(|progress| progress.plan_index);
        let on_end = self.start_callback.lock().clone();
        let is_obsolete = |_: &dyn TaskContext| {
            self.stage
                .load()
                .as_ref()
                .is_none_or(|current| run.has_soft_budgets && !current.has_violated_rows())
        };
        let start = stage.lineage.get_point();
        let point = run.repair_point(context, stage, &start, &is_obsolete);
        let values = &point.get_values()[..stage.get_column_count()];
        if point.is_feasible() && sum_excess(stage, &point) == 0.0 {
            submit_repair(context, values, on_end);
        }
        let mut has_progress = false;
        if run.has_soft_budgets {
            let mut progress = self.progress.lock();
            if plan_index.is_none_or(|index| index == progress.plan_index) {
                let start = &start.get_values()[..values.len()];
                has_progress = self.merge_repair(context, &mut progress, start, values);
            }
        } else if stage.level == MAX_LEVEL && point.is_feasible() {
            let _progress = self.progress.lock();
            self.finish_plan(context, values);
        }
        let has_failed = !has_progress && !context.should_stop();
        let runs = &mut *self.runs.lock();
        runs.running_count -= 1;
        runs.failure_count += usize::from(has_failed);
    }

    /// Continues from the plan with the changes from `start` to `end`, if they remove a violated row.
    fn merge_repair(
        &self,
        context: &mut dyn TaskContext,
        progress: &mut Progress,
        start: &[f64],
        end: &[f64],
    ) -> bool {
        let Some(stage) = self.stage.load_full() else { return false };
        let Some(values) = chains::merge_changes(&self.problem, &stage, start, end) else {
            return false;
        };
        self.reset_runs();
        self.replace_stage(|| Some(self.create_first_stage(values)));
        self.advance_repair(context, progress);
        true
    }

    fn run_attempt(&self, context: &mut dyn TaskContext, stage: &Arc<Stage>) {
        let started_at = Instant::now();
        if !stage.repair_row(context) {
            match self.polishing_seeds.pop() {
                Some(column) => stage.search_around(context, (column, None), POLISHING_SIZE),
                None => stage.improve_point(context),
            }
        }
        self.microseconds.fetch_add(started_at.elapsed().as_micros() as u64, Relaxed);
        if let Some(mut progress) = self.progress.try_lock()
            && !context.should_stop()
        {
            self.advance_repair(context, &mut progress);
        }
    }

    fn advance_repair(&self, context: &mut dyn TaskContext, progress: &mut Progress) {
        let Some(stage) = &self.stage.load_full() else { return };
        let (point, time) =
            (stage.lineage.get_point(), Duration::from_micros(self.microseconds.load(Relaxed)));
        let (excess, values) =
            (sum_excess(stage, &point), &point.get_values()[..stage.get_column_count()]);
        let has_runs_left = self.runs.lock().failure_count < MAX_FAILURE_COUNT;
        if stage.has_violated_rows() {
            if !has_runs_left {
                self.replace_stage(|| None);
            }
        } else if !progress.are_rows_repaired {
            (progress.are_rows_repaired, progress.lowest_excess) = (true, (f64::INFINITY, time));
            // The job need not wait for the polishing.
            if excess == 0.0 {
                let on_end = self.start_callback.lock().clone();
                submit_repair(context, values, on_end);
            }
            self.queue_polishing(context, &progress.plan, values);
            if stage.rows.columns.iter().any(|column| !column.is_budget) {
                self.replace_stage(|| Some(self.create_first_stage(values.to_vec())));
            }
        } else if !self.polishing_seeds.is_empty()
            || (0.0 < excess && excess < progress.lowest_excess.0 * (1.0 - 1e-3))
        {
            progress.lowest_excess = (excess, time);
        } else if excess == 0.0 {
            self.finish_plan(context, values);
        } else if stage.level == MAX_LEVEL {
            if !has_runs_left {
                self.replace_stage(|| None);
            }
        } else if time > progress.lowest_excess.1 + self.get_stage_time() {
            progress.lowest_excess.1 = time;
            // The last level has its own runs, whatever the lead.
            if stage.level + 1 == MAX_LEVEL {
                self.runs.lock().failure_count = MAX_FAILURE_COUNT - MAX_CONCURRENT_RUN_COUNT;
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

    fn queue_polishing(&self, context: &mut dyn TaskContext, plan: &[f64], values: &[f64]) {
        let mut changes = Move::from_difference(plan, values).0;
        changes.retain(|change| self.problem.is_integer[change.0 as usize]);
        let count = changes.len().div_ceil(2).min(MAX_POLISHING_COUNT);
        changes
            .choose_multiple(context.get_random(), count)
            .for_each(|change| self.polishing_seeds.push(change.0));
    }

    fn finish_plan(&self, context: &mut dyn TaskContext, values: &[f64]) {
        self.replace_stage(|| None);
        let on_end = self.start_callback.lock().clone();
        let (submission, objective) =
            (submit_repair(context, values, on_end), self.problem.compute_objective(values));
        tracing::debug!(?submission, "repaired plan");
        if let Submission::Feasible { .. } = submission {
            self.job.offer_candidate(Solution { objective, values: values.into() });
        }
    }
}

/// `on_end` belongs to the start that `values` repair, if there is one.
fn submit_repair(
    context: &mut dyn TaskContext,
    values: &[f64],
    on_end: Option<StartCallback>,
) -> Submission {
    let Some(on_end) = on_end else { return context.submit_solution(values) };
    let submission = shunter_task::run_as_start_repair(|| context.submit_solution(values));
    if let Submission::Feasible { .. } = submission {
        on_end(true);
    }
    submission
}

fn estimate_repaired_objective(stage: &Stage) -> f64 {
    let objective = stage.get_plan_objective();
    objective + REPAIR_COST_SHARE * (stage.lineage.get_objective() - objective)
}

fn sum_excess(stage: &Stage, point: &WorkingPoint) -> f64 {
    stage.list_violations(point, true).iter().map(|violation| violation.1).sum()
}
