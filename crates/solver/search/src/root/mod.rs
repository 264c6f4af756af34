//! The root of a pool: LP, cuts, heuristics and restarts, ending in the choice of an engine.
//!
//! Every pool processes the root by itself, without holding the root leaf. Its results are a bound
//! for all leaves and the [`Formulation`](crate::formulation::Formulation) that tasks run on.

mod abandoned;
mod class_cuts;
mod conflict;
mod conflict_systems;
mod core_search;
mod counting;
mod cover;
mod cut_sources;
mod cuts;
mod dense;
mod dense_guard;
mod diophantine;
mod early_conflict;
mod exchange;
mod further_presolve;
mod integer_rays;
mod knapsack;
mod large;
mod local;
mod memory;
mod model;
mod portable;
mod race;
mod reduced_basis_search;
mod restart;
mod restart_policy;
mod schedule;
mod special;
#[cfg(test)]
pub(crate) mod testing;
mod tree_size;
mod unbounded;
mod window;

use std::sync::{Arc, atomic::Ordering::Relaxed};

use shunter_engine::SearchContext;
use shunter_first_order::Certification;
use shunter_relax::{Basis, CertifiedBound, LpStatus, Simplex};

pub use self::further_presolve::FurtherPresolve;
pub(crate) use self::{
    conflict::{report_conflict, report_conflict_of_unsolved_root, report_conflict_with_bound},
    exchange::RootExchange,
    further_presolve::PresolveTrigger,
    local::{Derivation, LocalRoot},
    model::{NodeSample, RootModel},
    restart::schedule_restart,
    schedule::{RootSchedule, SimplexRootState},
    unbounded::confirm_ray,
};
use self::{model::RootInput, race::CutRace};
use crate::{
    count::CountEngine,
    domain::Infeasible,
    formulation::Formulation,
    general, heuristics,
    pool::{Shared, ThreadContext},
    relaxation::{INTEGRALITY_TOLERANCE, Relaxation, apply_reduced_costs},
    sources,
};

/// The estimated microseconds of one node of [`CountEngine`].
const COUNT_NODE_WORK: f64 = 0.5;

/// Improvements extend the heuristics of the root to at most this many budgets.
const MAX_ROOT_BUDGET_COUNT: f64 = 3.0;
const MIN_ROOT_ATTEMPT_COUNT: usize = 2;

/// Why the root ended without a formulation.
enum RootEnd {
    /// No point of interest is left.
    Closed,
    /// The pool is stopping, the problem is unbounded, or a provisional formulation was kept.
    Abandoned,
    /// The simplex method is too slow for now.
    Deferred(schedule::Deferral),
}

impl From<Infeasible> for RootEnd {
    fn from(_: Infeasible) -> Self {
        Self::Closed
    }
}

/// The first job of a pool.
pub(crate) fn process_root(context: &mut ThreadContext) {
    let shared = context.shared;
    let Some(presolved) = shared.prepared.get_presolved() else {
        return publish_result(shared, Err(RootEnd::Closed));
    };
    let problem = &presolved.problem;
    early_conflict::check_relaxation(context, problem);
    if diophantine::are_equalities_infeasible(problem) {
        return publish_result(shared, Err(RootEnd::Closed));
    }
    let input = RootInput::from_presolved(presolved, shared.settings.cut_round_limit > 0);
    let rule = shared.lock_state().cutoff_rule;
    let columns = input.columns.clone();
    let result = if rule.is_counting {
        let threshold = context.get_threshold();
        let bounded = counting::derive_bounds(problem, threshold, &|| context.should_stop());
        bounded.map_err(RootEnd::from).map(|(problem, has_ray)| {
            let engine = CountEngine::new(&problem, threshold, rule);
            let engine = counting::RayAwareEngine { engine, has_ray };
            Formulation::from_node_engine(columns, COUNT_NODE_WORK, move || engine.clone())
        })
    } else {
        unbounded::report_early_ray(context, problem);
        reduced_basis_search::register_attempts(shared, problem);
        let is_proof_first = integer_rays::precedes_root(problem);
        if is_proof_first && integer_rays::prove_infeasibility(context, problem) {
            return publish_result(shared, Err(RootEnd::Closed));
        }
        match build_formulation(context, input) {
            Ok(_) | Err(RootEnd::Abandoned)
                if !is_proof_first && integer_rays::prove_infeasibility(context, problem) =>
            {
                Err(RootEnd::Closed)
            }
            // A sub-MIP ends by itself, and its root may be kept for a later attempt.
            Err(RootEnd::Abandoned)
                if !shared.settings.has_parent
                    && !context.should_stop()
                    && shared.lock_state().formulation.is_none() =>
            {
                Ok(abandoned::create_formulation(columns))
            }
            result => result,
        }
    };
    publish_result(shared, result);
}

