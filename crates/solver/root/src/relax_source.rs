//! The tasks of [`TaskKind::Relax`]: rounds of the cut loop on the combiner, and the decoding of its
//! states on the other processes.

use std::{
    cell::Cell,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use shunter_clock::Instant;
use shunter_first_order::RunStatus;
use shunter_model::Problem;
use shunter_presolve::Presolved;
use shunter_relax::CertifiedBound;
use shunter_task::{Job, PublishedState, TaskContext, TaskKind, TaskSource};

use crate::{
    SeparateSource,
    collection::{Collection, POLL_INTERVAL},
    cut_loop::FirstOrderRoot,
    distribution::Distributor,
    division::{SeparationCapacity, is_small},
    pacing::{StatePacer, compute_paced_seconds},
    packing::encode_payload,
    schedule::RoundLength,
    snapshot::RootSnapshot,
    snapshot_format_4,
};

/// The first-order solver gains nothing from a thread with fewer matrix entries.
const NONZEROS_PER_THREAD: usize = 60_000;
/// The first rounds guide every dive, and gain the most. They get this share of the combiner's threads.
const EARLY_SHARE: f32 = 0.6;
const EARLY_ROUND_COUNT: usize = 4;
/// The combiner separates unless all separating threads are this multiple of its own.
const MAX_SEPARATION_RATIO: f64 = 3.5;
/// A round that proves no more than the column bounds is followed by a pause of this multiple of its time.
/// The optimum of such a model is often that bound, so that only its solution is missing.
const PAUSE_FACTOR: u32 = 15;
const TRIVIAL_BOUND_TOLERANCE: f64 = 1e-4;
/// If a cost falls without a column bound, certification solves LPs as large as the simplex root. Below this
/// many rows that root is likely to finish, so a single thread leaves it this much time first.
const SIMPLEX_ROW_LIMIT: usize = 20_000;
const SIMPLEX_PRIORITY_DURATION: Duration = Duration::from_secs(30);
/// The share of its thread time that a process may spend on decoding states.
const DECODING_SHARE: f64 = 0.02;
const THREAD_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A raised objective limit lies this far above the threshold, relative to its magnitude. The
/// decomposition takes only cuts that hold beyond the incumbent.
const LIMIT_MARGIN: f64 = 1.0;

/// See the module documentation.
pub struct RelaxSource {
    job: Arc<Job>,
    presolved: Arc<Presolved>,
    separation: Arc<SeparateSource>,
    /// The bound that follows from the column bounds alone.
    column_bound: f64,
    /// Locked by the running task.
    state: Mutex<SourceState>,
}

struct SourceState {
    /// Kept after the loss of the role, until another process has published a state as good.
    root: Option<FirstOrderRoot>,
    /// The version of the latest state that was read.
    known_version: Option<u64>,
    next_decoding_at: Instant,
    pacer: StatePacer,
    /// When the root was loaded, and the age of its job then. Unlike the job's clock, that is reproducible.
    loaded_at: (Instant, f64),
    /// The size of the state that was loaded or encoded last.
    byte_count: Arc<AtomicUsize>,
    distributor: Distributor,
    divergence_count: usize,
    /// The time of the current round outside the separation.
    lp_duration: Duration,
    /// See [`PAUSE_FACTOR`].
    paused_until: Instant,
}

/// Returns the lowest objective within the column bounds. It is not certified, and only guides decisions.
fn compute_column_bound(problem: &Problem) -> f64 {
    let get_term = |(column, &cost): (usize, &f64)| match cost {
        0.0 => 0.0,
        0.0.. => cost * problem.column_lower[column],
        _ => cost * problem.column_upper[column],
    };
    problem.objective_offset + problem.objective.iter().enumerate().map(get_term).sum::<f64>()
}

impl RelaxSource {
    pub fn new(separation: Arc<SeparateSource>) -> Self {
        let mut state = SourceState {
            root: None,
            known_version: None,
            next_decoding_at: Instant::now(),
            pacer: StatePacer::new(Instant::now()),
            loaded_at: (Instant::now(), 0.0),
            byte_count: Arc::default(),
            distributor: Distributor::new(),
            divergence_count: 0,
            lp_duration: Duration::ZERO,
            paused_until: Instant::now(),
        };
        let (job, presolved) = (separation.job.clone(), separation.presolved.clone());
        let problem = &presolved.problem;
        let column_bound = compute_column_bound(problem);
        if column_bound == f64::NEG_INFINITY
            && job.get_assignment().cluster_thread_count == 1
            && !is_small(problem)
            && problem.row_count() < SIMPLEX_ROW_LIMIT
        {
            state.paused_until += SIMPLEX_PRIORITY_DURATION;
        }
        Self { job, presolved, separation, column_bound, state: Mutex::new(state) }
    }

    fn is_combiner(&self) -> bool {
        self.job.get_assignment().is_combiner[TaskKind::Relax]
    }

    fn get_unread_state(&self, state: &SourceState) -> Option<PublishedState> {
        let published = self.job.get_state(TaskKind::Relax);
        published.filter(|published| Some(published.version) > state.known_version)
    }

    fn is_finished(&self, root: &FirstOrderRoot) -> bool {
        let assignment = self.job.get_assignment();
        let job_bound = assignment.job_bound.max(self.job.get_bound());
        // The decomposition builds on these cuts, so its bound does not make them useless.
        let is_overtaken =
            assignment.has_tree && root.schedule.is_overtaken(job_bound, assignment.has_tree);
        root.is_separation_due()
            && (root.has_stalled() || is_overtaken)
            && self.find_higher_limit(root).is_none()
    }

    fn is_round_due(&self, root: &FirstOrderRoot, state: &SourceState) -> bool {
        Instant::now() >= state.paused_until && !self.is_finished(root)
    }

    /// Returns whether the LP of a large model has converged to about [`Self::column_bound`].
    fn is_bound_trivial(&self, root: &FirstOrderRoot) -> bool {
        let tolerance = TRIVIAL_BOUND_TOLERANCE
            * (self.column_bound - self.presolved.problem.objective_offset).abs().max(1.0);
        let objectives =
            [root.get_bound().get_value(), root.get_solver().get_progress().primal_objective];
        !is_small(&self.presolved.problem)
            && objectives.iter().all(|objective| (objective - self.column_bound).abs() < tolerance)
    }

    /// Returns the objective limit that `root` needs, once its own keeps the job's bound from reaching the
    /// incumbent. A poor incumbent alone is no reason: it is usually improved long before.
    fn find_higher_limit(&self, root: &FirstOrderRoot) -> Option<f64> {
        let threshold = self.job.get_committed_threshold();
        let job_bound = self.job.get_assignment().job_bound.max(self.job.get_bound());
        let is_limiting = root.has_stalled() || job_bound >= root.objective_limit;
        (is_limiting && root.objective_limit < threshold && threshold < f64::MAX)
            .then(|| threshold + LIMIT_MARGIN * threshold.abs().max(1.0))
    }

    /// Continues from the published state, if there is one.
    fn load_root(&self, context: &dyn TaskContext, state: &mut SourceState) -> FirstOrderRoot {
        let payload =
            self.job.get_state(TaskKind::Relax).map(|state| state.payload).unwrap_or_default();
        let Some(snapshot) = RootSnapshot::decode_state(&payload) else {
            let root = FirstOrderRoot::new(&self.presolved.problem);
            state.pacer = StatePacer::new(Instant::now());
            return root;
        };
        let successor_job_seconds = snapshot.successor_job_seconds;
        let mut root = FirstOrderRoot::from_snapshot(&self.presolved.problem, snapshot);
        // The last offer of the previous combiner may be lost, and a finished root runs no further round.
        root.run_solver(1, 0, &|| false, &mut |offer| context.offer_bound(offer));
        self.job.set_relaxation(root.export_relaxation().into());
        state.byte_count.store(payload.len(), Relaxed);
        state.loaded_at = (Instant::now(), self.get_job_seconds());
        state.pacer = StatePacer::from_state(
            Instant::now(),
            compute_paced_seconds(payload.len(), state.loaded_at.1),
            successor_job_seconds - self.get_job_seconds(),
        );
        root
    }

    /// Returns the time on the only clock that all combiners share.
    fn get_job_seconds(&self) -> f64 {
        self.job.get_assignment().job_age_seconds.into()
    }

    fn reserve_threads(&self, context: &dyn TaskContext) -> usize {
        let useful_count = 1 + self.presolved.problem.nonzero_count() / NONZEROS_PER_THREAD;
        context.reserve_threads(useful_count)
    }

    /// Collects cuts, and starts the next round with them.
    fn separate_solution(
        &self,
        context: &mut dyn TaskContext,
        root: &mut FirstOrderRoot,
        state: &mut SourceState,
    ) {
        let (thread_count, started_at) = (self.reserve_threads(context), Instant::now());
        let lp_duration = std::mem::take(&mut state.lp_duration);
        let assignment = self.job.get_assignment();
        let separating_thread_count = state.distributor.estimate_thread_count(&assignment);
        // In a large cluster, further iterations are worth more than a few more separating threads.
        let is_overlapped = separating_thread_count >= MAX_SEPARATION_RATIO * thread_count as f64;
        let capacity = SeparationCapacity {
            thread_count: separating_thread_count,
            process_count: assignment.process_count,
        };
        let batch = root.create_batch(lp_duration, capacity, context.get_random());
        let region_count = batch.regions.len();
        let own_thread_count = if is_overlapped { 0 } else { thread_count };
        let executor = root.get_solver().get_executor();
        let collection = Collection::new(
            &self.separation,
            &mut state.distributor,
            batch,
            own_thread_count,
            executor,
        );
        let packing_duration = started_at.elapsed();
        if thread_count > 1 && root.get_round_count() >= EARLY_ROUND_COUNT {
            let size_factor = root.schedule.get_size_factor();
            root.divider.start_divisions(&root.lp, capacity, size_factor, context.get_random());
        }
        let should_stop = || {
            collection.poll_messages();
            self.job.is_state_requested(TaskKind::Relax)
                || context.should_stop()
                || !self.is_combiner()
        };
        root.certify_short_round(thread_count, &should_stop, &mut |offer| {
            context.offer_bound(offer)
        });
        let polishing_duration = started_at.elapsed() - packing_duration;
        let mut pool_duration = Duration::ZERO;
        let (separator, mut pooled_cuts) =
            (self.separation.get_separator(root.objective_limit), Vec::new());
        collection.separate_regions(context, own_thread_count, || {
            pooled_cuts = root.select_pooled_cuts(&separator);
            pool_duration = started_at.elapsed() - packing_duration - polishing_duration;
        });
        let should_stop =
            || collection.is_complete() || context.should_stop() || !self.is_combiner();
        root.converge_bound(thread_count, &should_stop, &mut |offer| context.offer_bound(offer));
        while !should_stop() {
            std::thread::sleep(POLL_INTERVAL);
        }
        let (results, collected_at) = (collection.take_results(), Instant::now());
        let pooled_count = pooled_cuts.len();
        self.update_fixings(root);
        let length = match is_overlapped {
            _ if is_small(&self.presolved.problem) => RoundLength::Long,
            true => RoundLength::Overlapped,
            false => RoundLength::Short,
        };
        root.start_round(pooled_cuts, &results, length);
        // The new cuts have not yet disturbed the iterate, which guides the other processes.
        self.publish_state_if_due(root, state);
        state.lp_duration = packing_duration + collected_at.elapsed();
        tracing::debug!(
            "LP {lp_duration:.2?}, packing {packing_duration:.2?}, separation {:.2?} with polishing {polishing_duration:.2?} and pool {pool_duration:.2?}, rebuilding {:.2?}; {} of {region_count} regions, {} steps, {:.1} thread-seconds, {} cuts, {pooled_count} from the pool, bound {}",
            collected_at - started_at - packing_duration,
            collected_at.elapsed(),
            results.len(),
            results.iter().map(|result| result.step_count).sum::<usize>(),
            results.iter().map(|result| result.seconds).sum::<f64>(),
            results.iter().map(|result| result.cuts.len()).sum::<usize>(),
            root.get_bound().get_value(),
        );
    }

    /// Runs to the end of a round, unless the task is preempted or the role moves.
    fn run_round(
        &self,
        context: &mut dyn TaskContext,
        root: &mut FirstOrderRoot,
        state: &mut SourceState,
    ) {
        let share = if root.get_round_count() < EARLY_ROUND_COUNT { EARLY_SHARE } else { 0.0 };
        self.job.set_minimum_share(TaskKind::Relax, TaskKind::Relax, share);
        if let Some(objective_limit) = self.find_higher_limit(root) {
            root.raise_objective_limit(objective_limit);
        } else if root.is_separation_due() {
            self.separate_solution(context, root, state);
        }
        let mut started_at = Instant::now();
        // New cuts disturb the iterate, so a state waits for the end of the round, up to one more interval.
        let mut export_at = state.pacer.get_due_time();
        if root.get_round_count() > 0 {
            export_at = export_at.max(started_at) + state.pacer.get_interval();
        }
        let context = &*context;
        let should_stop = || context.should_stop() || !self.is_combiner();
        let mut status = RunStatus::Interrupted;
        while status == RunStatus::Interrupted && !should_stop() {
            let (thread_count, polled_at) =
                (self.reserve_threads(context), Cell::new(Instant::now()));
            let should_pause = || {
                if polled_at.get().elapsed() < THREAD_POLL_INTERVAL {
                    return false;
                }
                polled_at.set(Instant::now());
                polled_at.get() >= export_at
                    || self.job.is_state_requested(TaskKind::Relax)
                    || self.reserve_threads(context) != thread_count
            };
            status = root.run_iterations(
                thread_count,
                &|| should_stop() || should_pause(),
                &mut |offer| context.offer_bound(offer),
            );
            state.lp_duration += std::mem::replace(&mut started_at, Instant::now()).elapsed();
            if root.get_solver().is_diverging() {
                self.handle_divergence(context, root, state);
            }
            if status != RunStatus::Interrupted
                || Instant::now() >= export_at
                || self.job.is_state_requested(TaskKind::Relax)
                || should_stop()
            {
                self.job.set_relaxation(root.export_relaxation().into());
                self.publish_state_if_due(root, state);
                export_at = state.pacer.get_due_time();
            }
        }
        let (round, bound, cut_count) =
            (root.get_round_count(), root.get_bound().get_value(), root.lp.cuts.len());
        let thread_count = root.get_solver().get_executor().get_thread_count();
        let progress = root.get_solver().get_progress();
        self.job.log.add_line(
            format!("first-order root: round {round}, {cut_count} cuts, bound"),
            Some(bound),
        );
        tracing::debug!(
            round,
            thread_count,
            bound,
            cut_count,
            nonzero_count = root.get_problem().nonzero_count(),
            progress.iteration_count,
            progress.primal_objective,
            progress.lagrangian,
            progress.dual_objective,
            primal_weight = root.get_solver().get_primal_weight(),
            "first-order round"
        );
    }

    /// The time of a commit is not reproducible, so it starts no task in a solve on one thread.
    fn are_fixings_outdated(&self, root: &FirstOrderRoot) -> bool {
        self.job.get_committed_threshold() < root.fixings.threshold
            && self.job.get_assignment().cluster_thread_count > 1
    }

    fn update_fixings(&self, root: &mut FirstOrderRoot) {
        root.update_fixings(self.job.get_committed_threshold());
        self.job.set_fixings(root.fixings.clone());
    }

    fn handle_divergence(
        &self,
        context: &dyn TaskContext,
        root: &FirstOrderRoot,
        state: &mut SourceState,
    ) {
        // The first iterates of a feasible problem can look diverging too.
        if root.get_round_count() > 0 {
            state.divergence_count += 1;
            if state.divergence_count.is_power_of_two() || root.has_stalled() {
                context.report_conflict(CertifiedBound::from_remote_bound(
                    root.offered_bound.get_value(),
                ));
            }
        }
    }

    fn publish_state_if_due(&self, root: &FirstOrderRoot, state: &mut SourceState) {
        // The early rounds change the solution most, and take milliseconds on a small problem.
        let has_doubled_rounds =
            root.is_separation_due() && root.get_round_count().is_power_of_two();
        let is_due = Instant::now() >= state.pacer.get_due_time()
            || has_doubled_rounds
            || self.job.is_state_requested(TaskKind::Relax)
            || self.is_finished(root);
        if is_due && self.is_combiner() {
            let (job, bound, finish_snapshot) =
                (self.job.clone(), root.get_bound().get_value(), root.start_snapshot());
            let byte_count = state.byte_count.clone();
            let age_seconds = state.loaded_at.1 + state.loaded_at.0.elapsed().as_secs_f64();
            let paced_seconds = compute_paced_seconds(byte_count.load(Relaxed), age_seconds);
            let successor_job_seconds =
                self.get_job_seconds() + state.pacer.record_state(Instant::now(), paced_seconds);
            root.get_solver().get_executor().spawn_task(move || {
                let snapshot = RootSnapshot { successor_job_seconds, ..finish_snapshot() };
                let payload = match job.has_latest_formats() {
                    true => encode_payload(&snapshot),
                    false => snapshot_format_4::encode_snapshot(snapshot),
                };
                byte_count.store(payload.len(), Relaxed);
                job.publish_state(TaskKind::Relax, bound, payload);
            });
        }
    }

    fn decode_state(&self, published: &PublishedState, state: &mut SourceState) {
        let started_at = Instant::now();
        if let Some(snapshot) = RootSnapshot::decode_state(&published.payload) {
            self.job.set_fixings(snapshot.fixings.clone());
            self.job.set_relaxation(snapshot.build_relaxation(&self.presolved.problem).into());
        }
        state.next_decoding_at = started_at
            + started_at.elapsed().div_f64(DECODING_SHARE * self.job.thread_count as f64);
    }
}

impl TaskSource for RelaxSource {
    fn get_demand(&self) -> usize {
        let Some(state) = self.state.try_lock() else { return 1 };
        let has_unread_state = self.get_unread_state(&state).is_some();
        usize::from(if self.is_combiner() {
            has_unread_state
                || state.root.as_ref().map_or(Instant::now() >= state.paused_until, |root| {
                    self.is_round_due(root, &state) || self.are_fixings_outdated(root)
                })
        } else {
            has_unread_state && Instant::now() >= state.next_decoding_at
        })
    }

    fn run_task(&self, context: &mut dyn TaskContext) {
        let Some(mut state) = self.state.try_lock() else { return };
        let unread = self.get_unread_state(&state);
        if let Some(published) = &unread {
            state.known_version = Some(published.version);
            state.root.take_if(|root| published.bound >= root.get_bound().get_value());
        }
        if self.is_combiner() {
            let mut root = state.root.take().unwrap_or_else(|| self.load_root(context, &mut state));
            while self.is_round_due(&root, &state) {
                let started_at = Instant::now();
                self.run_round(context, &mut root, &mut state);
                if root.is_separation_due() && self.is_bound_trivial(&root) {
                    state.paused_until =
                        Instant::now() + PAUSE_FACTOR * started_at.elapsed().max(state.lp_duration);
                }
                // Between two tasks, other kinds would take the reserved threads for seconds.
                if root.get_solver().get_executor().get_thread_count() == 1
                    || context.should_stop()
                    || !self.is_combiner()
                    || self.get_unread_state(&state).is_some()
                {
                    break;
                }
            }
            self.update_fixings(&mut root);
            state.root = Some(root);
        } else if let Some(published) = unread.filter(|_| state.root.is_none()) {
            self.decode_state(&published, &mut state);
        }
    }
}
