//! The real solver as a [`SearchBackend`].

use std::{
    cell::Cell,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::JoinHandle,
    time::{Duration, Instant},
};

use bytes::Bytes;
use shunter_ledger::{Conflict, StartOutcome};
use shunter_model::{Array, DecodeError, Problem, decode_solution};
use shunter_parallel::ThreadPool;
use shunter_protocol::{
    MemberStatus, Repetition, RepetitionResult, SingleThreadRun, Team, TreeShortage,
};
use shunter_search::{
    PoolConfig, PrepareOptions, Prepared, ProgramGoal, RegionResult, SearchPool, Settings,
    explain_conflict, prepare_reformulated, prepare_with_blocks,
};
use shunter_settings::{MethodStatistics, Scope};
use shunter_task::Job;
use shunter_transport::run_blocking;
use shunter_tree::{Branch, Cutoff, Decision, Frontier, Statistics};

use crate::{
    CertificateEvaluator, EventSender, GuestEvaluator, LeafRepeater, ModelBuilder, PreparedJob,
    PresolvedModel, ReformulationSetup, Search, SearchBackend, SearchEvent, SearchSetup,
    memory::measure_memory, stopping::watch_stopped_work,
};

const MEMORY_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const PROGRAM_MEMORY_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// A repeated leaf and a model that replaces the searched one each have a presolve of their own.
const COPY_BYTES_PER_NONZERO: u64 = 400;
const MIN_REPETITION_BYTES: u64 = 128 << 20;
/// The blocks of a reformulation take far more work for each nonzero than the loops of presolve.
const MIN_NONZERO_COUNT_PER_THREAD: usize = 5000;

#[derive(Clone, Copy, Debug, Default)]
#[non_exhaustive]
pub struct SolverBackend;

pub struct SolverSearch {
    pool: SearchPool,
    config: PoolConfig,
    scope: Scope,
    memory_limit_bytes: Option<u64>,
    next_memory_check_at: Cell<Instant>,
}

impl Drop for SolverSearch {
    fn drop(&mut self) {
        let threads = self.pool.take_thread_handles();
        watch_stopped_work(move || threads.iter().all(JoinHandle::is_finished));
    }
}

impl SearchBackend for SolverBackend {
    type Search = SolverSearch;

    async fn prepare_job(
        &self,
        model: Bytes,
        is_counting: bool,
        scope: Scope,
        stop: Arc<AtomicBool>,
    ) -> Result<PreparedJob, String> {
        run_catching_panic(scope, move || {
            let model = Array::from_owner(model);
            let original = Problem::decode_blob(model.clone())?;
            let row_blocks = shunter_model::decode_row_blocks(model.clone())?;
            let prepared = ThreadPool::for_nonzero_count(original.nonzero_count()).run_work(|| {
                prepare_with_blocks(&original, &row_blocks, &PrepareOptions { is_counting }, &stop)
            });
            Ok(match prepared.find_conflicting_rows(&stop) {
                Some(rows) => {
                    let (message, rows) = explain_conflict("presolve", model, &rows);
                    PreparedJob::Infeasible(Conflict { message, rows })
                }
                None => PreparedJob::Presolved(encode_prepared(&prepared)),
            })
        })
        .await
    }

    async fn reformulate_model(
        &self,
        model: Bytes,
        setup: ReformulationSetup,
        stop: Arc<AtomicBool>,
    ) -> Result<Option<PresolvedModel>, String> {
        run_catching_panic(setup.scope.clone(), move || {
            let model = Array::from_owner(model);
            let original = Problem::decode_blob(model.clone())?;
            // The modeller's decomposition refers to the original rows.
            if !shunter_model::decode_row_blocks(model)?.is_empty()
                || !has_memory_for_copy(&original, 0, setup.memory_limit_bytes)
            {
                return Ok(None);
            }
            let ReformulationSetup { is_counting, is_audited, thread_count, .. } = setup;
            let options = shunter_structure::Options { is_counting, is_audited };
            Ok(create_thread_pool(&original, thread_count).run_work(|| {
                prepare_reformulated(&original, &options, &stop).as_ref().map(encode_prepared)
            }))
        })
        .await
    }

