//! The first basis of a model with many rows, whose simplex root only one process attempts.
//!
//! It comes from the first of three sources: the LP without cuts, a crossover from the first-order root
//! with its cuts, and another process. If its nodes are too slow, the root is deferred.

use std::{cell::Cell, sync::Arc, time::Duration};

use shunter_engine::SearchContext;
use shunter_relax::{Limits, LpStatus, State};
use shunter_task::{Job, RootRelaxation, TaskKind};
use shunter_tree::Side;

use super::{
    RootEnd, RootInput, check_stop,
    exchange::{decode_root, encode_root, is_justified},
    portable::PortableRoot,
    schedule::{Deferral, RETRY_AGE_FACTOR},
    solve_root_lp,
    window::list_fractional_columns,
};
use crate::{
    pool::ThreadContext,
    relaxation::{INTEGRALITY_TOLERANCE, Relaxation},
    sources::{get_job_age, get_search_age},
};

/// After this many rounds, the first-order root has most of the gain of its cuts.
const MIN_ROUND_COUNT: usize = 12;
/// A node may cost these estimated cycles, and this many more for each second of the job.
const MAX_NODE_CYCLES: f64 = 5e8;
const NODE_CYCLES_PER_SECOND: f64 = 3e6;
const SAMPLE_NODE_COUNT: usize = 8;
/// Where the first-order cuts leave this relative gap, the network and Gomory cuts of the simplex root
/// are tried however slow its nodes are.
const WEAK_ROOT_GAP: f64 = 0.5;
/// A node costs at least about this many cycles, times the fractional columns, times the nonzeros.
const NODE_CYCLE_FACTOR: f64 = 0.1;
/// The LP without cuts is given up after these times without and with an incumbent, if
/// cuts have raised the bound by this fraction.
const PLAIN_LP_SECONDS: [u64; 2] = [30, 2];
const MIN_RELATIVE_CUT_GAIN: f64 = 1e-3;
/// From this age of the job on, the LP without cuts no longer waits for the first-order root.
const CUT_WAIT_TIMEOUT: Duration = Duration::from_secs(1800);

/// Returns `input` with a basis and the cuts that it belongs to, or [`RootEnd::Deferred`].
/// `relaxation` is that of `input`.
pub(super) fn find_first_basis(
    context: &mut ThreadContext,
    job: &Job,
    input: &RootInput,
    mut relaxation: Relaxation,
) -> Result<RootInput, RootEnd> {
    let get_version = || job.get_state(TaskKind::Tree).map(|state| state.version);
    let first_bound = Cell::new(f64::INFINITY);
    let has_crossover_failed = Cell::new(false);
    let get_crossover_root = || get_first_order_root(job).filter(|_| !has_crossover_failed.get());
    let (root, is_optimal) = loop {
        check_stop(context)?;
        let version = get_version();
        if let Some(input) = read_published_basis(job, input) {
            return Ok(input);
        } else if let Some(root) = get_crossover_root() {
            drop(relaxation);
            // With a simplex tree or without a first-order bound, there is no window tree to defer to.
            let is_required = job.get_assignment().has_tree || root.bound == f64::NEG_INFINITY;
            match cross_over(context, input, &root, is_required) {
                Some(mut crossed) => {
                    break finish_basis(context, job, &mut crossed, root.objective_limit)?;
                }
                None if is_required => has_crossover_failed.set(true),
                None => return Err(RootEnd::Deferred(Deferral::SlowNodes)),
            }
            relaxation = input.create_relaxation();
            relaxation.domain.propagate()?;
        } else if have_cuts_gained(context, job, &first_bound) {
            return Err(RootEnd::Deferred(Deferral::UntilCuts));
        }
        let should_stop = || {
            context.should_stop()
                || get_version() != version
                || get_crossover_root().is_some()
                || have_cuts_gained(context, job, &first_bound)
        };
        if relaxation.solve_root_lp(context.get_threshold(), &should_stop) != LpStatus::Interrupted
        {
            let (root, is_optimal) = finish_basis(context, job, &mut relaxation, f64::INFINITY)?;
            first_bound.set(root.lp_objective);
            if !is_optimal
                || job.get_incumbent().is_none()
                || !have_cuts_gained(context, job, &first_bound)
            {
                break (root, is_optimal);
            }
        }
    };
    let assignment = job.get_assignment();
    if is_optimal && !assignment.has_tree && assignment.is_combiner[TaskKind::Tree] {
        job.publish_state(TaskKind::Tree, root.lp_objective, encode_root(&root).into());
    }
    Ok(root.restore_input(input).expect("the root has a basis"))
}

