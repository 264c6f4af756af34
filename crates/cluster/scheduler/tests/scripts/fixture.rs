//! A scheduler with a real ledger, and the messages of scripted workers.

use std::{collections::BTreeMap, time::Duration};

use shunter_ledger::{
    Action, BlobHash, Command, JobId, JobOptions, JobSpec, Ledger, NewJob, Operation, Preparation,
    RefinementBatch, Reply, Rules, WorkerId,
};
use shunter_protocol::{
    CheckpointReport, JobShare, Load, Pacing, Registration, Resumption, RunId, ToCoordinator,
    ToWorker, WorkerDescription,
};
use shunter_scheduler::{ConnectionId, Departure, Output, Scheduler, SchedulerConfig, Time};
use shunter_tree::{Branch, LeafId, Refinement, Subtree, SubtreeNode};

pub const RUN: RunId = RunId { job_id: JobId(1), epoch: 1 };
const STEP: Duration = Duration::from_millis(100);

pub struct Fixture {
    pub ledger: Ledger,
    pub scheduler: Scheduler,
    time: Time,
    pub root: LeafId,
    /// What each connection has received, and whether it was closed.
    pub inboxes: BTreeMap<u32, Vec<ToWorker>>,
    pub closed: Vec<u32>,
    /// Without it, each worker has a cache of its own.
    pub shared_cache_id: Option<u64>,
    /// Without it, each process has a name of its own, and so is no restart of another.
    pub worker_name: Option<&'static str>,
    /// While it is set, no action commits.
    pub is_disk_stalled: bool,
    /// What the next workers register with.
    pub memory_shortage: Option<shunter_protocol::MemoryShortage>,
}

pub fn apply_action(ledger: &mut Ledger, action: Action) -> Option<Reply> {
    ledger
        .apply(Command { unix_ms: 0, term_id: None, run_id: None, clocks: Vec::new(), action })
        .ok()
}

pub fn get_model_hash() -> BlobHash {
    BlobHash::hash_bytes(b"model")
}

pub fn create_load(assignment_count: u32, open_node_count: u32) -> Load {
    let idle_thread_count = u32::from(open_node_count == 0);
    Load {
        assignment_count,
        open_node_count,
        idle_thread_count,
        is_root_solved: true,
        ..Load::default()
    }
}

pub fn create_report(
    process_id: u64,
    sequence: u64,
    leaf_id: LeafId,
    subtree: Subtree,
) -> CheckpointReport {
    let refinements = vec![Refinement { leaf_id, subtree, cutoff: f64::INFINITY }];
    let worker = WorkerId(process_id);
    let batch = RefinementBatch { worker, sequence, refinements, statistics: Default::default() };
    CheckpointReport {
        batch,
        released_leaves: Vec::new(),
        unsolvable_leaves: Vec::new(),
        inventory: None,
    }
}

pub fn create_branching() -> Subtree {
    let child = SubtreeNode::Open { bound: 0.0 };
    Subtree::try_from(vec![SubtreeNode::Branch(Branch { column: 0, value: 0 }), child, child])
        .unwrap()
}

impl Fixture {
    /// Returns a presolved counting job whose root is open.
    pub fn new() -> Self {
        Self::create_presolved(JobOptions { is_counting: true, ..JobOptions::default() })
    }

    pub fn create_presolved(options: JobOptions) -> Self {
        let mut fixture = Self::submit_job(options, Rules::Version4);
        let preparation = Preparation::Presolved { blob: get_model_hash(), lattice: None };
        apply_action(&mut fixture.ledger, Action::Prepare(RUN.job_id, preparation));
        fixture.root = fixture.ledger.iter_running_jobs().next().unwrap().get_root_id().unwrap();
        fixture.run_scheduler();
        fixture
    }

    /// Returns a counting job that waits for presolve. `root` is not its root yet.
    pub fn create_unprepared() -> Self {
        Self::submit_job(JobOptions { is_counting: true, ..JobOptions::default() }, Rules::Version4)
    }

    /// Before [`Rules::Version6`], no reformulation runs beside the presolve.
    pub fn submit_job(options: JobOptions, rules: Rules) -> Self {
        let (mut ledger, time) = (Ledger::default(), Time::default());
        apply_action(&mut ledger, Action::AdoptRules(rules));
        let scheduler = Scheduler::new(SchedulerConfig::default(), &ledger, time);
        let (request_id, name, model) = (String::new(), String::new(), get_model_hash());
        let spec = JobSpec {
            settings: None,
            request_id,
            name,
            model,
            options,
            metadata: Default::default(),
        };
        apply_action(&mut ledger, Operation::Submit(NewJob::from_spec(spec)).into());
        let root = LeafId::derive_root(&[]);
        let mut fixture = Self {
            ledger,
            scheduler,
            time,
            root,
            inboxes: BTreeMap::new(),
            closed: Vec::new(),
            shared_cache_id: None,
            worker_name: None,
            memory_shortage: None,
            is_disk_stalled: false,
        };
        fixture.run_scheduler();
        fixture
    }