fn publish_result(shared: &Shared, result: Result<Formulation, RootEnd>) {
    match result {
        Ok(formulation) => {
            shared.update_state(|state| state.formulation = Some(formulation.into()))
        }
        Err(RootEnd::Closed) => shared.raise_root_bound(CertifiedBound::INFEASIBLE),
        Err(RootEnd::Abandoned) => {}
        Err(RootEnd::Deferred(reason)) => {
            let at_age = sources::get_search_age(shared);
            shared.lock_state().simplex_root = SimplexRootState::Deferred { at_age, reason };
        }
    }
}

fn build_formulation(
    context: &mut ThreadContext,
    mut input: RootInput,
) -> Result<Formulation, RootEnd> {
    loop {
        context.columns = Some(input.columns.clone());
        let uses_special_engines = context.shared.settings.uses_special_engines;
        if uses_special_engines
            && let Some(formulation) = cover::select_engine(context, &input)
                .or_else(|| dense::select_without_lp(context, &input))
        {
            return Ok(formulation);
        }
        match strengthen_root(context, &input)? {
            RootResult::Restart(restricted) => input = *restricted,
            RootResult::Solved(root) => {
                let special =
                    uses_special_engines.then(|| dense::select_after_lp(context, &input, &root));
                return Ok(special.flatten().unwrap_or_else(|| general::create_formulation(root)));
            }
        }
    }
}

enum RootResult {
    Solved(Arc<RootModel>),
    Restart(Box<RootInput>),
}

/// Heuristics run before the cuts as well as after them, because an early restart makes the cut
/// loop cheaper.
fn strengthen_root(context: &mut ThreadContext, input: &RootInput) -> Result<RootResult, RootEnd> {
    let (shared, problem) = (context.shared, &input.presolved.problem);
    let start_work = context.get_work();
    let mut relaxation = input.create_relaxation();
    relaxation.lp.set_seed(shared.seed);
    relaxation.domain.propagate()?;
    heuristics::register_lp_free_heuristics(shared, problem, &input.columns);
    if shared.thread_count > 1 {
        let create_root = || Arc::new(RootModel::new(input, &mut relaxation.clone()));
        heuristics::register_conflict_search(shared, problem, create_root);
    }
    if let Some(job) = sources::get_unraced_job(shared).filter(|_| input.basis.is_none()) {
        return Ok(RootResult::Restart(
            large::find_first_basis(context, job, input, relaxation)?.into(),
        ));
    }
    let status = solve_root_lp(context, &mut relaxation)?;
    if status != LpStatus::Optimal && input.cuts.is_some() {
        // Cuts that lost most of their columns can be nearly parallel, and would fail at each node too.
        let input = RootInput { cuts: None, basis: Some(Basis::default()), ..input.clone() };
        return Ok(RootResult::Restart(input.into()));
    }
    let root = Arc::new(RootModel::new(input, &mut relaxation));
    if status != LpStatus::Optimal || !problem.is_integer.contains(&true) {
        return Ok(RootResult::Solved(root));
    }
    heuristics::register_conflict_search(shared, problem, || root.clone());
    let result = improve_incumbent(context, root.clone(), start_work)?;
    if !input.should_separate || matches!(result, RootResult::Restart(_)) {
        return Ok(result);
    }
    let start_work = context.get_work();
    let mut race = CutRace::start(shared, &root);
    let with_cuts = add_cuts(context, input, relaxation, &mut race);
    let have_cuts_won = matches!(with_cuts, Ok(Some(_)));
    if shared.settings.logs_progress {
        tracing::debug!(have_cuts_won, "cuts");
        shared.add_log_line(
            format_args!(
                "cuts: the tree {} them",
                if have_cuts_won { "uses" } else { "does not use" }
            ),
            None,
        );
    }
    if !have_cuts_won {
        race.root.should_separate.store(false, Relaxed);
        race.root.is_superseded.store(false, Relaxed);
    }
    let is_tree_kept = race.finish(
        !matches!(&with_cuts, Ok(Some(root)) if race.is_restart_worthwhile(&root.relaxation.lp) || race.is_tree_overtaken(&root.relaxation.lp)),
    );
    match with_cuts? {
        Some(root) => improve_incumbent(context, root, start_work),
        None if is_tree_kept => Err(RootEnd::Abandoned),
        None => check_restart(context, race.root),
    }
}

