//! The whole cluster: coordinators, workers with an emulated search, and clients with jobs.
//!
//! The clients run on every replica, so a cut-off leader keeps getting requests.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shunter_assignment::TaskKind;
use shunter_coordinator::{Coordinator, CoordinatorConfig, RampUp, SchedulerConfig};
use shunter_emulate::{BoundFault, EmulatedBackend};
use shunter_encoding::decode_stored;
use shunter_ledger::{
    Action, ChangeKind, Command, JobChange, JobOptions, JobRecord, JobSpec, JobStatus, Ledger,
    ModelOrigin, NewJob, Operation, Reply,
};
use shunter_transport::Role;
use shunter_worker::{WorkerConfig, run_worker};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::cluster::Cluster;
use crate::context::Context;
use crate::instance::Instance;
use crate::ledger_checker::LedgerChecker;
use crate::network::get_host_address;
use crate::scenario::Workload;
use crate::world::{Boot, Program, World};

const FIRST_WORKER_HOST: u64 = 101;
const BROKEN_WORKER_HOST: u64 = 110;
/// Faults can leave only the broken worker connected. This exceeds them, clock jumps included.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(86_400);
const WALL_CLOCK_START_MS: u64 = 1_800_000_000_000;

struct PlannedJob {
    request_id: String,
    instance: Instance,
    options: JobOptions,
}

/// What clients have been told about a job. A later answer must not fall behind it.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Progress {
    objective: f64,
    bound: f64,
    node_count: u64,
}

impl Progress {
    const SUBMITTED: Self =
        Self { objective: f64::INFINITY, bound: f64::NEG_INFINITY, node_count: 0 };

    fn from_record(record: &JobRecord) -> Self {
        let objective = record.get_objective().unwrap_or(f64::INFINITY);
        Self { objective, bound: record.bound, node_count: record.statistics.node_count }
    }

    fn merge_progress(self, other: Self) -> Self {
        Self {
            objective: self.objective.min(other.objective),
            bound: self.bound.max(other.bound),
            node_count: self.node_count.max(other.node_count),
        }
    }
}

#[derive(Default)]
struct History {
    checker: LedgerChecker,
    acknowledged: BTreeMap<String, Progress>,
    is_finishing: bool,
    /// The commit marks that replicas have issued, in the order of that time.
    commit_marks: Vec<String>,
}

#[derive(Clone)]
pub struct SolveWorkload {
    pub context: Context,
    cluster: Cluster,
    jobs: Arc<[PlannedJob]>,
    scheduler_config: SchedulerConfig,
    has_broken_worker: bool,
    /// If present, the broken worker searches, but gets bounds wrong.
    bound_fault: Option<BoundFault>,
    history: Arc<Mutex<History>>,
    start_operator: fn(&Self, Coordinator),
}

impl SolveWorkload {
    /// `start_operator` starts a further client on each boot of a coordinator.
    pub fn with_jobs(
        cluster: Cluster,
        job_counts: Range<u64>,
        start_operator: fn(&Self, Coordinator),
    ) -> Self {
        let (context, mut history) = (cluster.context.clone(), History::default());
        let plan_job = |index| {
            let (request_id, instance) = (format!("request-{index}"), Instance::draw(&context));
            let is_counting = context.draw_bool(0.4);
            let gap = if !is_counting && context.draw_bool(0.3) { 0.01 } else { 0.0 };
            let options = JobOptions { gap, is_counting, seed: index, ..JobOptions::default() };
            history.checker.expect_job(request_id.clone(), instance.clone(), options);
            PlannedJob { request_id, instance, options }
        };
        let jobs = (0..context.draw_number(job_counts)).map(plan_job).collect();
        let mut scheduler_config = SchedulerConfig {
            ramp_up: if context.draw_bool(0.3) { RampUp::Racing } else { RampUp::Automatic },
            ..SchedulerConfig::default()
        };
        let has_broken_worker = context.draw_bool(0.3);
        let faults =
            [BoundFault::HighClaims, BoundFault::HighEvaluations, BoundFault::LowEvaluations];
        let bound_fault = context
            .draw_item(&faults)
            .copied()
            .filter(|_| !has_broken_worker && context.draw_bool(0.4));
        let has_broken_worker = has_broken_worker || bound_fault.is_some();
        if has_broken_worker {
            scheduler_config.failure_timeout = FAILURE_TIMEOUT;
        }
        Self {
            context,
            cluster,
            jobs,
            scheduler_config,
            has_broken_worker,
            bound_fault,
            start_operator,
            history: Arc::new(Mutex::new(history)),
        }
    }

    pub fn is_finishing(&self) -> bool {
        self.history.lock().is_finishing
    }
}

impl Workload for SolveWorkload {
    fn new(cluster: Cluster) -> Self {
        Self::with_jobs(cluster, 1..4, |_, _| {})
    }

    fn create_replica_program(&self) -> Program {
        let workload = self.clone();
        Arc::new(move |boot| Box::pin(workload.clone().run_coordinator(boot)))
    }

