//! The emulated threads as a [`SearchBackend`].

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use bytes::Bytes;
use parking_lot::Mutex;
use shunter_ledger::StartOutcome;
use shunter_model::decode_solution;
use shunter_protocol::{MemberStatus, Team};
use shunter_task::{Job, TaskKind};
use shunter_tree::{Branch, Cutoff, Decision, Frontier, ObjectiveLattice, Statistics};
use shunter_worker::{
    CertificateEvaluator, ModelBuilder, PreparedJob, PresolvedModel, ReformulationSetup, Search,
    SearchBackend, SearchEvent, SearchSetup,
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout_at},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Fault, Monitor, Region, SyntheticTree, TreeParameters,
    tasks::{BoundFault, EmulatedTasks, RestartObserver},
    threads::Threads,
    traffic::{Arrival, ArrivalObserver},
};

type DecodedModel = (Bytes, Arc<SyntheticTree>);

/// Clones share their monitor, and the tables of the latest tree.
#[derive(Clone)]
pub struct EmulatedBackend {
    /// Divides the node times.
    pub speed: f64,
    /// Every presolve and every search fails at its start. Default: false.
    pub is_broken: bool,
    pub bound_fault: Option<BoundFault>,
    pub monitor: Arc<Monitor>,
    /// For checkers. Receives the seed of the tree. Default: does nothing.
    pub on_restart_request: RestartObserver,
    pub on_arrival: ArrivalObserver,
    latest_tree: Arc<Mutex<Option<DecodedModel>>>,
}

pub struct EmulatedSearch {
    threads: Arc<Mutex<Threads>>,
    /// Tells the timer task that the next event is earlier than it was.
    reschedule: Arc<Notify>,
    _timer_task: AbortOnDropHandle<()>,
    tasks: Option<(Arc<EmulatedTasks>, AbortOnDropHandle<()>)>,
    monitor: Arc<Monitor>,
    on_arrival: ArrivalObserver,
    vector_objective: std::cell::Cell<Option<f64>>,
    /// Of the presolved model, until it has been presolved again.
    generation: std::cell::Cell<Option<usize>>,
}

impl EmulatedBackend {
    pub fn new(speed: f64) -> Self {
        Self {
            speed,
            is_broken: false,
            bound_fault: None,
            monitor: Arc::default(),
            on_restart_request: Arc::new(|_| {}),
            on_arrival: Arc::new(|_| {}),
            latest_tree: Arc::default(),
        }
    }

    fn load_tree(&self, model: Bytes) -> Result<Arc<SyntheticTree>, String> {
        if self.is_broken {
            return Err("the emulated machine is broken".into());
        }
        let mut latest = self.latest_tree.lock();
        if let Some((_, tree)) = latest.as_ref().filter(|(blob, _)| *blob == model) {
            return Ok(tree.clone());
        }
        let tree = Arc::new(SyntheticTree::decode_model(model.clone())?);
        *latest = Some((model, tree.clone()));
        Ok(tree)
    }
}

impl SearchBackend for EmulatedBackend {
    type Search = EmulatedSearch;

    async fn prepare_job(
        &self,
        model: Bytes,
        _: bool,
        _scope: shunter_settings::Scope,
        stop: Arc<AtomicBool>,
    ) -> Result<PreparedJob, String> {
        let parameters = &self.load_tree(model)?.parameters;
        match parameters.fault {
            Some(Fault::CrashInFullPresolve) if stop.load(Relaxed) => {}
            Some(Fault::CrashInFullPresolve | Fault::CrashInPresolve) => {
                return Err("the emulated presolve crashed".into());
            }
            _ => {}
        }
        Ok(PreparedJob::Presolved(create_presolved_model(parameters, 0)))
    }

    async fn reformulate_model(
        &self,
        model: Bytes,
        _: ReformulationSetup,
        _: Arc<AtomicBool>,
    ) -> Result<Option<PresolvedModel>, String> {
        let parameters = &self.load_tree(model)?.parameters;
        let Some(time) = parameters.reformulation_time else { return Ok(None) };
        sleep(time.div_f64(self.speed)).await;
        Ok(Some(create_presolved_model(parameters, 1)))
    }

    async fn start_search(&self, setup: SearchSetup) -> Result<EmulatedSearch, String> {
        let tree = self.load_tree(setup.model.clone())?;
        let generation = setup.presolved.len() - tree.parameters.presolved_bytes;
        let has_tasks = tree.parameters.has_tasks && !setup.cutoff_rule.is_counting;
        let tasks = has_tasks.then(|| {
            Arc::new(EmulatedTasks::new(
                &setup,
                self.speed,
                self.bound_fault,
                self.on_restart_request.clone(),
            ))
        });
        let threads =
            Arc::new(Mutex::new(Threads::new(tree, setup, self.speed, self.monitor.clone())));
        self.monitor.register_search(&threads);
        let reschedule = Arc::new(Notify::new());
        let task =
            AbortOnDropHandle::new(tokio::spawn(run_timer(threads.clone(), reschedule.clone())));
        let tasks = tasks.map(|tasks| {
            let task =
                tokio::spawn(tasks.clone().run_tasks(threads.clone(), self.on_arrival.clone()));
            (tasks, AbortOnDropHandle::new(task))
        });
        Ok(EmulatedSearch {
            threads,
            reschedule,
            _timer_task: task,
            tasks,
            monitor: self.monitor.clone(),
            on_arrival: self.on_arrival.clone(),
            vector_objective: None.into(),
            generation: Some(generation).into(),
        })
    }
}