/// Solves `relaxation`, whose cuts hold up to `threshold`. Returns its basis, and whether that is optimal.
fn finish_basis(
    context: &mut ThreadContext,
    job: &Job,
    relaxation: &mut Relaxation,
    threshold: f64,
) -> Result<(PortableRoot, bool), RootEnd> {
    let is_optimal = solve_root_lp(context, relaxation)? == LpStatus::Optimal;
    let lp = &relaxation.lp;
    let mut root = PortableRoot::from_cuts(
        context.shared,
        lp.get_problem(),
        lp.get_objective_value(),
        threshold,
    );
    root.basis = Some(lp.get_basis());
    // Without an incumbent, even slow dives are worth their time.
    let is_optional = is_optimal && !job.get_assignment().has_tree && job.get_incumbent().is_some();
    let needs_simplex_cuts =
        get_first_order_root(job).is_some() && job.get_relative_gap() > WEAK_ROOT_GAP;
    if is_optional && !needs_simplex_cuts && !are_nodes_affordable(context, relaxation) {
        return Err(RootEnd::Deferred(Deferral::SlowNodes));
    }
    Ok((root, is_optimal))
}

/// Returns the first-order root once it has enough cuts, and a committed solution justifies them.
pub(super) fn get_first_order_root(job: &Job) -> Option<Arc<RootRelaxation>> {
    job.get_relaxation().filter(|root| {
        root.round_count >= MIN_ROUND_COUNT && job.get_committed_threshold() <= root.objective_limit
    })
}

/// Returns whether the first-order root has risen so far above `first_bound` that an LP without its cuts
/// is of no use, and can still become [`get_first_order_root`]. Its rounds end early beside a simplex tree.
fn have_cuts_gained(context: &ThreadContext, job: &Job, first_bound: &Cell<f64>) -> bool {
    let root = job.get_relaxation().filter(|root| {
        let is_pending = root.round_count < MIN_ROUND_COUNT
            || job.get_incumbent().is_none()
            || job.get_committed_threshold() <= root.objective_limit;
        root.round_count > 0
            && root.bound.is_finite()
            && is_pending
            && !job.get_assignment().has_tree
    });
    root.is_some_and(|root| {
        first_bound.update(|bound| bound.min(root.bound));
        let gain = root.bound - first_bound.get();
        gain > MIN_RELATIVE_CUT_GAIN * root.bound.abs().max(1.0)
            && [get_search_age(context.shared), get_job_age(context.shared)]
                .into_iter()
                .all(|age| is_plain_lp_optional(job.get_incumbent().is_some(), age))
    })
}

/// Without an incumbent neither the cuts nor the window tree can be used, so the LP without cuts is then
/// deferred only once.
fn is_plain_lp_optional(has_incumbent: bool, age: Duration) -> bool {
    let delay = Duration::from_secs(PLAIN_LP_SECONDS[usize::from(has_incumbent)]);
    (delay..if has_incumbent { CUT_WAIT_TIMEOUT } else { RETRY_AGE_FACTOR * delay }).contains(&age)
}

fn get_node_cycle_limit(context: &ThreadContext) -> f64 {
    MAX_NODE_CYCLES + NODE_CYCLES_PER_SECOND * get_job_age(context.shared).as_secs_f64()
}

fn read_published_basis(job: &Job, input: &RootInput) -> Option<RootInput> {
    let root = decode_root(&job.get_state(TaskKind::Tree)?.payload);
    root.filter(|root| is_justified(job, root))?.restore_input(input)
}

/// Returns `None` if the crossover fails or, unless `accepts_slow_nodes`, if its nodes would be too slow.
fn cross_over(
    context: &ThreadContext,
    input: &RootInput,
    root: &RootRelaxation,
    accepts_slow_nodes: bool,
) -> Option<Relaxation> {
    let fractional_count = list_fractional_columns(root).count();
    if !accepts_slow_nodes
        && (fractional_count * root.problem.nonzero_count()) as f64 * NODE_CYCLE_FACTOR
            > get_node_cycle_limit(context)
    {
        return None;
    }
    let cut_rows = input.presolved.problem.row_count()..root.problem.row_count();
    let cuts = Some(input.columns.restrict_rows(&root.problem, cut_rows));
    let mut relaxation = RootInput { cuts, ..input.clone() }.create_relaxation();
    let has_basis =
        relaxation.lp.cross_over(&root.values, &root.duals, Some(&|| context.should_stop()));
    tracing::debug!(has_basis, root.round_count, root.bound, "crossover");
    has_basis.then_some(relaxation)
}