    fn add_workers(&self, world: &mut World) {
        let workload = self.clone();
        let program: Program = Arc::new(move |boot| Box::pin(workload.clone().run_worker(boot)));
        for index in 0..self.context.draw_number(2..6) {
            world.add_host(FIRST_WORKER_HOST + index, Role::Worker, program.clone());
        }
        if self.has_broken_worker {
            world.add_host(BROKEN_WORKER_HOST, Role::Worker, program);
        }
    }

    fn finish_clients(&self) {
        self.history.lock().is_finishing = true;
    }

    fn find_unfinished_work(&self) -> Option<String> {
        let ledger = &self.history.lock().checker.ledger;
        self.jobs.iter().find_map(|planned| {
            match ledger.find_job_by_request_id(&planned.request_id) {
                None => Some(format!("{} is not submitted", planned.request_id)),
                Some(job) => {
                    let JobRecord { id, status, open_node_count, .. } = job.record;
                    (status.is_active() || status == JobStatus::Cancelled).then(|| {
                        format!("job {id} is {status:?} with {open_node_count} open leaves")
                    })
                }
            }
        })
    }
}

impl SolveWorkload {
    async fn run_coordinator(self, boot: Boot) {
        let (context, history) = (self.context.clone(), self.history.clone());
        let check_commit = move |command: &[u8]| {
            let command: Command = decode_stored(command).expect("the log holds ledger commands");
            tracing::trace!(?command);
            context.count_event("ledger command checked");
            match command.action {
                Action::CommitRoot(_, TaskKind::Tree, _) => {
                    context.count_event("probed fixings proposed")
                }
                Action::CommitRoot(..) => context.count_event("root state proposed"),
                Action::RaiseBound(..) => context.count_event("root bound proposed"),
                Action::RecordRollback(ref rollback) => {
                    context.report_violation(format!("a false pause: {}", rollback.evidence))
                }
                Action::ReplaceModel(_, replacement) => {
                    context.count_event(match replacement.origin {
                        ModelOrigin::Reformulation { .. } => "reformulation proposed",
                        ModelOrigin::Presolve { .. } => "further presolve proposed",
                    })
                }
                Action::RestartTree { .. } => context.count_event("restart proposed"),
                _ => {}
            }
            if let Err(violation) = history.lock().checker.check_command(command) {
                context.report_violation(violation);
            }
        };
        // Wall clocks differ by up to a day, and jump with the host's monotonic clock.
        let (start, start_ms) = (Instant::now(), WALL_CLOCK_START_MS + boot.seed % 86_400_000);
        let config = CoordinatorConfig {
            replica: self.cluster.create_options(&boot, Arc::new(check_commit)),
            scheduler: self.scheduler_config.clone(),
            wall_clock: Arc::new(move || start_ms + start.elapsed().as_millis() as u64),
            mark_key: Some([7; 32]),
            memory_limit_bytes: usize::MAX,
        };
        let coordinator = match Coordinator::start(config).await {
            Ok(coordinator) => coordinator,
            Err(error) => return self.context.report_violation(format!("cannot start: {error}")),
        };
        tokio::spawn(self.clone().run_client(coordinator.clone()));
        (self.start_operator)(&self, coordinator.clone());
        let (history, mut leadership) =
            (self.history.clone(), coordinator.get_replica().watch_leadership());
        tokio::spawn(async move {
            while leadership.changed().await.is_ok() {
                let view = leadership.borrow();
                if view.is_leader {
                    history.lock().checker.record_leader(view.term);
                }
            }
        });
        self.cluster.supervise_replica(coordinator.get_replica()).await;
    }

    async fn run_worker(self, boot: Boot) {
        // The operator keeps `cluster.toml` current; a running worker learns changes by itself.
        let members = self.cluster.state.lock().members.clone();
        let thread_count = match boot.host {
            // The largest worker gets presolve first.
            BROKEN_WORKER_HOST => 4,
            _ => self.context.draw_number(1..4) as usize,
        };
        let config = WorkerConfig {
            name: format!("host{}", boot.host),
            peer_listen: self.context.draw_bool(0.5).then(|| get_host_address(boot.host)),
            grace_period: Duration::from_millis(self.context.draw_number(1000..10_000)),
            ..WorkerConfig::new(
                members.into_iter().map(get_host_address).collect(),
                thread_count,
                boot.seed,
            )
        };
        let shutdown = CancellationToken::new();
        tokio::spawn(self.clone().preempt_worker(shutdown.clone()));
        let mut backend =
            EmulatedBackend::new(self.context.draw_log_uniform(25..400) as f64 / 100.0);
        if boot.host == BROKEN_WORKER_HOST {
            (backend.is_broken, backend.bound_fault) =
                (self.bound_fault.is_none(), self.bound_fault);
        }
        let (history, start_times) =
            (self.history.clone(), self.history.lock().checker.list_running_times());
        backend.on_restart_request = Arc::new(move |tree_seed| {
            history.lock().checker.record_restart_request(tree_seed, &start_times);
        });
        if let Err(error) = run_worker(config, boot.endpoint, backend, shutdown).await {
            self.context.report_violation(format!("worker {} failed: {error}", boot.host));
        }
    }

