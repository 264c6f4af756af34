//! The task source. A task searches one neighbourhood.
//!
//! In a job with several processes, background loops merge and submit, whatever the threads of the pool do.
//! A single process does that between its tasks, which keeps a job on one thread reproducible.

use std::{
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use arc_swap::ArcSwapOption;
use parking_lot::Mutex;
use shunter_clock::Instant;
use shunter_lns::{Guide, RowStructure, WorkingPoint, clear_cutoff_rows, snap_values};
use shunter_model::Problem;
use shunter_task::{Job, RootRelaxation, Solution, TaskContext, TaskKind, TaskSource};

use crate::{
    attempt_limits::{AttemptLimits, RunningAttempts},
    exchange::{Exchange, is_better},
    lineage::Lineage,
    neighbourhood::NeighbourhoodSearch,
    ownership::Ownership,
    population::{Population, Update},
    repair::PlanRepair,
    selection::Selector,
    strategy::StrategyTable,
    time_share::TimeShare,
};

#[cfg(test)]
mod tests;

/// The pause of a background loop. It adds to the latency of each move twice.
const POLL_INTERVAL: Duration = Duration::from_millis(4);

/// The source of [`shunter_task::TaskKind::Improve`] in one process.
pub struct ImproveSource {
    search: Arc<ProcessSearch>,
    /// Set once the job has several processes: whether background loops run the steps of [`SHARED_STEPS`].
    has_background_loops: OnceLock<bool>,
}

type SharedStep = fn(&ProcessSearch, &mut dyn TaskContext, &Lineage);

/// The work that other processes wait for. Each step has its own loop, so a long one delays no other.
const SHARED_STEPS: [SharedStep; 3] =
    [ProcessSearch::exchange_moves, ProcessSearch::submit_point, ProcessSearch::update_population];

/// What the tasks and the background loops share.
struct ProcessSearch {
    problem: Problem,
    job: Arc<Job>,
    structure: RowStructure,
    /// Follows the incumbent.
    main: ArcSwapOption<Lineage>,
    population: Population,
    exchange: Mutex<Exchange>,
    guide: ArcSwapOption<Guide>,
    /// The origin of `guide`.
    relaxation: Mutex<Weak<RootRelaxation>>,
    /// The bits of the objective of an incumbent that is infeasible in the presolved problem.
    unusable_objective: AtomicU64,
    attempts: RunningAttempts,
    /// Among all processes, and among those that share the challenger.
    ownerships: [Ownership; 2],
    repair: PlanRepair,
    repair_share: TimeShare,
}

impl ImproveSource {
    /// `problem` is the presolved problem.
    pub fn new(problem: &Problem, job: Arc<Job>) -> Self {
        let problem = clear_cutoff_rows(problem);
        let structure = RowStructure::new(&problem);
        let search = ProcessSearch {
            repair: PlanRepair::new(&problem, job.clone()),
            problem,
            job,
            main: ArcSwapOption::empty(),
            population: Population::new(),
            structure,
            exchange: Mutex::new(Exchange::new(Instant::now())),
            guide: ArcSwapOption::empty(),
            relaxation: Mutex::default(),
            unusable_objective: AtomicU64::new(f64::NAN.to_bits()),
            attempts: RunningAttempts::default(),
            ownerships: Default::default(),
            repair_share: TimeShare::default(),
        };
        Self { search: search.into(), has_background_loops: OnceLock::new() }
    }

    fn search_neighbourhood(&self, context: &mut dyn TaskContext, main: &Lineage) {
        let search = &*self.search;
        let has_loops = self.has_background_loops.get() == Some(&true);
        if !has_loops {
            SHARED_STEPS.iter().for_each(|run_step| run_step(search, context, main));
        }
        let guide = &*search.get_guide();
        let is_ahead = |best: Solution| is_better(main.get_objective(), best.objective);
        let is_submission_due = !has_loops && search.job.get_incumbent().is_some_and(is_ahead);
        search.attempts.run_within_limits(
            is_submission_due,
            main.get_strategies().get_age(),
            |limits| search.run_attempt(context, main, guide, limits),
        );
        if !has_loops {
            search.exchange_moves(context, main);
            search.submit_point(context, main);
        }
    }

    fn spawn_background_loops(&self, context: &dyn TaskContext) -> bool {
        SHARED_STEPS.into_iter().all(|run_step| {
            let search = self.search.clone();
            context.spawn_background(Box::new(move |context| {
                while !context.should_stop() {
                    match search.get_main_lineage() {
                        Some(main) => run_step(&search, context, &main),
                        // Without a point no message is of use, and unread ones would fill the mailbox.
                        None => drop(search.job.take_messages(TaskKind::Improve)),
                    }
                    std::thread::sleep(POLL_INTERVAL);
                }
            }))
        })
    }
}

impl ProcessSearch {
    fn has_usable_incumbent(&self) -> bool {
        self.job.get_incumbent().is_some_and(|best| {
            self.main.load().is_some()
                || self.job.has_candidates()
                || best.objective.to_bits() != self.unusable_objective.load(Relaxed)
        })
    }

    /// Creates the main lineage on the first call: from the incumbent, or from a candidate if presolve
    /// has removed the incumbent.
    fn get_main_lineage(&self) -> Option<Arc<Lineage>> {
        if self.main.load().is_none() {
            let incumbent = self.job.get_incumbent().filter(|_| self.has_usable_incumbent())?;
            let candidates = std::iter::once_with(|| self.job.take_candidates()).flatten();
            let mut points = std::iter::once(incumbent.clone()).chain(candidates).map(|solution| {
                let mut values = solution.values.to_vec();
                snap_values(&self.problem, &mut values);
                WorkingPoint::new(&self.problem, values)
            });
            let Some(point) = points.find(WorkingPoint::is_feasible) else {
                let violation = WorkingPoint::new(&self.problem, incumbent.values.to_vec())
                    .compute_largest_violation();
                tracing::debug!(violation, "the incumbent is infeasible in the presolved problem");
                self.unusable_objective.store(incumbent.objective.to_bits(), Relaxed);
                return None;
            };
            let guide = Guide::from_point(&self.problem, point.get_values().to_vec());
            self.guide.compare_and_swap(&None::<Arc<_>>, Some(guide.into()));
            let lineage = Lineage::new(point, StrategyTable::new(&self.structure));
            self.main.compare_and_swap(&None::<Arc<_>>, Some(lineage.into()));
        }
        self.main.load_full()
    }

    fn get_guide(&self) -> Arc<Guide> {
        let seed_columns = self.job.get_gap_columns();
        if let Some(relaxation) = self.job.get_relaxation()
            && let Some(mut known) = self.relaxation.try_lock()
            && (known.as_ptr() != Arc::as_ptr(&relaxation)
                || self.guide.load().iter().any(|guide| guide.seed_columns != seed_columns))
        {
            *known = Arc::downgrade(&relaxation);
            let RootRelaxation { problem, values, duals, .. } = &*relaxation;
            let guide = Guide::new(problem, values.clone(), duals).with_seeds(seed_columns);
            self.guide.store(Some(guide.into()));
        }
        self.guide.load_full().expect("the guide is set before the main lineage")
    }

    fn exchange_moves(&self, context: &mut dyn TaskContext, main: &Lineage) {
        if let Some(mut exchange) = self.exchange.try_lock() {
            let messages =
                exchange.synchronize_lineage(&self.job, main, Instant::now(), context.get_random());
            messages.into_iter().for_each(|message| self.population.queue_message(message));
        }
    }

    fn submit_point(&self, context: &mut dyn TaskContext, main: &Lineage) {
        Exchange::submit_lineage(&self.exchange, context, &self.job, main, Instant::now());
    }

    fn update_population(&self, context: &mut dyn TaskContext, main: &Lineage) {
        let (Self { population, job, problem, .. }, random) = (self, context.get_random());
        Update { population, job, main, problem, now: Instant::now(), random }.update_population();
    }

    /// Searches a neighbourhood of the challenger if that is due, and otherwise one of `main`.
    fn run_attempt(
        &self,
        context: &mut dyn TaskContext,
        main: &Lineage,
        guide: &Guide,
        limits: AttemptLimits,
    ) {
        let (challenger, donors) = (self.population.get_challenger(), self.population.get_donors());
        let (due_challenger, started_at) = (
            challenger.as_ref().filter(|challenger| challenger.is_due_for_attempt()),
            Instant::now(),
        );
        let assignment = self.job.get_assignment();
        let processes = match due_challenger {
            Some(_) => assignment.get_group(assignment.process_index),
            None => 0..assignment.process_count,
        };
        let owned_part = self.ownerships[usize::from(due_challenger.is_some())].get_part(
            (&self.problem, &self.structure),
            (assignment.process_index, processes),
            main.get_strategies().get_age(),
        );
        let mut search = NeighbourhoodSearch {
            selector: Selector {
                structure: &self.structure,
                guide,
                donors: &donors,
                owned_columns: &owned_part.columns,
            },
            population: None,
        };
        if let Some(challenger) = due_challenger {
            let incumbent = self
                .job
                .get_incumbent()
                .filter(|_| !challenger.is_isolated())
                .map(|best| best.values);
            search.selector.donors = incumbent.as_slice();
            search.improve_lineage(
                context,
                &challenger.lineage,
                limits.limit_seconds(0.1 * challenger.get_effort_seconds()),
            );
            context.record_gain(challenger.take_uncredited_gain());
        } else {
            search.population = Some(&self.population);
            search.improve_lineage(context, main, limits);
        }
        if let Some(challenger) = &challenger {
            challenger.record_attempt(started_at.elapsed(), due_challenger.is_some());
        }
    }
}

impl TaskSource for ImproveSource {
    fn get_demand(&self) -> usize {
        let (search, is_shared) =
            (&self.search, self.search.job.get_assignment().process_count > 1);
        match search.has_usable_incumbent() {
            true => search.job.thread_count,
            // One task starts the background loops.
            false => search
                .repair
                .get_demand()
                .max(usize::from(is_shared && self.has_background_loops.get().is_none())),
        }
    }

    fn run_task(&self, context: &mut dyn TaskContext) {
        let search = &*self.search;
        if search.job.get_assignment().process_count > 1 {
            self.has_background_loops.get_or_init(|| self.spawn_background_loops(context));
        }
        let (main, started_at) = (search.get_main_lineage(), Instant::now());
        let is_repair =
            (main.is_none() || search.repair_share.is_due()) && search.repair.run_task(context);
        if is_repair {
            // This renews the claim for a plan that the task has started. A diver runs no further task without it.
            search.repair.get_demand();
        }
        let Some(main) = &main else { return };
        if !is_repair {
            self.search_neighbourhood(context, main);
        }
        let share = search.repair.get_time_share(main.get_objective());
        search.repair_share.record_task(started_at.elapsed(), is_repair, share);
    }
}