    async fn start_search(&self, setup: SearchSetup) -> Result<SolverSearch, String> {
        run_catching_panic(setup.scope.clone(), move || {
            let events = setup.events.clone();
            let on_event = move |event| _ = events.send(SearchEvent::Task(event));
            let model = Array::from_owner(setup.model);
            let job = Job::new(setup.thread_count, false, on_event);
            job.set_audited(setup.is_audited);
            if let Some(usage) = measure_memory(setup.memory_limit_bytes) {
                job.set_spare_memory_bytes(usage.get_spare_bytes());
            }
            let config = PoolConfig {
                job: Some(job.into()),
                original: Problem::decode_blob(model.clone())?,
                prepared: Arc::new(decode_prepared(model.clone(), setup.presolved)?),
                cutoff_rule: setup.cutoff_rule,
                thread_count: setup.thread_count,
                seed: setup.seed,
                settings: Settings::default(),
                max_open_node_count: usize::MAX,
            };
            log_presolved_size(&config);
            let pool = start_pool(config.clone(), setup.single_thread_run, model, setup.events);
            Ok(SolverSearch {
                pool,
                config,
                scope: setup.scope,
                memory_limit_bytes: setup.memory_limit_bytes,
                next_memory_check_at: Instant::now().into(),
            })
        })
        .await
    }

    fn solve_program(
        &self,
        program: Bytes,
        memory_limit_bytes: Option<u64>,
        stop: Arc<AtomicBool>,
    ) -> Option<Bytes> {
        let (problem, goal) = ProgramGoal::decode_program(Array::from_owner(program)).ok()?;
        // No estimate bounds the fill of the factors.
        let checked_at = parking_lot::Mutex::new(Instant::now());
        let should_stop = Arc::new(move || {
            let checked_at = &mut *checked_at.lock();
            if checked_at.elapsed() >= PROGRAM_MEMORY_CHECK_INTERVAL {
                *checked_at = Instant::now();
                let usage = measure_memory(memory_limit_bytes);
                stop.fetch_or(usage.is_some_and(|usage| usage.get_spare_bytes() == 0), Relaxed);
            }
            stop.load(Relaxed)
        });
        let solve = AssertUnwindSafe(|| goal.solve_program(&problem, should_stop));
        Some(catch_unwind(solve).ok()??.encode().into())
    }

    fn create_guest_evaluator(&self, model: Bytes, presolved: Bytes) -> Option<GuestEvaluator> {
        let decode = || decode_prepared(Array::from_owner(model), presolved);
        let prepared = catch_unwind(AssertUnwindSafe(decode)).ok()?.ok()?;
        Some(Arc::new(move |certificate, stop| {
            evaluate_certificate(&prepared, certificate, 1, &|| stop.load(Relaxed))
        }))
    }
}

fn create_thread_pool(problem: &Problem, max_thread_count: usize) -> ThreadPool {
    let useful_count = problem.nonzero_count() / MIN_NONZERO_COUNT_PER_THREAD;
    ThreadPool::with_thread_count(useful_count.min(max_thread_count))
}

/// Returns whether this process can take `fixed_bytes`, and work on a copy of `problem`.
fn has_memory_for_copy(problem: &Problem, fixed_bytes: u64, limit_bytes: Option<u64>) -> bool {
    let required_bytes = fixed_bytes + COPY_BYTES_PER_NONZERO * problem.nonzero_count() as u64;
    measure_memory(limit_bytes).is_none_or(|usage| usage.get_spare_bytes() >= required_bytes)
}

fn encode_prepared(prepared: &Prepared) -> PresolvedModel {
    PresolvedModel {
        blob: Bytes::from_owner(shunter_model::compress_blob(prepared.encode())),
        lattice: prepared.get_lattice(),
    }
}

fn decode_prepared(model: Array<u8>, presolved: Bytes) -> Result<Prepared, DecodeError> {
    Prepared::decode(Array::from_owner(presolved))?.with_penalties(model)
}

fn evaluate_certificate(
    prepared: &Prepared,
    certificate: &[u8],
    thread_count: usize,
    should_stop: &(dyn Fn() -> bool + Sync),
) -> f64 {
    let evaluate =
        || prepared.evaluate_certificate(certificate, thread_count, should_stop).get_value();
    // A certificate with an invalid index proves nothing.
    catch_unwind(AssertUnwindSafe(evaluate)).unwrap_or(f64::NEG_INFINITY)
}

fn log_presolved_size(config: &PoolConfig) {
    let problem = config.prepared.get_problem();
    let [rows, columns, nonzeros] =
        [problem.row_count(), problem.column_count(), problem.nonzero_count()];
    let text = format!("presolve: {rows} rows, {columns} columns and {nonzeros} nonzeros remain");
    let reports = config.prepared.list_step_reports().iter();
    for text in reports.map(|report| format!("structure: {report}")).chain([text]) {
        config.job.iter().for_each(|job| job.log.add_line(text.clone(), None));
    }
}

