//! Which task sources a job has, and from when.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use shunter_model::Problem;
use shunter_presolve::{CostRelaxation, Presolved};
use shunter_relax::{CertifiedBound, Certifier};
use shunter_root::{RelaxSource, SeparateSource};
use shunter_settings::{Switch, define_switch};
use shunter_task::{ByKind, Job, TaskKind, TaskSource};

use crate::Prepared;
use crate::pool::{PoolSource, Shared, SourceTable, State, ThreadContext};

define_switch!(RELAX, "task.relax", true, "The first-order root relaxation");
define_switch!(SEPARATE, "task.separate", true, "Cuts for that relaxation outside its own threads");
define_switch!(DECOMPOSE, "task.decompose", true, "Block bounds and the restricted master");
define_switch!(CONSTRUCT, "task.construct", true, "Solutions from scratch or from a start");
define_switch!(IMPROVE, "task.improve", true, "Neighbourhood search and recombination");
define_switch!(PASS_MESSAGES, "task.pass_messages", true, "Dives by message passing");
define_switch!(SATISFY, "task.satisfy", true, "Conflict-driven search without a relaxation");

/// Below either size, the dual simplex solves a typical root within seconds.
const LARGE_ROW_COUNT: usize = 4000;
const LARGE_NONZERO_COUNT: usize = 50_000;
/// From this size on, only one process tries the simplex root.
const UNRACED_ROW_COUNT: usize = 20_000;
/// Most smaller problems are solved before this time, and never pay for a source.
const SMALL_PROBLEM_DELAY: Duration = Duration::from_secs(1);

/// Returns `None` for the tree, without which no job ends.
fn get_switch(kind: TaskKind) -> Option<&'static Switch> {
    match kind {
        TaskKind::Tree => None,
        TaskKind::Relax => Some(&RELAX),
        TaskKind::Separate => Some(&SEPARATE),
        TaskKind::Decompose => Some(&DECOMPOSE),
        TaskKind::Construct => Some(&CONSTRUCT),
        TaskKind::Improve => Some(&IMPROVE),
        TaskKind::PassMessages => Some(&PASS_MESSAGES),
        TaskKind::Satisfy => Some(&SATISFY),
    }
}

/// Returns the name under which the statistics list the tasks of `kind`.
pub(crate) fn get_method_name(kind: TaskKind) -> &'static str {
    get_switch(kind).map_or("tree.nodes", Switch::get_name)
}

/// Returns the source of `kind`. It runs as the first task of that kind, so it may take a while.
fn create_source(
    kind: TaskKind,
    presolved: &Arc<Presolved>,
    job: &Arc<Job>,
    shared: &Arc<Shared>,
    separation: &OnceLock<Arc<SeparateSource>>,
) -> Option<Arc<dyn TaskSource>> {
    let relaxation = shared.prepared.get_cost_relaxation();
    let problem = relaxation.map_or(&presolved.problem, |relaxation| &relaxation.problem);
    let get_relaxed_presolved = || match relaxation {
        Some(_) => Arc::new(Presolved { problem: problem.clone(), ..Presolved::clone(presolved) }),
        None => presolved.clone(),
    };
    let get_separation = || {
        let witness = shared.get_witness().map(crate::Witness::get_values);
        separation
            .get_or_init(|| {
                SeparateSource::new(job.clone(), get_relaxed_presolved(), witness).into()
            })
            .clone()
    };
    match kind {
        TaskKind::Tree => None,

        TaskKind::Satisfy if !shared.settings.uses_conflict_search => None,

        TaskKind::Satisfy => {
            let witness = shared.get_witness().map(crate::Witness::get_values);
            Some(Arc::new(shunter_sat::SatisfySource::new(
                presolved.clone(),
                job.clone(),
                witness,
            )?))
        }

        TaskKind::PassMessages => {
            Some(Arc::new(shunter_passing::PassingSource::new(problem, job.clone())?))
        }

        TaskKind::Relax => {
            // The relaxation omits the lower bound of a total.
            if relaxation.is_some() {
                shared.raise_root_bound(certify_column_bounds(&presolved.problem));
            }
            Some(Arc::new(RelaxSource::new(get_separation())))
        }

        TaskKind::Separate => Some(get_separation()),

        // The audit export states the block bound for the presolved problem.
        TaskKind::Decompose => Some(Arc::new(
            shunter_decompose::DecomposeSource::new(
                job.clone(),
                presolved.problem.clone(),
                &presolved.row_blocks,
            )
            .with_presolved(presolved.clone()),
        )),

        TaskKind::Construct => {
            Some(Arc::new(shunter_construct::ConstructionSource::new(problem, job.clone())))
        }

        TaskKind::Improve => {
            Some(Arc::new(shunter_improve::ImproveSource::new(problem, job.clone())))
        }
    }
}

/// Returns the bound on the objective of `problem` that follows from its column bounds alone.
fn certify_column_bounds(problem: &Problem) -> CertifiedBound {
    let duals = vec![0.0; problem.row_count()];
    Certifier::new(problem).certify_duals(&problem.column_lower, &problem.column_upper, &duals)
}

