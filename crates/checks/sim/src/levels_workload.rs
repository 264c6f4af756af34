//! One job with three objective levels, whose plan must never get worse.
//!
//! The clients run on every replica, and take the parts of the user, the workers and the task that
//! switches levels. Each prepares a command from a read, and proposes it after a random delay.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shunter_coordinator::{Coordinator, CoordinatorConfig};
use shunter_ledger::{
    Action, BlobHash, CheckedStart, Incumbent, JobId, JobRecord, JobSpec, Ledger, Level,
    LevelSetup, LevelSwitch, NewJob, Operation, Rules, StartOutcome,
};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::context::Context;
use crate::scenario::Workload;
use crate::world::{Boot, Program};

const JOB: JobId = JobId(1);
const LEVEL_COUNT: usize = 3;
const CLIENTS_PER_REPLICA: usize = 3;
const FIRST_PLAN: Plan = [10_000; LEVEL_COUNT];
/// The objectives of continuous variables have rounding errors of about this size.
const ROUNDING_ERROR: f64 = 1e-11;

/// The exact value of each level. The derived order is that of the job.
type Plan = [i64; LEVEL_COUNT];

#[derive(Default)]
struct History {
    /// The best plan that a client has read, or whose commit was acknowledged.
    best_plan: Option<Plan>,
    is_finishing: bool,
    has_read_after_faults: bool,
}

#[derive(Clone)]
pub struct LevelsWorkload {
    context: Context,
    cluster: Cluster,
    history: Arc<Mutex<History>>,
}

impl Workload for LevelsWorkload {
    fn new(cluster: Cluster) -> Self {
        Self { context: cluster.context.clone(), cluster, history: Arc::default() }
    }

    fn create_replica_program(&self) -> Program {
        let workload = self.clone();
        Arc::new(move |boot| Box::pin(workload.clone().run_coordinator(boot)))
    }

    fn finish_clients(&self) {
        self.history.lock().is_finishing = true;
    }

    fn find_unfinished_work(&self) -> Option<String> {
        (!self.history.lock().has_read_after_faults).then(|| "no client has read the plan".into())
    }
}

fn round_plan(solution: &Incumbent) -> Plan {
    std::array::from_fn(|index| solution.level_objectives[index].round() as i64)
}

/// Returns whether the model of the level with `index` exists and admits `plan`.
fn is_feasible(plan: Plan, levels: &[Level], index: usize) -> bool {
    let keeps_limit = |(level, value): (&Level, i64)| Some(value as f64) <= level.limit;
    levels[index].model.is_some() && levels[..index].iter().zip(plan).all(keeps_limit)
}

async fn store_text(coordinator: &Coordinator, text: String) -> Option<BlobHash> {
    coordinator.put_blob(text.into()).await.ok()
}

impl LevelsWorkload {
    async fn run_coordinator(self, boot: Boot) {
        let start = Instant::now();
        let config = CoordinatorConfig {
            wall_clock: Arc::new(move || start.elapsed().as_millis() as u64),
            ..CoordinatorConfig::new(self.cluster.create_options(&boot, Arc::new(|_| {})))
        };
        let coordinator = match Coordinator::start(config).await {
            Ok(coordinator) => coordinator,
            Err(error) => return self.context.report_violation(format!("cannot start: {error}")),
        };
        for _ in 0..CLIENTS_PER_REPLICA {
            tokio::spawn(self.clone().run_client(coordinator.clone()));
        }
        self.cluster.supervise_replica(coordinator.get_replica()).await;
    }

    async fn run_client(self, coordinator: Coordinator) {
        while !self.history.lock().has_read_after_faults {
            sleep(Duration::from_millis(self.context.draw_number(1..200))).await;
            // Each request may fail; the checks concern what is answered.
            self.send_requests(&coordinator).await;
        }
    }

    async fn send_requests(&self, coordinator: &Coordinator) -> Option<()> {
        let record = self.read_checked_record(coordinator).await?;
        let (levels, current_index) = (record.list_levels(), record.levels.current_index);
        let published = round_plan(record.get_best_solution()?);
        let plan = published
            .map(|value| value + [-1, 0, 0, 0, 0, 1][self.context.draw_number(0..6) as usize]);
        let index = self.context.draw_number(0..LEVEL_COUNT as u64) as usize;
        let (event, action, offered_plan) = match self.context.draw_number(0..6) {
            0 | 1 if is_feasible(plan, &levels, current_index) => {
                let mut solution = self.store_plan(coordinator, plan, current_index).await?;
                let mut event = "solution of a level";
                if record.levels.guide.is_some() {
                    (event, solution.objective) =
                        ("solution of a guide", plan.iter().sum::<i64>() as f64);
                }
                (event, Action::CommitSolution(JOB, solution), Some(plan))
            }
            2 | 3 if is_feasible(plan, &levels, index) => {
                let start = self.store_start(coordinator, plan, index, levels[index].model).await?;
                ("start", Operation::Resubmit { job: JOB, start }.into(), Some(plan))
            }
            _ => ("switch", self.prepare_switch(coordinator, &record, index).await?, None),
        };
        sleep(Duration::from_millis(self.context.draw_number(0..100))).await;
        let run_id = (event != "start").then(|| record.get_run_id());
        coordinator.propose_in_run(run_id, action).await.ok()?;
        self.context.count_event(event);
        offered_plan.inspect(|&plan| self.acknowledge_plan(plan));
        Some(())
    }

