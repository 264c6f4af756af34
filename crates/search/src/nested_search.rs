//! Searches of the whole model on the calling thread, for what the job's own tree cannot decide.
//!
//! Unlike a sub-MIP, such a search has the original data and applies the job's acceptance rule itself.

use std::cell::Cell;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use shunter_model::Problem;
use shunter_presolve::{Mode, Options, presolve};
use shunter_relax::CertifiedBound;
use shunter_tree::CutoffRule;

use crate::{
    PoolConfig, PrepareOptions, Prepared, SearchEvent, Settings,
    completion::{Refusal, remove_violations},
    pool::{Shared, run_thread},
    prepare,
    root::process_root,
    rule_check::remove_fixings,
    solve::add_root_leaf,
    strict::{StrictRule, magnify_exact_rows},
    sub_mip_proof::{is_solution_kept, is_tolerance_below_step},
};

/// The estimated microseconds for the search without presolve. Other threads may wait for it.
const UNREDUCED_WORK_LIMIT: f64 = 2e7;

/// Decides whether `rule` applies, from the incumbent or else by a search for any solution that meets it.
/// It stays undecided only if the pool finishes or `should_stop` holds.
pub(crate) fn decide_rule(
    shared: &Arc<Shared>,
    rule: &StrictRule,
    seed: u64,
    should_stop: &dyn Fn() -> bool,
) {
    let (stop, is_stopped) = (&shared.signals.is_finished, Cell::new(false));
    let get_incumbent = || shared.lock_state().best_solution.clone();
    let should_end = || {
        is_stopped.set(is_stopped.get() || stop.load(Relaxed) || should_stop());
        is_stopped.get() || rule.get_decision().is_some() || get_incumbent().is_some()
    };
    if !should_end() {
        search_any_solution(shared, &shared.original, seed, f64::INFINITY, &should_end);
    }
    if let Some(incumbent) = get_incumbent().filter(|_| rule.get_decision().is_none()) {
        let solution = (incumbent.objective, incumbent.values.to_vec());
        match remove_violations(&shared.original, Some(rule), solution, stop) {
            Err(Refusal::Interrupted) => {}
            Err(Refusal::BreaksRule) => decide_rule_without_fixings(shared, should_stop),
            Ok(_) => shared.record_rule_decision(true),
        }
    } else if !should_end() {
        decide_rule_without_fixings(shared, should_stop);
    }
}

/// Decides a strict rule that no solution of the job meets. As in `check`, it still applies if a solution of
/// the model without the job's fixings does. It stays undecided only if the pool finishes or `should_stop` holds.
pub(crate) fn decide_rule_without_fixings(shared: &Shared, should_stop: &dyn Fn() -> bool) {
    let (problem, unfixed_bounds) = (&shared.original, &shared.prepared.unfixed_bounds);
    if unfixed_bounds.is_empty() {
        return shared.record_rule_decision(false);
    }
    let unfixed = remove_fixings(problem, unfixed_bounds);
    let is_solved = Arc::new(AtomicBool::new(false));
    let solved_flag = is_solved.clone();
    let on_solution = move |_: &[f64]| solved_flag.store(true, Relaxed);
    let nested =
        create_feasibility_pool(shared, &unfixed.normalize_integer_parts(), 0, on_solution);
    let is_stopped = Cell::new(false);
    let should_end = || {
        let is_decided =
            shared.strict_rule.as_ref().is_none_or(|rule| rule.get_decision().is_some());
        is_stopped
            .set(is_stopped.get() || shared.signals.is_finished.load(Relaxed) || should_stop());
        is_stopped.get() || is_decided
    };
    run_thread(&nested, f64::INFINITY, &|| is_solved.load(Relaxed) || should_end());
    if !should_end() {
        shared.record_rule_decision(is_solved.load(Relaxed));
    }
}

/// Submits any point of `problem`, which has the original columns, that the job accepts. An undecided strict
/// rule counts as applied. Returns whether there is no such point.
pub(crate) fn search_any_solution(
    shared: &Arc<Shared>,
    problem: &Problem,
    seed: u64,
    work_limit: f64,
    should_stop: &dyn Fn() -> bool,
) -> bool {
    let parent = shared.clone();
    let nested = create_feasibility_pool(shared, problem, seed, move |values| {
        parent.record_rule_decision(true);
        parent.submit_original_solution(values.to_vec());
    });
    run_thread(&nested, work_limit, should_stop);
    is_tree_closed(&nested) && nested.lock_state().incumbent_objective.is_none()
}