impl Search for SolverSearch {
    fn with_frontier<R>(&self, access: impl FnOnce(&mut Frontier) -> R) -> R {
        self.pool.with_frontier(access)
    }

    fn is_root_solved(&self) -> bool {
        self.pool.is_root_solved()
    }

    fn set_incumbent(&self, objective: f64, values: Option<Arc<[f64]>>) {
        self.pool.set_incumbent(objective, values);
    }

    fn set_racing_variant(&self, variant: u32) {
        self.pool.set_racing_variant(variant);
    }

    fn set_open_node_limits(&self, depth_first_limit: usize, best_first_limit: usize) {
        self.pool.set_open_node_limits(depth_first_limit, best_first_limit);
    }

    fn request_flush(&self) {
        self.pool.request_flush();
    }

    fn confirm_checkpoint(&self) {
        self.pool.confirm_checkpoint();
    }

    fn request_surplus(&self) {
        self.pool.request_surplus();
    }

    fn set_suspended(&self, is_suspended: bool) {
        self.pool.set_suspended(is_suspended);
    }

    fn take_statistics(&self) -> Statistics {
        self.adapt_to_memory();
        self.pool.take_statistics()
    }

    fn take_methods(&self) -> MethodStatistics {
        self.pool.take_methods()
    }

    fn has_unreduced_proof(&self) -> bool {
        self.pool.has_unreduced_proof()
    }

    fn adapt_to_memory(&self) {
        if Instant::now() >= self.next_memory_check_at.get() {
            self.next_memory_check_at.set(Instant::now() + MEMORY_CHECK_INTERVAL);
            if let Some(usage) = measure_memory(self.memory_limit_bytes) {
                self.pool.adapt_to_memory(usage);
            }
        }
    }

    fn limit_threads(&self, thread_count: usize) {
        self.pool.limit_threads(thread_count);
    }

    fn reserve_threads(&self, thread_count: usize) {
        self.pool.reserve_threads(thread_count);
    }

    fn take_due_presolve(&self, cutoff: Cutoff, thread_count: usize) -> Option<ModelBuilder> {
        let presolve = self.pool.take_due_presolve(cutoff.threshold)?;
        let (problem, scope) = (self.config.prepared.get_problem().clone(), self.scope.clone());
        if !has_memory_for_copy(&problem, 0, self.memory_limit_bytes) {
            return None;
        }
        Some(Box::new(move |stop| {
            let build = || {
                create_thread_pool(&problem, thread_count)
                    .run_work(|| presolve.run_presolve(stop).as_ref().map(encode_prepared))
            };
            scope.run_inside(|| catch_unwind(AssertUnwindSafe(build))).ok()?
        }))
    }

    fn export_hints(&self) -> Option<Vec<u8>> {
        self.pool.export_hints()
    }

    fn import_hints(&self, hints: &[u8]) {
        self.pool.import_hints(hints);
    }

    fn take_member_status(&self) -> Option<MemberStatus> {
        Some(MemberStatus {
            report: self.pool.take_report()?,
            busy_thread_count: self.pool.get_busy_thread_count() as u32,
            tree_shortage: (self.get_job().and_then(Job::get_tree_shortage))
                .map(|(required_bytes, free_bytes)| TreeShortage { required_bytes, free_bytes }),
        })
    }

    fn set_team(&self, team: &Team) {
        if let Some(job) = self.get_job() {
            job.set_audited(team.is_audited);
            job.set_latest_formats(team.rules >= shunter_ledger::Rules::Version6);
            job.record_bound(team.root_bound);
        }
        self.pool.set_assignment(team.assignment);
    }

    fn create_certificate_evaluator(&self) -> CertificateEvaluator {
        let prepared = self.config.prepared.clone();
        let (job, thread_count) =
            (self.config.job.as_ref().map(Arc::downgrade), self.config.thread_count);
        Box::new(move |certificate| {
            let has_job_ended = || job.as_ref().is_some_and(|job| job.strong_count() == 0);
            evaluate_certificate(&prepared, certificate, thread_count, &has_job_ended)
        })
    }