pub(crate) fn is_large(problem: &Problem) -> bool {
    problem.row_count() >= LARGE_ROW_COUNT && problem.nonzero_count() >= LARGE_NONZERO_COUNT
}

/// Returns `None` for a small `problem`, whose cost totals are no obstacle to the simplex method.
pub(crate) fn relax_cost_totals(
    Presolved { problem, floored_totals, .. }: &Presolved,
) -> Option<CostRelaxation> {
    let relaxation =
        is_large(problem).then(|| CostRelaxation::from_problem(problem, floored_totals)).flatten();
    relaxation.inspect(|_| tracing::debug!("relaxed the cost totals"))
}

pub(crate) fn is_unraced(problem: &Problem) -> bool {
    is_large(problem) && problem.row_count() >= UNRACED_ROW_COUNT
}

pub(crate) fn create_sources(shared: &Shared, state: &State) -> Option<SourceTable> {
    let problem = &shared.prepared.get_presolved()?.problem;
    let job = shared.job.clone().filter(|_| {
        shared.settings.uses_special_engines
            && !state.cutoff_rule.is_counting
            && problem.is_integer.contains(&true)
    })?;
    let separation = Arc::new(OnceLock::new());
    let create_lazy_source = |kind| {
        get_switch(kind).filter(|switch| switch.is_on())?;
        let (prepared, job, separation) =
            (shared.prepared.clone(), job.clone(), separation.clone());
        Some(Arc::new(LazySource {
            kind,
            prepared,
            job,
            separation,
            source: OnceLock::new(),
            is_disabled: false.into(),
        }) as _)
    };
    let sources = ByKind::from_fn(create_lazy_source);
    Some(SourceTable::new(job, sources, problem))
}

pub(crate) fn are_sources_due(shared: &Shared, state: &State) -> bool {
    are_due(&shared.prepared, state)
}

/// A special engine has heuristics of its own. One tree would multiply the trees of independent blocks.
fn are_due(prepared: &Prepared, state: &State) -> bool {
    let is_general = state.formulation.as_ref().is_none_or(|formulation| formulation.is_best_first);
    let age = state.sources.as_ref().map(SourceTable::get_age);
    age.is_some_and(|age| {
        is_large(prepared.get_problem())
            || prepared.has_independent_blocks()
            || (is_general && age >= SMALL_PROBLEM_DELAY)
    })
}

/// Returns zero for a pool without sources.
pub(crate) fn get_search_age(shared: &Shared) -> Duration {
    shared.lock_state().sources.as_ref().map_or(Duration::ZERO, SourceTable::get_age)
}

/// Returns an age that no restart of a process resets. It decides when the job changes its engine.
pub(crate) fn get_job_age(shared: &Shared) -> Duration {
    let seconds = shared.job.as_ref().map_or(0.0, |job| job.get_assignment().job_age_seconds);
    get_search_age(shared).max(Duration::from_secs_f32(seconds))
}

/// Returns the job of a pool with sources, if only one of its processes tries the simplex root.
pub(crate) fn get_unraced_job(shared: &Shared) -> Option<&Arc<Job>> {
    shared.job.as_ref().filter(|_| {
        shared.lock_state().sources.is_some() && is_unraced(shared.prepared.get_problem())
    })
}

pub(crate) fn is_simplex_root_due(shared: &Shared) -> bool {
    let assignment = get_unraced_job(shared).map(|job| job.get_assignment());
    assignment
        .is_none_or(|assignment| assignment.is_combiner[TaskKind::Tree] || assignment.has_tree)
}

struct LazySource {
    kind: TaskKind,
    prepared: Arc<Prepared>,
    job: Arc<Job>,
    /// The source of Separate, on which that of Relax builds.
    separation: Arc<OnceLock<Arc<SeparateSource>>>,
    source: OnceLock<Option<Arc<dyn TaskSource>>>,
    /// Whether a task has panicked.
    is_disabled: AtomicBool,
}

impl PoolSource for LazySource {
    fn get_demand(&self, state: &State) -> usize {
        match self.source.get() {
            Some(None) => 0,
            _ if self.is_disabled.load(Relaxed) || !are_due(&self.prepared, state) => 0,
            Some(Some(source)) => source.get_demand(),
            None => 1,
        }
    }

    fn run_task(&self, context: &mut ThreadContext) {
        let shared = context.shared;
        match (self.source.get(), shared.prepared.get_presolved()) {
            // The root of a large problem depends on these two.
            (Some(Some(source)), _)
                if matches!(self.kind, TaskKind::Relax | TaskKind::Separate) =>
            {
                source.run_task(context)
            }
            (Some(Some(source)), _) => {
                let name = shunter_task::describe_method(self.kind);
                if !shared.run_optional_method(name, || source.run_task(context)) {
                    self.is_disabled.store(true, Relaxed);
                }
            }
            (None, Some(presolved)) => {
                self.source.get_or_init(|| {
                    let (name, mut source) = (shunter_task::describe_method(self.kind), None);
                    _ = shared.run_optional_method(name, || {
                        source = create_source(
                            self.kind,
                            presolved,
                            &self.job,
                            shared,
                            &self.separation,
                        );
                    });
                    source
                });
            }
            _ => {}
        }
    }
}