    async fn preempt_worker(self, shutdown: CancellationToken) {
        sleep(Duration::from_millis(self.context.draw_number(100..60_000))).await;
        if !self.history.lock().is_finishing {
            self.context.count_event("fault: SIGTERM to a worker");
            shutdown.cancel();
        }
    }

    async fn run_client(self, coordinator: Coordinator) {
        loop {
            sleep(Duration::from_millis(self.context.draw_number(1..400))).await;
            let job = self.context.draw_item(&*self.jobs).expect("at least one job is planned");
            // Each request may fail; the checks concern what is answered.
            self.exchange_commit_marks(&coordinator).await;
            self.poll_job(&coordinator, job).await;
        }
    }

    /// Shows the latest mark of any replica, and an earlier one. Neither may pause the cluster.
    async fn exchange_commit_marks(&self, coordinator: &Coordinator) {
        let marks = {
            let marks = &mut self.history.lock().commit_marks;
            let known_marks = [marks.last().cloned(), self.context.draw_item(&*marks).cloned()];
            marks.extend(coordinator.create_commit_mark());
            known_marks
        };
        for mark in marks.into_iter().flatten() {
            if coordinator.check_commit_mark(&mark, "a client").await.is_err() {
                self.context.count_event("commit mark ahead of a replica");
            }
        }
    }

    /// Reads a job's status and solution, and submits, cancels or resumes it.
    async fn poll_job(&self, coordinator: &Coordinator, job: &PlannedJob) -> Option<()> {
        let earlier = self.history.lock().acknowledged.get(&job.request_id).copied();
        let find_record =
            |ledger: &Ledger| Some(ledger.find_job_by_request_id(&job.request_id)?.record.clone());
        let record = coordinator.read(find_record).await.ok()?;
        self.context.count_event("status answered");
        for worker in &coordinator.get_summary().failing_workers {
            self.context.check_condition(
                self.bound_fault.is_none()
                    || !worker.reason.contains("certificate")
                    || worker.name == format!("host{BROKEN_WORKER_HOST}"),
                || format!("a correct worker is refuted: {worker:?}"),
            );
            self.context.count_event(
                match self.bound_fault.filter(|_| worker.reason.contains("certificate")) {
                    Some(BoundFault::HighClaims) => "status with a refuted author",
                    Some(_) => "status with a refuted confirmer",
                    None => "status with a failing worker",
                },
            );
        }
        let current = record.as_ref().map(Progress::from_record);
        let is_current = earlier
            .is_none_or(|earlier| current.is_some_and(|now| now.merge_progress(earlier) == now));
        self.context.check_condition(is_current, || {
            format!("P2, P3: a client got {current:?} after {earlier:?} was acknowledged")
        });
        // Sometimes the client repeats a submission whose reply it pretends to have missed.
        let Some(record) = record.filter(|_| self.context.draw_bool(0.97)) else {
            return self.submit_job(coordinator, job).await;
        };
        self.acknowledge_progress(job, Progress::from_record(&record));
        if record.statistics.thread_seconds.racing > 0.0 {
            self.context.count_event("status with racing time");
        }
        if let Some(incumbent) = &record.incumbent {
            let values = coordinator.get_solution_values(incumbent).await.ok()?;
            let objective = job.instance.evaluate_solution(&values);
            self.context.check_condition(objective == Some(incumbent.objective), || {
                format!("P1: the solution for {} has objective {objective:?}", incumbent.objective)
            });
        }
        let may_cancel = record.status == JobStatus::Running && !self.history.lock().is_finishing;
        if record.status == JobStatus::Cancelled {
            let (kind, change) = (ChangeKind::Resume, JobChange::default());
            let operation = Operation::Change { job: record.id, kind, change, start: None };
            coordinator.propose(operation.into()).await.ok()?;
        } else if may_cancel && self.context.draw_bool(0.02) {
            self.context.count_event("job cancelled and resumed");
            coordinator.propose(Operation::Cancel(record.id).into()).await.ok()?;
        }
        Some(())
    }

    async fn submit_job(&self, coordinator: &Coordinator, job: &PlannedJob) -> Option<()> {
        let spec = JobSpec {
            settings: None,
            request_id: job.request_id.clone(),
            name: String::new(),
            model: coordinator.put_blob(job.instance.encode_model()).await.ok()?,
            options: job.options,
            metadata: Default::default(),
        };
        let action = Operation::Submit(NewJob::from_spec(spec)).into();
        if let Reply::Submitted(_) = coordinator.propose(action).await.ok()? {
            self.context.count_event("submission acknowledged");
            self.acknowledge_progress(job, Progress::SUBMITTED);
        }
        Some(())
    }

    fn acknowledge_progress(&self, job: &PlannedJob, progress: Progress) {
        let acknowledged = &mut self.history.lock().acknowledged;
        let entry = acknowledged.entry(job.request_id.clone()).or_insert(progress);
        *entry = entry.merge_progress(progress);
    }
}