/// Returns a pool for `problem` without its objective.
fn create_feasibility_pool(
    shared: &Shared,
    problem: &Problem,
    seed: u64,
    on_solution: impl Fn(&[f64]) + Send + Sync + 'static,
) -> Arc<Shared> {
    let objective = vec![0.0; problem.column_count()].into();
    let original = Problem { objective, objective_offset: 0.0, ..problem.clone() };
    // Magnified rows would lose their relative tolerance too.
    let rule = shared.get_strict_rule().filter(|rule| rule.tolerances.relative == 0.0);
    let magnified = rule.map(|_| magnify_exact_rows(&original));
    let (options, stop) = (PrepareOptions::default(), &shared.signals.is_finished);
    let prepared = prepare(magnified.as_ref().unwrap_or(&original), &options, stop);
    let config = PoolConfig { seed, ..create_config(original, prepared) };
    create_pool(shared, config, on_solution)
}

fn is_tree_closed(nested: &Shared) -> bool {
    let frontier = &mut nested.lock_state().frontier;
    frontier.queued_count() == 0 && frontier.take_checkpoint().unsolvable_leaves.is_empty()
}

/// Searches the model without dual reductions, which may have kept only points that the job refuses.
/// Returns whether no point below the cutoff is left, and then closes the root. It runs once for each pool.
pub(crate) fn exhaust_unreduced_model(shared: &Arc<Shared>) -> bool {
    let is_exhausted = *shared.is_model_exhausted.get_or_init(|| search_unreduced_model(shared));
    if is_exhausted {
        shared.raise_root_bound(CertifiedBound::INFEASIBLE);
    }
    is_exhausted
}

fn search_unreduced_model(shared: &Arc<Shared>) -> bool {
    let (job_rule, incumbent_objective) = {
        let state = shared.lock_state();
        (state.cutoff_rule, state.incumbent_objective)
    };
    if job_rule.is_counting {
        return false;
    }
    let options = Options::new(Mode::ColumnPreserving);
    let Ok(presolved) = presolve(&shared.original, &options, &AtomicBool::new(true)) else {
        return true;
    };
    let mut config = create_config(shared.original.clone(), presolved.into());
    config.cutoff_rule.objective_limit = job_rule.objective_limit;
    config.settings.keeps_every_point = true;
    let is_solution_lost = Arc::new(AtomicBool::new(false));
    let (parent, flag) = (shared.clone(), is_solution_lost.clone());
    let nested = create_pool(shared, config, move |values| {
        let submission = parent.submit_original_solution(values.to_vec());
        flag.fetch_or(!is_solution_kept(&parent.original, values, submission), Relaxed);
    });
    incumbent_objective.inspect(|&objective| nested.set_incumbent(objective, None));
    run_thread(&nested, UNREDUCED_WORK_LIMIT, &|| false);
    // Its own lattice can keep the search from pruning with the tolerance.
    let (rule, objective) =
        (nested.lock_state().cutoff_rule, shared.lock_state().incumbent_objective);
    let resolves_step = objective.zip(rule.lattice).is_some_and(|(objective, lattice)| {
        !rule.proves_optimal(objective, objective - lattice.step)
    });
    is_tree_closed(&nested)
        && (resolves_step || is_tolerance_below_step(shared))
        && !is_solution_lost.load(Relaxed)
}

/// Submits the best solution that a job without the objective limit finds within `work_limit`.
pub(crate) fn search_without_limit(shared: &Shared, work_limit: f64) {
    let config = create_config(shared.original.clone(), Prepared::clone(&shared.prepared));
    let nested = Shared::new(config, Box::new(|_| {}));
    shared.signals.add_sub_mip(&nested.signals);
    add_root(&nested);
    run_thread(&nested, work_limit, &|| shared.signals.is_finished.load(Relaxed));
    let solution = nested.lock_state().best_solution.clone();
    solution.inspect(|solution| _ = shared.submit_original_solution(solution.values.to_vec()));
}

fn create_config(original: Problem, prepared: Prepared) -> PoolConfig {
    PoolConfig {
        job: None,
        original,
        cutoff_rule: CutoffRule { lattice: prepared.get_lattice(), ..CutoffRule::default() },
        prepared: Arc::new(prepared),
        thread_count: 1,
        seed: 0,
        settings: Settings::default(),
        max_open_node_count: 100_000,
    }
}

/// Returns a pool that holds its root, and that applies the strict rule unless `parent` has dropped it.
fn create_pool(
    parent: &Shared,
    config: PoolConfig,
    on_solution: impl Fn(&[f64]) + Send + Sync + 'static,
) -> Arc<Shared> {
    let forward_solution = move |event| {
        if let SearchEvent::Solution { values, .. } = event {
            on_solution(&values);
        }
    };
    let nested = Shared::new(config, Box::new(forward_solution));
    parent.signals.add_sub_mip(&nested.signals);
    nested.record_rule_decision(parent.get_strict_rule().is_some());
    add_root(&nested);
    nested
}

fn add_root(nested: &Shared) {
    nested.update_state(|state| {
        state.jobs.push_back(Box::new(process_root));
        add_root_leaf(&mut state.frontier);
    });
}