    fn create_leaf_repeater(&self) -> Option<LeafRepeater> {
        let (prepared, original) = (self.config.prepared.clone(), self.config.original.clone());
        if !has_memory_for_copy(
            prepared.get_problem(),
            MIN_REPETITION_BYTES,
            self.memory_limit_bytes,
        ) {
            return None;
        }
        Some(Box::new(move |Repetition { path, cutoff, time_limit }, stop| {
            let repeat = || prepared.repeat_region(&original, (path, *cutoff), *time_limit, stop);
            match catch_unwind(AssertUnwindSafe(repeat)) {
                Ok(RegionResult::Closed(count)) => RepetitionResult::Closed(count),
                Ok(RegionResult::PartialCount(count)) => RepetitionResult::PartialCount(count),
                Ok(RegionResult::Solution { objective, values }) => RepetitionResult::Solution {
                    objective,
                    values: shunter_model::encode_solution(&values).into(),
                },
                Ok(RegionResult::Undecided) | Err(_) => RepetitionResult::Undecided,
            }
        }))
    }

    fn get_job(&self) -> Option<&Job> {
        self.config.job.as_deref()
    }

    fn repair_start(&self, start: &[u8]) {
        // The pool ignores a vector of the wrong length, and reports that.
        let values =
            decode_solution(start, self.config.original.column_count()).unwrap_or_default();
        let convert_value = |value: f64| (!value.is_nan()).then_some(value);
        self.pool.repair_start_solution(values.into_iter().map(convert_value).collect());
    }

    fn choose_split(&self, path: &[Decision]) -> Option<Branch> {
        let problem = self.config.prepared.get_problem();
        let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
        for decision in path.iter().filter(|decision| !decision.branch.is_on_sum()) {
            let column = decision.branch.column as usize;
            decision.tighten_bounds(&mut lower[column], &mut upper[column]);
        }
        let column = (0..problem.column_count())
            .find(|&column| problem.is_integer[column] && upper[column] - lower[column] >= 1.0)?;
        let value = 0.0_f64.clamp(lower[column], upper[column] - 1.0).floor() as i64;
        Some(Branch { column: column as u32, value })
    }
}

fn start_pool(
    config: PoolConfig,
    run: Option<SingleThreadRun>,
    model: Array<u8>,
    events: EventSender,
) -> SearchPool {
    // A closed channel means that the session has ended, and the pool is about to stop.
    SearchPool::start_synchronized(config, run.map(|run| run.has_pending_start), move |event| {
        _ = events.send(convert_event(event, &model))
    })
}

fn convert_event(event: shunter_search::SearchEvent, model: &Array<u8>) -> SearchEvent {
    use shunter_search::{SearchEvent as Event, StartOutcome as Outcome};
    match event {
        Event::Solution { objective, values } => SearchEvent::Solution { objective, values },
        Event::RunningDry => SearchEvent::RunningDry,
        Event::Drained | Event::Flushed | Event::SurplusAvailable | Event::RootSolved => {
            SearchEvent::FrontierChanged
        }
        Event::GapReached => SearchEvent::GapReached,
        Event::RootBoundRaised => SearchEvent::RootBoundRaised,
        Event::ImprovingRay | Event::Unbounded { .. } => SearchEvent::UnboundedRay,
        Event::Conflict { rows } => {
            let (message, rows) = explain_conflict("the LP relaxation", model.clone(), &rows);
            SearchEvent::Conflict(Conflict { message, rows })
        }
        Event::StartSolutionProcessed { start_index, outcome, solution } => {
            let outcome = match outcome {
                Outcome::Accepted => StartOutcome::Accepted,
                Outcome::Repaired => StartOutcome::Repaired,
                Outcome::Ignored => StartOutcome::Ignored,
            };
            SearchEvent::StartProcessed { start_index, outcome, solution }
        }
        Event::StartDeferred { start_index } => SearchEvent::StartDeferred(start_index),
        Event::StartSelected { start_index } => SearchEvent::StartSelected(start_index),
        Event::Failed { message } => SearchEvent::Failed(message),
    }
}

/// A defect in the solver fails one job, and must not take the worker with it.
async fn run_catching_panic<T: Send + 'static>(
    scope: Scope,
    work: impl FnOnce() -> Result<T, DecodeError> + Send + 'static,
) -> Result<T, String> {
    match run_blocking(move || scope.run_inside(|| catch_unwind(AssertUnwindSafe(work)))).await {
        Ok(result) => result.map_err(|error| error.to_string()),
        Err(payload) => Err((payload.downcast_ref::<String>().map(String::as_str))
            .or_else(|| payload.downcast_ref::<&str>().copied())
            .unwrap_or("the solver panicked")
            .to_owned()),
    }
}