    pub fn run_scheduler(&mut self) {
        self.scheduler.advance(self.time, &self.ledger);
        while let Some(output) = self.scheduler.poll_output() {
            match output {
                Output::Send(connection, message) => {
                    self.inboxes.entry(connection.0).or_default().push(message)
                }
                Output::Close(connection) => self.closed.push(connection.0),
                Output::Propose(..) if self.is_disk_stalled => {}
                Output::Propose(_, action) => {
                    _ = self.ledger.apply(Command {
                        unix_ms: 0,
                        term_id: None,
                        run_id: None,
                        clocks: self.scheduler.iter_job_clocks().collect(),
                        action,
                    });
                }
                Output::Refine(run_id, batches) => {
                    let reply =
                        apply_action(&mut self.ledger, Action::Refine(run_id.job_id, batches));
                    self.scheduler.advance(self.time, &self.ledger);
                    if let Some(Reply::Refined(outcomes)) = reply {
                        self.scheduler.handle_outcomes(run_id, outcomes, &self.ledger);
                    }
                }
                Output::VerifyRefutation(run_id, suspicion, values) => {
                    let solution = (values == "feasible").then_some(shunter_ledger::Incumbent {
                        objective: suspicion.objective,
                        column_count: 1,
                        difference: values,
                        ..Default::default()
                    });
                    self.scheduler.handle_verification((run_id, suspicion, solution), &self.ledger);
                }
                Output::CommitSolution(..)
                | Output::CommitStart { .. }
                | Output::EncodeVector(..) => {
                    unreachable!("no script offers a solution")
                }
            }
            self.scheduler.advance(self.time, &self.ledger);
        }
    }

    pub fn register_worker(
        &mut self,
        connection: u32,
        process_id: u64,
        resumption: Option<Resumption>,
    ) {
        self.register_with_pacing(connection, process_id, resumption, Pacing::default());
    }

    pub fn register_with_pacing(
        &mut self,
        connection: u32,
        process_id: u64,
        resumption: Option<Resumption>,
        pacing: Pacing,
    ) {
        let description = WorkerDescription {
            process_id,
            name: self.worker_name.map_or_else(|| format!("worker{process_id}"), String::from),
            thread_count: 1,
            cache_id: self.shared_cache_id.unwrap_or(process_id),
            peer_address: Some(format!("worker{process_id}:1")),
            version: String::new(),
        };
        let registration = Registration {
            description,
            pacing,
            stored_blobs: Vec::new(),
            job: resumption
                .as_ref()
                .map(|state| JobShare { run_id: state.run_id, thread_limit: None }),
            presolving_run: None,
            memory_shortage: self.memory_shortage,
            resumption,
        };
        self.scheduler.handle_registration(ConnectionId(connection), registration, &self.ledger);
        self.run_scheduler();
    }

    pub fn add_idle_worker(&mut self, connection: u32, process_id: u64) {
        self.register_worker(connection, process_id, None);
        self.send_message(connection, ToCoordinator::Load(RUN, create_load(0, 0)));
    }

    pub fn send_message(&mut self, connection: u32, message: ToCoordinator) {
        self.scheduler.handle_message(ConnectionId(connection), message, &self.ledger);
        self.run_scheduler();
    }

    pub fn crash_worker(&mut self, connection: u32) {
        self.scheduler.handle_departure(ConnectionId(connection), Departure::Crash, &self.ledger);
        self.run_scheduler();
    }

    /// Only `live_connections` send heartbeats meanwhile.
    pub fn advance_time(&mut self, seconds: u32, live_connections: &[u32]) {
        for _ in 0..10 * seconds {
            self.time.monotonic += STEP;
            self.run_scheduler();
            live_connections
                .iter()
                .for_each(|&connection| self.send_message(connection, ToCoordinator::Heartbeat));
        }
    }

    pub fn list_assigned_leaves(&self, connection: u32) -> Vec<LeafId> {
        let sets = self.inboxes[&connection].iter().filter_map(|message| match message {
            ToWorker::Assign { leaves, .. } => Some(leaves.list_leaves()),
            _ => None,
        });
        sets.flatten().map(|leaf| leaf.id).collect()
    }

    pub fn has_assignment(&self, connection: u32) -> bool {
        self.inboxes[&connection].iter().any(|message| {
            matches!(
                message,
                ToWorker::Assign { .. } | ToWorker::Split(_) | ToWorker::Presolve { .. }
            )
        })
    }

    pub fn list_children(&self) -> Vec<LeafId> {
        create_branching().list_open_leaves(self.root).into_iter().map(|(id, _)| id).collect()
    }
}