/// Returns the root with cuts, unless its LP failed or the cuts lost the race.
fn add_cuts(
    context: &mut ThreadContext,
    input: &RootInput,
    mut relaxation: Relaxation,
    race: &mut CutRace,
) -> Result<Option<Arc<RootModel>>, RootEnd> {
    relaxation.fix_by_reduced_costs(context.get_threshold())?;
    let shared = context.shared;
    memory::wait_for_tree_memory(context);
    cuts::separate_cuts(context, input, &mut relaxation, None, &mut |lp, domain| {
        race.finish_round(lp, domain, |lp| {
            RootModel::new(
                input,
                &mut Relaxation::from_parts(&input.presolved.problem, lp.clone(), domain.clone()),
            )
        }) && !exchange::is_behind_published_root(shared)
    })?;
    let is_optimal = solve_root_lp(context, &mut relaxation)? == LpStatus::Optimal;
    let is_adopted = is_optimal && race.are_cuts_worthwhile(&relaxation.lp);
    Ok(is_adopted.then(|| Arc::new(RootModel::new(input, &mut relaxation))))
}

fn improve_incumbent(
    context: &mut ThreadContext,
    root: Arc<RootModel>,
    start_work: f64,
) -> Result<RootResult, RootEnd> {
    heuristics::register_lp_heuristics(context.shared, &root);
    let mut fractionals = Vec::new();
    root.relaxation.collect_fractionals(INTEGRALITY_TOLERANCE, &mut fractionals);
    heuristics::submit_rounded_solution(context, &root.relaxation, &fractionals);
    let columns = fractionals.iter().map(|entry| root.columns.get_full_column(entry.column));
    context.shared.lock_state().heuristics.record_fractional_columns(&Vec::from_iter(columns));
    // The point of an integral LP has been submitted, and its dives and neighbourhoods only repeat it.
    let is_point_known =
        fractionals.is_empty() && context.shared.lock_state().incumbent_objective.is_some();
    let lp_work = if is_point_known { 0.0 } else { context.get_work() - start_work };
    run_root_heuristics(context, lp_work)?;
    check_restart(context, root)
}

fn check_restart(context: &ThreadContext, root: Arc<RootModel>) -> Result<RootResult, RootEnd> {
    let mut domain = root.relaxation.domain.clone();
    apply_reduced_costs(&mut domain, &root.reduced_costs, context.get_threshold())?;
    if !context.shared.settings.uses_restarts || !root.is_restart_worthwhile(&domain) {
        return Ok(RootResult::Solved(root));
    }
    let restricted = root.restrict_to_domain(&domain, &context.shared.signals.is_finished)?;
    Ok(RootResult::Restart(Box::new(restricted)))
}

/// Solves the LP, publishes its bound and applies its reduced costs, until that changes nothing.
fn solve_root_lp(
    context: &mut ThreadContext,
    relaxation: &mut Relaxation,
) -> Result<LpStatus, RootEnd> {
    loop {
        if let Some((witness, columns)) = context.shared.get_witness().zip(context.columns.as_ref())
        {
            let witness = witness.restrict_columns(columns);
            witness.check_domain(&relaxation.domain, "the root");
            witness.check_rows(relaxation.lp.get_problem(), "the root LP");
        }
        let threshold = context.get_threshold();
        let status = relaxation.solve_root_lp(threshold, &|| context.should_stop());
        context.add_work(relaxation.take_work());
        match status {
            LpStatus::Unbounded if unbounded::certify_ray(context) => {
                return Err(unbounded::decide_feasibility(context, &relaxation.problem));
            }
            LpStatus::Optimal => {
                let mut fractionals = Vec::new();
                relaxation.collect_fractionals(INTEGRALITY_TOLERANCE, &mut fractionals);
                if fractionals.is_empty() {
                    relaxation.submit_lp_solution(context);
                }
            }
            _ => {}
        }
        let mut bound = relaxation.certify_bound(context);
        if status == LpStatus::Optimal && bound == CertifiedBound::TRIVIAL {
            bound = certify_weaker_bound(&mut relaxation.lp);
            if bound == CertifiedBound::TRIVIAL && unbounded::certify_shallow_ray(context) {
                return Err(unbounded::decide_feasibility(context, &relaxation.problem));
            }
        }
        if status == LpStatus::Infeasible {
            report_conflict(context);
        }
        context.shared.raise_root_bound(bound);
        let (columns, rows) =
            (relaxation.problem.column_count(), relaxation.lp.get_problem().row_count());
        let iterations = relaxation.lp.get_iteration_count();
        if context.shared.settings.logs_progress {
            context.shared.add_log_line(
                format_args!(
                    "root LP: {rows} rows, {columns} columns, {iterations} iterations, bound"
                ),
                Some(bound.get_value()),
            );
            tracing::debug!(
                ?status,
                bound = bound.get_value(),
                columns,
                rows,
                iterations,
                "root LP"
            );
        }
        check_stop(context)?;
        let trail_length = relaxation.domain.get_trail_length();
        relaxation.fix_by_reduced_costs(context.get_threshold())?;
        let is_unfinished = status == LpStatus::Interrupted
            || (status == LpStatus::Optimal && relaxation.is_solution_cut_off(trail_length));
        if !is_unfinished {
            relaxation.push_bounds_to_lp();
            return Ok(status);
        }
    }
}

