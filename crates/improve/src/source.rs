//! The task source. A task searches one neighbourhood, and does whatever shared work is due.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use arc_swap::ArcSwapOption;
use parking_lot::Mutex;
use shunter_clock::Instant;
use shunter_lns::{Guide, RowStructure, WorkingPoint, clear_cutoff_rows};
use shunter_model::Problem;
use shunter_task::{Job, RootRelaxation, Solution, TaskContext, TaskSource};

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
};

/// Until the next merge, all threads of the cluster can find gains that are already known.
const MAX_UNMERGED_THREAD_SECONDS: f64 = 0.5;

/// The source of [`shunter_task::TaskKind::Improve`] in one process.
pub struct ImproveSource {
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
}

impl ImproveSource {
    /// `problem` is the presolved problem.
    pub fn new(problem: &Problem, job: Arc<Job>) -> Self {
        let problem = clear_cutoff_rows(problem);
        let structure = RowStructure::new(&problem);
        Self {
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
        }
    }

    /// Creates the main lineage on the first call: from the incumbent, or from a candidate if presolve
    /// has removed the incumbent.
    fn get_main_lineage(&self) -> Option<Arc<Lineage>> {
        if self.main.load().is_none() {
            let incumbent = self.job.get_incumbent()?;
            let candidates = std::iter::once_with(|| self.job.take_candidates()).flatten();
            let mut points = std::iter::once(incumbent.clone())
                .chain(candidates)
                .map(|solution| WorkingPoint::new(&self.problem, solution.values.to_vec()));
            let Some(point) = points.find(WorkingPoint::is_feasible) else {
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

    fn synchronize_lineage(&self, context: &mut dyn TaskContext, main: &Lineage) {
        if let Some(mut exchange) = self.exchange.try_lock() {
            let messages = exchange.synchronize_lineage(context, &self.job, main, Instant::now());
            messages.into_iter().for_each(|message| self.population.queue_message(message));
        }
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

    /// Returns how long an exchange may be delayed, if moves of other processes may arrive or `main` is ahead of
    /// the incumbent.
    fn get_exchange_seconds(&self, main: &Lineage) -> Option<f64> {
        let assignment = self.job.get_assignment();
        let is_ahead = |best: Solution| is_better(main.get_objective(), best.objective);
        match assignment.merges_moves() {
            true => Some(MAX_UNMERGED_THREAD_SECONDS / assignment.cluster_thread_count as f64),
            false => self.job.get_incumbent().is_some_and(is_ahead).then_some(f64::INFINITY),
        }
    }
}

impl TaskSource for ImproveSource {
    fn get_demand(&self) -> usize {
        let is_usable = |objective: f64| {
            self.main.load().is_some()
                || self.job.has_candidates()
                || objective.to_bits() != self.unusable_objective.load(Relaxed)
        };
        let has_point = self.job.get_incumbent().is_some_and(|best| is_usable(best.objective));
        if has_point { self.job.thread_count } else { self.repair.get_demand() }
    }

    fn run_task(&self, context: &mut dyn TaskContext) {
        if self.repair.run_task(context) {
            return;
        }
        let Some(main) = self.get_main_lineage() else { return };
        self.synchronize_lineage(context, &main);
        let guide = &*self.get_guide();
        let Self { population, job, problem, .. } = self;
        Update {
            population,
            job,
            main: &main,
            problem,
            now: Instant::now(),
            random: context.get_random(),
        }
        .update_population();
        let (exchange_seconds, age) =
            (self.get_exchange_seconds(&main), main.get_strategies().get_age());
        self.attempts.run_within_limits(exchange_seconds, age, |limits| {
            self.run_attempt(context, &main, guide, limits)
        });
        self.synchronize_lineage(context, &main);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::*;

    #[test]
    fn threads_reach_the_optimum_without_a_relaxation() {
        let (problem, job) = (build_assignment_problem(300), Arc::new(Job::new(3, true, |_| {})));
        let source = ImproveSource::new(&problem, job.clone());
        assert_eq!(source.get_demand(), 0);
        job.set_incumbent(create_solution(&problem, |_| false));
        assert_eq!(source.get_demand(), 3);
        let is_optimal = || job.get_incumbent().unwrap().objective == 2700.0;
        let run_tasks = |seed| {
            let context = &mut TestContext::new(&problem, &job, seed);
            (0..100_000).take_while(|_| !is_optimal()).for_each(|_| source.run_task(context));
        };
        std::thread::scope(|scope| {
            (0..3).for_each(|seed| _ = scope.spawn(move || run_tasks(seed)))
        });
        assert!(is_optimal());
    }

    #[test]
    fn incumbent_that_presolve_removed_causes_no_demand() {
        let (problem, job) = (build_assignment_problem(3), Arc::new(Job::new(1, true, |_| {})));
        let source = ImproveSource::new(&problem, job.clone());
        job.set_incumbent(Solution { objective: 40.0, values: [0.0; 6].into() });
        source.run_task(&mut TestContext::new(&problem, &job, 0));
        assert_eq!(source.get_demand(), 0);
        job.set_incumbent(create_solution(&problem, |_| false));
        assert_eq!(source.get_demand(), 1);
    }
}
