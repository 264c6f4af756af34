//! The tasks of [`TaskKind::Decompose`] in one process: its queue, its mailbox and its combiner role.

use std::{
    collections::VecDeque,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::{Mutex, MutexGuard};
use rand::Rng;
use shunter_clock::Instant;
use shunter_cuts::Separator;
use shunter_model::Problem;
use shunter_presolve::{CliqueTable, Presolved};
use shunter_task::{Job, PublishedState, Recipient, TaskContext, TaskKind, TaskSource};

use crate::{
    Partition,
    bundle::Bundle,
    combiner::Combiner,
    detection::PartitionDetector,
    neighbourhood::TaskLimits,
    protocol::{ContentHash, Message, Report, Request, Response, Task, TaskResult, send_message},
    root_cuts::solve_first_relaxation,
    snapshot::{decode_partition, decode_snapshot},
    structure::Structure,
};

/// A running task reads the mailbox this often, so that no process waits for the end of a long task.
const MAILBOX_INTERVAL: Duration = Duration::from_millis(10);
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
const SUBMISSION_INTERVAL: Duration = Duration::from_millis(300);
/// The first multipliers wait this long for the end of the root's first round.
const RELAXATION_TIMEOUT: Duration = Duration::from_secs(10);
const RELAXATION_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A smaller problem does not wait, because beside a fast tree the root may get no thread.
const MAX_OWN_LP_NONZERO_COUNT: usize = 200_000;

/// See the module documentation.
pub struct DecomposeSource {
    job: Arc<Job>,
    problem: Problem,
    given_partition: Option<Partition>,
    presolved: Option<Arc<Presolved>>,
    separator: OnceLock<Separator<'static>>,
    /// Held briefly.
    queue: Mutex<Queue>,
    /// Held by the thread that reads the mailbox. No thread waits for it.
    control: Mutex<Control>,
}

#[derive(Default)]
struct Queue {
    tasks: VecDeque<(ContentHash, Task, Arc<Structure>)>,
    /// With the flag that cancels each.
    running: Vec<(ContentHash, Arc<AtomicBool>)>,
    claimed_thread_count: usize,
}

/// The search for the partition of a first combiner.
enum Detection {
    /// It has a detector after an interrupted task.
    Pending(Option<Box<PartitionDetector>>),
    /// With links, it waits for the root duals.
    Found {
        partition: Partition,
        has_links: bool,
    },
    NoStructure,
}

struct Control {
    structure: Option<Arc<Structure>>,
    /// Kept after the loss of the role, until another process has published a state as good.
    combiner: Option<Combiner>,
    detection: Detection,
    /// The versions of the latest states whose partition and whose snapshot were read.
    partition_version: Option<u64>,
    snapshot_version: Option<u64>,
    /// Whether a poll has named another partition than that of `structure`.
    is_structure_outdated: bool,
    first_relaxation_at: Option<Instant>,
    read_at: Instant,
    next_report_at: Instant,
    next_submission_at: Instant,
}

impl DecomposeSource {
    /// If `row_blocks` is empty, the combiner detects the blocks.
    pub fn new(job: Arc<Job>, problem: Problem, row_blocks: &[Option<u32>]) -> Self {
        let partition =
            (!row_blocks.is_empty()).then(|| Partition::from_labels(row_blocks.iter().copied()));
        let now = Instant::now();
        let control = Control {
            structure: None,
            combiner: None,
            detection: Detection::Pending(None),
            partition_version: None,
            snapshot_version: None,
            is_structure_outdated: false,
            first_relaxation_at: None,
            read_at: now,
            next_report_at: now,
            next_submission_at: now,
        };
        Self {
            job,
            problem,
            given_partition: partition,
            presolved: None,
            separator: OnceLock::new(),
            queue: Mutex::default(),
            control: control.into(),
        }
    }

    /// Lets the cuts use what presolve has learned about the problem.
    pub fn with_presolved(self, presolved: Arc<Presolved>) -> Self {
        Self { presolved: Some(presolved), ..self }
    }

    fn get_separator(&self) -> &Separator<'static> {
        self.separator.get_or_init(|| match self.presolved.as_deref() {
            Some(Presolved { cliques, implications, is_implied_integer, .. }) => {
                Separator::new(&self.problem, cliques, implications, is_implied_integer)
                    .into_owned()
            }
            None => {
                let cliques = CliqueTable::new(self.problem.column_count(), &[]);
                Separator::new(&self.problem, &cliques, &[], &[]).into_owned()
            }
        })
    }

    fn is_combiner(&self) -> bool {
        self.job.get_assignment().is_combiner[TaskKind::Decompose]
    }

    fn get_state_after(&self, version: Option<u64>) -> Option<PublishedState> {
        self.job.get_state(TaskKind::Decompose).filter(|state| Some(state.version) > version)
    }

    fn is_control_due(&self, control: &Control) -> bool {
        if self.job.has_messages(TaskKind::Decompose) {
            return true;
        } else if !self.is_combiner() {
            return control.is_structure_outdated
                && self.get_state_after(control.partition_version).is_some();
        }
        self.get_state_after(control.snapshot_version).is_some()
            || match (&control.combiner, &control.detection) {
                (Some(combiner), _) => {
                    combiner.is_state_requested() || Instant::now() >= combiner.poll_timeout()
                }
                (None, Detection::Pending(_)) => true,
                (None, Detection::Found { .. }) => {
                    control.read_at.elapsed() >= RELAXATION_POLL_INTERVAL
                        && self.job.get_relaxation().is_some()
                }
                (None, Detection::NoStructure) => false,
            }
    }

    fn load_partition(
        &self,
        control: &mut Control,
        state: &PublishedState,
    ) -> Option<Arc<Structure>> {
        control.partition_version = Some(state.version);
        let (partition, cuts) = decode_partition(&state.payload, &self.problem)?;
        control
            .structure
            .take_if(|structure| structure.partition != partition || structure.cuts != cuts);
        Some(
            control
                .structure
                .get_or_insert_with(|| Structure::new(&self.problem, partition, cuts).into())
                .clone(),
        )
    }

    /// Continues from the published state, or else starts from a partition and the root duals.
    fn start_combiner(&self, control: &mut Control, context: &mut dyn TaskContext) {
        let is_small = self.problem.nonzero_count() <= MAX_OWN_LP_NONZERO_COUNT;
        if let Some(state) = self.get_state_after(control.snapshot_version) {
            control.snapshot_version = Some(state.version);
            if control.combiner.as_ref().is_none_or(|own| state.bound > own.get_bound().get_value())
                && let Some(structure) = self.load_partition(control, &state)
            {
                let (snapshot, seed) =
                    (decode_snapshot(&state.payload), context.get_random().random());
                control.combiner = snapshot.and_then(|snapshot| {
                    // A sample without LP values counts as too weak, and the state does not store them.
                    let needs_lp = is_small
                        && snapshot.0.bounding.is_sampling()
                        && self.job.get_relaxation().is_none();
                    let values = needs_lp.then(|| solve_first_relaxation(&self.problem).values);
                    Combiner::from_snapshot(self.job.clone(), structure, snapshot, seed)
                        .map(|combiner| combiner.with_lp_values(values))
                });
            }
        }
        if control.combiner.is_some() {
            return;
        }
        if let Detection::Pending(detector) = &mut control.detection {
            control.detection = self.find_partition(detector.take(), context);
        }
        let Detection::Found { partition, has_links } = &control.detection else { return };
        let relaxation = self.job.get_relaxation().filter(|relaxation| {
            let age = control.first_relaxation_at.get_or_insert_with(Instant::now).elapsed();
            *has_links && (relaxation.round_count > 0 || age >= RELAXATION_TIMEOUT)
        });
        let relaxation = relaxation.or_else(|| {
            (*has_links && is_small).then(|| solve_first_relaxation(&self.problem).into())
        });
        if relaxation.is_some() || !has_links {
            let bundle = Bundle::from_relaxation(
                &self.problem,
                partition.clone(),
                relaxation.as_deref(),
                self.job.get_incumbent(),
                None,
                0,
            );
            control.combiner = Some(
                Combiner::new(
                    self.job.clone(),
                    bundle,
                    self.given_partition.is_some(),
                    context.get_random().random(),
                )
                .with_lp_values(relaxation.filter(|_| is_small).map(|root| root.values.clone())),
            );
        }
    }

    fn find_partition(
        &self,
        detector: Option<Box<PartitionDetector>>,
        context: &dyn TaskContext,
    ) -> Detection {
        let partition = if let Some(partition) = self.given_partition.clone() {
            Some(partition.absorb_linking_rows(&self.problem))
        } else {
            let mut detector =
                detector.unwrap_or_else(|| PartitionDetector::new(&self.problem).into());
            while detector.advance_level() {
                if context.should_stop() {
                    return Detection::Pending(Some(detector));
                }
            }
            detector.build_partition(&self.problem)
        };
        let Some(partition) = partition.filter(|partition| partition.block_count > 0) else {
            return Detection::NoStructure;
        };
        let summary = partition.summarize_blocks(&self.problem);
        tracing::debug!(?summary, "decomposition");
        Detection::Found {
            partition,
            has_links: summary.linking_row_count + summary.shared_column_count > 0,
        }
    }

    /// Handles the messages, and runs a step of the combiner.
    fn serve_mailbox(&self, control: &mut Control, context: &dyn TaskContext) {
        let (now, is_combiner) = (Instant::now(), self.is_combiner());
        let mut is_polled = self.read_messages(control, context);
        if control.is_structure_outdated
            && !is_combiner
            && let Some(state) = self.get_state_after(control.partition_version)
        {
            is_polled = self.load_partition(control, &state).is_some();
            (control.is_structure_outdated, control.next_report_at) = (false, now);
        }
        if let Some(combiner) = control.combiner.as_mut().filter(|_| is_combiner) {
            let report = self.queue.lock().create_report(combiner.get_structure());
            combiner.handle_report(self.job.get_assignment().process_index, &report);
            combiner.run_step(context);
            control.structure = Some(combiner.get_structure().clone());
            self.read_messages(control, context);
        } else if let Some(structure) =
            control.structure.as_ref().filter(|_| now >= control.next_report_at)
        {
            let report = self.queue.lock().create_report(structure);
            if is_polled || !report.task_ids.is_empty() {
                control.next_report_at = now + REPORT_INTERVAL;
                send_message(&self.job, Recipient::Combiner, &Message::Report(report, None));
            }
        }
        control.read_at = Instant::now();
    }

    /// Returns whether there was a poll.
    fn read_messages(&self, control: &mut Control, context: &dyn TaskContext) -> bool {
        let mut is_polled = false;
        for message in self.job.take_messages(TaskKind::Decompose) {
            match (postcard::from_bytes(&message.payload), &control.structure) {
                (Ok(Message::Poll { structure_hash, shares }), structure) => {
                    let thread_count = shares.claim_threads(&self.job);
                    self.queue.lock().claimed_thread_count = thread_count;
                    let own_hash = structure.as_ref().map(|structure| structure.structure_hash);
                    control.is_structure_outdated =
                        structure_hash.is_some() && own_hash != structure_hash;
                    is_polled = true;
                }
                (Ok(Message::Assign(tasks)), Some(structure)) => {
                    for bytes in tasks {
                        if let Ok(task) = postcard::from_bytes(&bytes) {
                            self.queue.lock().add_task(
                                ContentHash::from_bytes(&bytes),
                                task,
                                structure,
                            );
                        }
                    }
                }
                (Ok(Message::GapBlocks(blocks)), Some(structure)) => {
                    self.job.set_gap_columns(structure.sample_columns(&blocks));
                }
                (Ok(Message::Cancel(ids)), _) => self.queue.lock().cancel_tasks(&ids),
                (Ok(Message::Report(report, result)), _) => {
                    if let Some(combiner) = &mut control.combiner {
                        result
                            .into_iter()
                            .for_each(|result| combiner.handle_result(context, *result));
                        combiner.handle_report(message.sender_index, &report);
                    }
                }
                _ => {}
            }
        }
        is_polled
    }

    fn poll_mailbox(&self, context: &dyn TaskContext) {
        if let Some(mut control) = self.control.try_lock()
            && control.read_at.elapsed() >= MAILBOX_INTERVAL
        {
            self.serve_mailbox(&mut control, context);
        }
    }

    fn run_control(&self, context: &mut dyn TaskContext) {
        let Some(mut control) = self.control.try_lock() else { return };
        if self.is_combiner() {
            self.start_combiner(&mut control, context);
        }
        self.serve_mailbox(&mut control, context);
        if let Some(results) = control.combiner.as_mut().and_then(Combiner::take_cut_pass_results) {
            let should_stop = || {
                self.poll_mailbox(context);
                context.should_stop()
            };
            let relaxation = MutexGuard::unlocked(&mut control, || {
                results.solve_relaxation(context, &should_stop)
            });
            if let Some(combiner) = &mut control.combiner {
                combiner.finish_cut_pass(relaxation);
            }
            self.serve_mailbox(&mut control, context);
        }
        let now = Instant::now();
        if now >= control.next_submission_at
            && let Some(values) = control.combiner.as_mut().and_then(Combiner::take_solution)
        {
            control.next_submission_at = now + SUBMISSION_INTERVAL;
            drop(control);
            context.submit_solution(&values);
        }
    }

    fn run_queued_task(&self, context: &mut dyn TaskContext) {
        let is_cancelled = Arc::new(AtomicBool::new(false));
        let Some((task_id, task, structure)) = self.queue.lock().start_task(&is_cancelled) else {
            return;
        };
        let should_cancel = |context: &dyn TaskContext| {
            self.poll_mailbox(context);
            is_cancelled.load(Relaxed)
        };
        let time_limit = Duration::from_secs_f64(task.time_limit_seconds);
        let (limits, started_at) =
            (TaskLimits { time_limit, should_cancel: &should_cancel }, Instant::now());
        let response = match task.request {
            Request::Cuts(request) => Response::Cuts(request.run_cut_loop(
                &structure,
                self.get_separator(),
                context,
                limits,
            )),
            Request::Proof(request) => {
                Response::Proof(request.run_proof(&structure, context, limits))
            }
            Request::Search(request) => {
                Response::Search(request.run_search(&structure, context, limits))
            }
            Request::Master(request) => {
                let (values, is_optimal) = request.solve_master(context, limits);
                Response::Master(values, is_optimal)
            }
        };
        let (seconds, is_preempted) = (started_at.elapsed().as_secs_f64(), context.should_stop());
        let result = TaskResult { task_id, seconds, is_preempted, response };
        let report = self.queue.lock().finish_task(task_id, &structure);
        send_message(&self.job, Recipient::Combiner, &Message::Report(report, Some(result.into())));
    }
}