/// Solves a sample of children, within a budget that grows with the age of the search.
fn are_nodes_affordable(context: &ThreadContext, relaxation: &mut Relaxation) -> bool {
    let budget = SAMPLE_NODE_COUNT as f64 * get_node_cycle_limit(context);
    let (mut fractionals, mut state) = (Vec::new(), State::default());
    relaxation.collect_fractionals(INTEGRALITY_TOLERANCE, &mut fractionals);
    let lp = &mut relaxation.lp;
    lp.save_state(&mut state);
    let end_cycle = lp.get_cycle_count() + budget as u64;
    let sample = fractionals.iter().step_by(1 + fractionals.len() / SAMPLE_NODE_COUNT);
    let is_affordable =
        sample.zip([Side::Down, Side::Up].into_iter().cycle()).all(|(fractional, side)| {
            let column = fractional.column;
            let (lower, upper) = (lp.get_column_lower()[column], lp.get_column_upper()[column]);
            match side {
                Side::Down => lp.set_column_bounds(column, lower, fractional.floor),
                Side::Up => lp.set_column_bounds(column, fractional.floor + 1.0, upper),
            }
            let limits =
                Limits { should_stop: Some(&|| context.should_stop()), ..Limits::default() };
            let status = lp.solve_until_cycle(end_cycle, &limits);
            lp.set_column_bounds(column, lower, upper);
            lp.restore_state(&state);
            !matches!(status, LpStatus::IterationLimit | LpStatus::Interrupted)
        });
    tracing::debug!(
        is_affordable,
        budget,
        remaining_cycles = end_cycle.saturating_sub(lp.get_cycle_count()),
        "sample nodes"
    );
    is_affordable
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use shunter_relax::Simplex;
    use shunter_task::{JobEvent, PublishedState};

    use super::*;
    use crate::root::testing::{create_pool, generate_rail, run_job, solve_first_order_root};

    /// Returns the cut count of the first basis, its objective, and the pivots that it still needs.
    fn solve_from_first_basis(context: &mut ThreadContext) -> (usize, f64, u64) {
        let shared = context.shared;
        let input = RootInput::from_presolved(shared.prepared.get_presolved().unwrap(), false);
        let (job, relaxation) = (shared.job.as_ref().unwrap(), input.create_relaxation());
        let input = find_first_basis(context, job, &input, relaxation).ok().unwrap();
        let mut lp = input.create_relaxation().lp;
        assert_eq!(lp.solve(&Limits::default()), LpStatus::Optimal);
        (input.cuts.unwrap().row_count(), lp.get_objective_value(), lp.get_iteration_count())
    }

    #[test]
    fn a_job_without_an_incumbent_defers_its_root_at_most_once() {
        let deferred =
            (0..1000).map(Duration::from_secs).filter(|&age| is_plain_lp_optional(false, age));
        assert!(deferred.clone().count() > 0);
        assert!(
            !deferred.map(|age| RETRY_AGE_FACTOR * age).any(|age| is_plain_lp_optional(false, age))
        );
    }

    #[test]
    fn the_wait_for_cuts_ends_with_an_incumbent_too() {
        assert!(is_plain_lp_optional(true, CUT_WAIT_TIMEOUT / 2));
        assert!(!is_plain_lp_optional(true, CUT_WAIT_TIMEOUT));
    }

    #[test]
    fn another_process_starts_from_the_basis_and_the_cuts_of_a_crossover() {
        let (problem, (sender, events)) = (generate_rail(1), mpsc::channel());
        let combiner = Arc::new(Job::new(1, true, move |event| sender.send(event).unwrap()));
        let shared = create_pool(&problem, 0, |_| Default::default(), Some(combiner.clone()));
        let model = shared.prepared.get_problem();
        let (mut with_cut, plain) = (Simplex::new(model), solve_first_order_root(model));
        let column = list_fractional_columns(&plain).next().unwrap();
        let entries = shunter_model::SparseVector { indices: &[column as u32], values: &[1.0] };
        with_cut.add_rows([(plain.values[column].ceil(), f64::INFINITY, entries)]);
        assert_eq!(with_cut.solve(&Limits::default()), LpStatus::Optimal);
        combiner.set_relaxation(solve_first_order_root(with_cut.get_problem()).into());
        let first = run_job(&shared, solve_from_first_basis);

        let Ok(JobEvent::PublishState { kind, bound, payload }) = events.try_recv() else {
            panic!("the combiner published no state");
        };
        let follower = Arc::new(Job::new(1, false, |_| {}));
        follower.set_state(kind, PublishedState { version: 1, bound, payload });
        let shared = create_pool(&problem, 1, |_| Default::default(), Some(follower));
        for (cut_count, objective, pivot_count) in [first, run_job(&shared, solve_from_first_basis)]
        {
            assert_eq!((cut_count, pivot_count), (1, 0));
            assert!((objective - with_cut.get_objective_value()).abs() < 1e-4);
        }
    }
}