/// The blob is longer by `generation`, which is 1 for the reformulation, and rises by 2 with each further presolve.
fn create_presolved_model(parameters: &TreeParameters, generation: usize) -> PresolvedModel {
    let bytes = parameters.seed.to_le_bytes().into_iter().cycle();
    PresolvedModel {
        blob: bytes.take(parameters.presolved_bytes + generation).collect(),
        lattice: Some(ObjectiveLattice { step: 1.0, offset: 0.0 }),
    }
}

async fn run_timer(threads: Arc<Mutex<Threads>>, reschedule: Arc<Notify>) {
    loop {
        let event_time = {
            let mut threads = threads.lock();
            threads.advance_to(Instant::now());
            threads.get_next_event_time()
        };
        match event_time {
            Some(time) => _ = timeout_at(time, reschedule.notified()).await,
            None => reschedule.notified().await,
        }
    }
}

impl EmulatedSearch {
    fn update_threads<R>(&self, update: impl FnOnce(&mut Threads) -> R) -> R {
        let mut threads = self.threads.lock();
        threads.advance_to(Instant::now());
        let previous_event_time = threads.get_next_event_time();
        let result = update(&mut threads);
        threads.stop_revoked_slices();
        threads.schedule_threads();
        if threads.get_next_event_time() != previous_event_time {
            self.reschedule.notify_one();
        }
        result
    }
}

impl Search for EmulatedSearch {
    fn with_frontier<R>(&self, access: impl FnOnce(&mut Frontier) -> R) -> R {
        self.update_threads(|threads| {
            threads.is_dry_reported = false;
            access(&mut threads.frontier)
        })
    }

    fn is_root_solved(&self) -> bool {
        Instant::now() >= self.threads.lock().root_ends_at
    }

    fn set_incumbent(&self, objective: f64, values: Option<Arc<[f64]>>) {
        if let Some(values) = values {
            let tree = self.threads.lock().tree.clone();
            let is_intact =
                tree.iter_values(values[0] as u64, objective).eq(values.iter().copied());
            assert!(is_intact, "the vector with objective {objective} has wrong values");
            self.monitor.record_vector(self.vector_objective.replace(Some(objective)), objective);
            (self.on_arrival)(Arrival::Vector);
        }
        let cutoff = self.update_threads(|threads| {
            threads.set_objective(objective);
            threads.cutoff_rule.get_cutoff(Some(objective))
        });
        self.get_job().inspect(|job| job.lower_committed_threshold(cutoff.threshold));
    }

    fn set_racing_variant(&self, variant: u32) {
        if variant > 0 {
            self.update_threads(|threads| threads.set_root_time(variant));
        }
    }

    fn set_open_node_limits(&self, open_node_limit: usize, _: usize) {
        self.update_threads(|threads| threads.open_node_limit = open_node_limit);
    }

    fn request_flush(&self) {
        self.update_threads(|threads| {
            threads.is_flush_requested = true;
            threads.interrupt_slices();
        });
    }

    fn request_surplus(&self) {
        self.update_threads(|threads| threads.is_surplus_requested = true);
    }

    fn set_suspended(&self, is_suspended: bool) {
        self.update_threads(|threads| threads.is_suspended = is_suspended);
    }

    fn take_statistics(&self) -> Statistics {
        self.update_threads(|threads| std::mem::take(&mut threads.statistics))
    }

    fn take_due_presolve(&self, cutoff: Cutoff, _: usize) -> Option<ModelBuilder> {
        let threads = self.threads.lock();
        let parameters = &threads.tree.parameters;
        let is_due = self.get_job()?.get_assignment().is_combiner[TaskKind::Tree]
            && self.generation.get()? / 2 < parameters.max_presolve_count
            && threads.fixings.is_presolve_due(cutoff.threshold);
        let generation = is_due.then(|| self.generation.take())??;
        let model = create_presolved_model(parameters, generation + 2);
        Some(Box::new(|_| Some(model)))
    }

    /// The size of the pseudocosts of a small model, so that the relay carries a real load.
    fn export_hints(&self) -> Option<Vec<u8>> {
        Some(vec![0; 2048])
    }

    /// A synthetic tree has one way to branch, so hints change nothing.
    fn import_hints(&self, _: &[u8]) {}

    fn take_member_status(&self) -> Option<MemberStatus> {
        self.tasks.as_ref().map(|(tasks, _)| tasks.get_status())
    }

    fn set_team(&self, team: &Team) {
        self.get_job().inspect(|job| job.set_assignment(team.assignment));
    }

    fn create_certificate_evaluator(&self) -> CertificateEvaluator {
        self.tasks.as_ref().expect("only a member evaluates").0.create_certificate_evaluator()
    }

    fn get_job(&self) -> Option<&Job> {
        self.tasks.as_ref().map(|(tasks, _)| &tasks.job)
    }

    /// Accepts a start whose first column is a point of the tree.
    fn repair_start(&self, start: &[u8]) {
        self.update_threads(|threads| {
            let point = decode_solution(start, 2).ok().map(|values| values[0] as u64);
            let solution = (point.filter(|&point| point < threads.tree.parameters.point_count))
                .and_then(|point| {
                    threads.tree.find_best_point(Region { start: point, end: point + 1 })
                });
            solution.inspect(|&(point, objective)| threads.record_solution(point, objective));
            let outcome =
                if solution.is_some() { StartOutcome::Accepted } else { StartOutcome::Ignored };
            let start_index = threads.start_count;
            threads.start_count += 1;
            threads.send_event(SearchEvent::StartProcessed {
                start_index,
                outcome,
                solution: None,
            });
        });
    }

    fn choose_split(&self, path: &[Decision]) -> Option<Branch> {
        let region = self.threads.lock().tree.get_region(path);
        let value = (region.start + region.count_points() / 2) as i64 - 1;
        (region.count_points() > 1).then_some(Branch { column: 0, value })
    }
}