/// Returns a bound for an `lp` whose own duals prove none, by replacing those of its unbounded columns.
fn certify_weaker_bound(lp: &mut Simplex) -> CertifiedBound {
    let (duals, problem) = (lp.get_row_duals().to_vec(), lp.get_problem());
    let mut certification = Certification::new(problem);
    let bounds = (lp.get_column_lower(), lp.get_column_upper());
    certification.certify_unbounded_columns(problem, bounds, (lp.get_column_values(), &duals));
    certification.bound
}

/// Runs heuristics for about as long as the LP took, and for as long again after each improvement.
/// A pool with more threads leaves that to the others. On a large model one attempt can take minutes, so
/// none precedes the tree of a job that has had a root and has a solution.
fn run_root_heuristics(context: &mut ThreadContext, lp_work: f64) -> Result<(), RootEnd> {
    let budget = 10.0 * context.shared.settings.heuristic_share * lp_work;
    let thread_count = context.shared.thread_count;
    if thread_count >= race::MIN_THREAD_COUNT {
        let credit = budget * thread_count as f64;
        context.shared.update_state(|state| state.heuristics.grant_credit(credit));
        return check_stop(context);
    } else if sources::get_unraced_job(context.shared)
        .is_some_and(|job| job.get_assignment().has_tree && job.get_incumbent().is_some())
    {
        return check_stop(context);
    }
    let (mut end_work, last_end_work) =
        (context.get_work() + budget, context.get_work() + MAX_ROOT_BUDGET_COUNT * budget);
    let mut attempt_count = 0;
    while context.get_work() < end_work || attempt_count < MIN_ROOT_ATTEMPT_COUNT {
        let Some(has_improved) = context.run_next_heuristic() else { break };
        check_stop(context)?;
        attempt_count += 1;
        if has_improved {
            end_work = last_end_work.min(context.get_work() + budget);
        }
    }
    check_stop(context)
}

fn check_stop(context: &ThreadContext) -> Result<(), RootEnd> {
    if context.should_stop() { Err(RootEnd::Abandoned) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use shunter_generate::Generator;
    use shunter_task::{Assignment, Job, Solution};

    use super::*;
    use crate::pool::Heuristic;

    #[derive(Default)]
    struct CountingHeuristic(AtomicUsize);

    impl Heuristic for CountingHeuristic {
        fn get_name(&self) -> &'static str {
            "counting"
        }

        fn is_applicable(&self, _has_solution: bool) -> bool {
            true
        }

        fn run_attempt(&self, _context: &mut ThreadContext, _call_index: u64) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn no_heuristic_precedes_the_existing_tree_of_a_large_job_with_a_solution() {
        let generator = Generator::parse_arguments("rail --variables 50000").unwrap();
        let problem = generator.generate_model().unwrap().problem;
        let job = Arc::new(Job::new(1, true, |_| {}));
        let shared = testing::create_pool(&problem, 0, |_| Default::default(), Some(job.clone()));
        let heuristic = Arc::new(CountingHeuristic::default());
        shared.update_state(|state| {
            state.sources = sources::create_sources(&shared, state);
            state.heuristics.register_heuristic(heuristic.clone());
        });
        let count_attempts = |has_tree: bool| {
            job.set_assignment(Assignment { has_tree, ..job.get_assignment() });
            assert!(run_root_heuristics(&mut ThreadContext::new(&shared, 0, None), 0.0).is_ok());
            heuristic.0.swap(0, Relaxed)
        };
        assert_eq!(count_attempts(true), MIN_ROOT_ATTEMPT_COUNT);
        let values = vec![0.0; shared.prepared.get_problem().column_count()].into();
        job.set_incumbent(Solution { objective: 1e9, values });
        assert_eq!(count_attempts(false), MIN_ROOT_ATTEMPT_COUNT);
        assert_eq!(count_attempts(true), 0);
    }
}