impl TaskSource for DecomposeSource {
    fn get_demand(&self) -> usize {
        let task_count = self.queue.lock().iter_task_ids().count();
        let is_control_due =
            self.control.try_lock().is_none_or(|control| self.is_control_due(&control));
        task_count.max(is_control_due.into())
    }

    fn run_task(&self, context: &mut dyn TaskContext) {
        self.run_control(context);
        self.run_queued_task(context);
        self.run_control(context);
    }
}

impl Queue {
    fn iter_task_ids(&self) -> impl Iterator<Item = ContentHash> {
        self.tasks.iter().map(|task| task.0).chain(self.running.iter().map(|task| task.0))
    }

    fn add_task(&mut self, id: ContentHash, task: Task, structure: &Arc<Structure>) {
        if task.structure_hash == structure.structure_hash
            && self.iter_task_ids().all(|known| known != id)
        {
            self.tasks.push_back((id, task, structure.clone()));
        }
    }

    fn cancel_tasks(&mut self, ids: &[ContentHash]) {
        self.tasks.retain(|task| !ids.contains(&task.0));
        let running = self.running.iter().filter(|task| ids.contains(&task.0));
        running.for_each(|(_, is_cancelled)| is_cancelled.store(true, Relaxed));
    }

    fn start_task(
        &mut self,
        is_cancelled: &Arc<AtomicBool>,
    ) -> Option<(ContentHash, Task, Arc<Structure>)> {
        self.tasks.pop_front().inspect(|task| self.running.push((task.0, is_cancelled.clone())))
    }

    /// The report still counts the thread of the task as running.
    fn finish_task(&mut self, id: ContentHash, structure: &Structure) -> Report {
        self.running.retain(|task| task.0 != id);
        let thread_count = self.claimed_thread_count.max(self.running.len() + 1);
        Report { thread_count, ..self.create_report(structure) }
    }

    fn create_report(&self, structure: &Structure) -> Report {
        Report {
            structure_hash: structure.structure_hash,
            task_ids: self.iter_task_ids().collect(),
            thread_count: self.claimed_thread_count.max(self.running.len()),
        }
    }
}