    /// Submits the job if it does not exist.
    async fn read_checked_record(&self, coordinator: &Coordinator) -> Option<JobRecord> {
        let History { best_plan, is_finishing, .. } = *self.history.lock();
        let select = |ledger: &Ledger| {
            (ledger.get_rules(), ledger.get_job(JOB).ok().map(|job| job.record.clone()))
        };
        let (rules, record) = coordinator.read(select).await.ok()?;
        let plan = record.as_ref().and_then(JobRecord::get_best_solution).map(round_plan);
        self.context
            .check_condition(best_plan.is_none() || plan.is_some() && plan <= best_plan, || {
                format!("P2: a client got the plan {plan:?} after {best_plan:?} was acknowledged")
            });
        if record.is_none() && rules == Rules::LATEST {
            self.submit_job(coordinator).await;
        }
        self.acknowledge_plan(plan?);
        self.history.lock().has_read_after_faults |= is_finishing;
        record
    }

    fn acknowledge_plan(&self, plan: Plan) {
        let best_plan = &mut self.history.lock().best_plan;
        *best_plan = Some(best_plan.unwrap_or(plan).min(plan));
    }

    async fn submit_job(&self, coordinator: &Coordinator) -> Option<()> {
        let (request_id, name, options, metadata) = Default::default();
        let model = store_text(coordinator, "first level".into()).await?;
        let job = NewJob {
            starts: vec![self.store_start(coordinator, FIRST_PLAN, 0, Some(model)).await?],
            level_bounds: vec![f64::NEG_INFINITY; LEVEL_COUNT],
            ..NewJob::from_spec(JobSpec {
                settings: None,
                request_id,
                name,
                model,
                options,
                metadata,
            })
        };
        coordinator.propose(Operation::Submit(job).into()).await.ok().map(drop)
    }

    /// Returns `plan` as a solution of the level with `index`.
    async fn store_plan(
        &self,
        coordinator: &Coordinator,
        plan: Plan,
        index: usize,
    ) -> Option<Incumbent> {
        let base_blob = Some(store_text(coordinator, format!("{plan:?}")).await?);
        let add_error =
            |value| value as f64 + ROUNDING_ERROR * (self.context.draw_number(0..3) as f64 - 1.0);
        let level_objectives = plan.map(add_error).to_vec();
        Some(Incumbent {
            objective: level_objectives[index],
            base_blob,
            level_objectives,
            ..Incumbent::default()
        })
    }

    async fn store_start(
        &self,
        coordinator: &Coordinator,
        plan: Plan,
        index: usize,
        level_model: Option<BlobHash>,
    ) -> Option<CheckedStart> {
        let solution = self.store_plan(coordinator, plan, index).await?;
        let mut checked = CheckedStart::create_pending(solution.base_blob?, String::new());
        checked.start.outcome = StartOutcome::Accepted;
        Some(CheckedStart { solution: Some(solution), level_model, ..checked })
    }

    /// Returns a switch to the level with `index` if that has begun, and otherwise to the next level or a guide.
    async fn prepare_switch(
        &self,
        coordinator: &Coordinator,
        record: &JobRecord,
        index: usize,
    ) -> Option<Action> {
        let objectives =
            Vec::from_iter(record.list_levels().iter().map_while(Level::get_objective));
        if index < objectives.len() {
            return Some(Action::SwitchLevel(JOB, LevelSwitch { index, setup: None }));
        }
        let (plan, is_guide) = (record.get_best_solution()?, self.context.draw_bool(0.3));
        let index = if is_guide { record.levels.current_index } else { objectives.len() };
        let previous_objective = objectives.last().copied().filter(|_| !is_guide);
        let setup = LevelSetup {
            model: store_text(coordinator, format!("{objectives:?} {is_guide}")).await?,
            previous_objective,
            solution: (!is_guide)
                .then(|| Incumbent { objective: plan.level_objectives[index], ..plan.clone() }),
            unrepaired_starts: Vec::new(),
            previous_limit: previous_objective.map(|objective| objective + 10.0 * ROUNDING_ERROR),
            candidate_key: Some(record.get_candidate_key()),
        };
        Some(Action::SwitchLevel(JOB, LevelSwitch { index, setup: Some(setup) }))
    }
}
