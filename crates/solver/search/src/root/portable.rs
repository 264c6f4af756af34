//! The fixings, cuts and pseudocosts of a root in the columns of the job's tree, where all processes can use them.

use std::sync::Arc;

use rand::Rng;
use serde::{Deserialize, Serialize};
use shunter_clock::Instant;
use shunter_model::{Problem, ProblemBuilder};
use shunter_relax::{Basis, LpStatus};

use super::{RootEnd, RootInput, RootModel, cuts::separate_cuts, solve_root_lp};
use crate::{
    domain::BoundChange,
    general::{Shard, probe_root},
    pool::{Shared, ThreadContext},
    relaxation::Relaxation,
};

/// Cuts are tight and overlap, so they fill the factors of a basis far more than the rows of a model.
const CUT_ENTRY_WEIGHT: usize = 3;
const MAX_MERGE_ROUND_COUNT: usize = 40;
/// A round adds the cuts that are violated most, by at least this distance.
const MIN_EFFICACY: f64 = 1e-4;
const MIN_CUTS_PER_ROUND: usize = 100;
/// Up to this work for its LP, a root is presolved and solved from scratch before further cuts.
const MAX_COLD_START_WORK: f64 = 1e6;

#[derive(Clone, Serialize, Deserialize)]
struct PortableCut {
    lower: f64,
    upper: f64,
    entries: Vec<(usize, f64)>,
}

/// Holds for every feasible point up to `threshold`.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PortableRoot {
    pub threshold: f64,
    /// Uncertified, so it only compares roots.
    pub lp_objective: f64,
    /// The matrix entries of the unfixed columns, weighted by what they cost a node.
    pub size: usize,
    /// The integer columns whose bounds are tighter than those of the job's problem.
    bounds: Vec<(usize, f64, f64)>,
    cuts: Vec<PortableCut>,
    pseudocosts: Option<Vec<u8>>,
    /// For the problem of the job with `cuts`. Only the first root of a large model has one.
    pub basis: Option<Basis>,
}

impl PortableCut {
    fn from_row(lp: &Problem, row: usize, get_full_column: impl Fn(usize) -> usize) -> Self {
        let entries =
            lp.get_row(row).iter().map(|(column, value)| (get_full_column(column), value));
        Self { lower: lp.row_lower[row], upper: lp.row_upper[row], entries: entries.collect() }
    }
}

fn compute_size(model: &Problem, with_cuts: &Problem, is_unfixed: impl Fn(usize) -> bool) -> usize {
    let get_size = |column| {
        let [model_count, count] =
            [model, with_cuts].map(|problem| problem.get_column(column).len());
        model_count + CUT_ENTRY_WEIGHT * (count - model_count)
    };
    (0..model.column_count()).filter(|&column| is_unfixed(column)).map(get_size).sum()
}

impl PortableRoot {
    /// Takes the rows that `with_cuts` adds to the problem of the job.
    pub fn from_cuts(
        shared: &Shared,
        with_cuts: &Problem,
        lp_objective: f64,
        threshold: f64,
    ) -> Self {
        let model = shared.prepared.get_problem();
        let get_cut = |row| PortableCut::from_row(with_cuts, row, |column| column);
        let cuts = (model.row_count()..with_cuts.row_count()).map(get_cut).collect();
        Self {
            threshold,
            lp_objective,
            size: compute_size(model, with_cuts, |_| true),
            pseudocosts: None,
            bounds: Vec::new(),
            cuts,
            basis: None,
        }
    }

    /// Returns `first_input` of the job with the cuts and the basis, if there is one.
    pub fn restore_input(self, first_input: &RootInput) -> Option<RootInput> {
        let basis = Some(self.basis?);
        let cuts = Some(restrict_cuts(&first_input.presolved.problem, first_input, &self.cuts));
        Some(RootInput { basis, cuts, ..first_input.clone() })
    }

    pub fn from_model(shared: &Shared, RootModel { relaxation, columns, .. }: &RootModel) -> Self {
        let (problem, lp) = (shared.prepared.get_problem(), relaxation.lp.get_problem());
        let (lower, upper) = relaxation.domain.get_integer_bounds();
        let (lower, upper) = (columns.expand_values(&lower), columns.expand_values(&upper));
        let is_tightened = |&column: &usize| {
            problem.is_integer[column]
                && (lower[column] > problem.column_lower[column]
                    || upper[column] < problem.column_upper[column])
        };
        let get_cut =
            |row| PortableCut::from_row(lp, row, |column| columns.get_full_column(column));
        let tightened = (0..problem.column_count()).filter(is_tightened);
        let cut_rows = relaxation.problem.row_count()..lp.row_count();
        Self {
            threshold: shared.signals.threshold.load(),
            lp_objective: relaxation.lp.get_objective_value(),
            size: compute_size(&relaxation.problem, lp, |column| {
                !relaxation.domain.is_fixed(column)
            }),
            basis: None,
            pseudocosts: shared.pseudocosts.encode(),
            bounds: tightened.map(|column| (column, lower[column], upper[column])).collect(),
            cuts: cut_rows.filter(|&row| !relaxation.lp.is_row_basic(row)).map(get_cut).collect(),
        }
    }
}

/// Adds the fixings of `others` to a copy of `root`, and their cuts for as long as any is violated. Roots
/// that differ only in their optimal bases have different cuts, so the result is stronger than each.
pub(super) fn merge_roots(
    context: &mut ThreadContext,
    root: &RootModel,
    others: &[PortableRoot],
) -> Result<Arc<RootModel>, RootEnd> {
    let (problem, input) = (context.shared.prepared.get_problem(), root.get_input());
    let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
    for &(column, other_lower, other_upper) in others.iter().flat_map(|other| &other.bounds) {
        (lower[column], upper[column]) =
            (lower[column].max(other_lower), upper[column].min(other_upper));
    }
    for pseudocosts in others.iter().filter_map(|other| other.pseudocosts.as_ref()) {
        context.shared.pseudocosts.merge_encoded(pseudocosts);
    }
    let mut relaxation = root.relaxation.clone();
    for column in (0..relaxation.problem.column_count())
        .filter(|&column| relaxation.problem.is_integer[column])
    {
        let full_column = root.columns.get_full_column(column);
        relaxation.domain.tighten_bound(BoundChange::lower(column, lower[full_column]))?;
        relaxation.domain.tighten_bound(BoundChange::upper(column, upper[full_column]))?;
    }
    relaxation.domain.propagate()?;
    let pool = restrict_cuts(problem, &input, others.iter().flat_map(|other| &other.cuts));
    let limit = others.iter().map(|other| other.cuts.len()).fold(MIN_CUTS_PER_ROUND, usize::max);
    context.columns = Some(input.columns.clone());
    for round in 0..=MAX_MERGE_ROUND_COUNT {
        solve_to_optimality(context, &mut relaxation)?;
        let lp = &mut relaxation.lp;
        let mut rows = list_violated_rows(&pool, lp.get_column_values());
        rows.truncate(if round < MAX_MERGE_ROUND_COUNT { limit } else { 0 });
        lp.remove_slack_cuts(relaxation.problem.row_count());
        if rows.is_empty() {
            break;
        }
        lp.add_rows(
            rows.iter().map(|&row| (pool.row_lower[row], pool.row_upper[row], pool.get_row(row))),
        );
    }
    solve_to_optimality(context, &mut relaxation)?;
    Ok(Arc::new(RootModel::new(&input, &mut relaxation)))
}

/// Runs a further cut loop on a copy of `root`, with a new seed.
pub(super) fn separate_root(
    context: &mut ThreadContext,
    root: &RootModel,
    deadline: Instant,
) -> Result<RootModel, RootEnd> {
    let Relaxation { lp, domain, .. } = &root.relaxation;
    let lp_work = lp.get_iteration_count() as f64 * root.relaxation.get_iteration_work();
    let (mut input, mut relaxation) = if lp_work <= MAX_COLD_START_WORK {
        let mut input = root.restrict_to_domain(domain, &context.shared.signals.is_finished)?;
        // Cuts on top of cuts are stronger, and those of a new start are sparser and more diverse.
        input.cuts.take_if(|_| context.random.random());
        let relaxation = input.create_relaxation();
        (input, relaxation)
    } else {
        (root.get_input(), root.relaxation.clone())
    };
    context.columns = Some(input.columns.clone());
    relaxation.lp.set_seed(context.random.random());
    relaxation.domain.propagate()?;
    solve_to_optimality(context, &mut relaxation)?;
    // Without a basis the loop is concurrent, and a further thread runs the slow separators for it.
    let is_cluster =
        context.shared.job.as_ref().is_some_and(|job| job.get_assignment().process_count > 1);
    input.basis.take_if(|_| is_cluster || context.random.random());
    separate_cuts(context, &input, &mut relaxation, Some(deadline), &mut |_, _| true)?;
    solve_to_optimality(context, &mut relaxation)?;
    Ok(RootModel::new(&input, &mut relaxation))
}

/// Returns the fixings and pseudocosts from probing `shard` of `root`, without the known cuts.
pub(super) fn probe_shard(
    context: &mut ThreadContext,
    root: &RootModel,
    shard: Shard,
) -> Result<PortableRoot, RootEnd> {
    let mut relaxation = probe_root(context, root, shard)?;
    solve_to_optimality(context, &mut relaxation)?;
    let model = RootModel::new(&root.get_input(), &mut relaxation);
    let offer =
        PortableRoot { cuts: Vec::new(), ..PortableRoot::from_model(context.shared, &model) };
    tracing::debug!(shard.index, bound_count = offer.bounds.len(), "probed a shard of the root");
    Ok(offer)
}

fn solve_to_optimality(
    context: &mut ThreadContext,
    relaxation: &mut Relaxation,
) -> Result<(), RootEnd> {
    (solve_root_lp(context, relaxation)? == LpStatus::Optimal)
        .then_some(())
        .ok_or(RootEnd::Abandoned)
}

fn restrict_cuts<'a>(
    problem: &Problem,
    input: &RootInput,
    cuts: impl IntoIterator<Item = &'a PortableCut>,
) -> Problem {
    let mut builder = ProblemBuilder::default();
    (0..problem.column_count()).for_each(|_| _ = builder.add_column(0.0, 0.0, 0.0, false));
    for cut in cuts {
        builder.add_row(cut.lower, cut.upper, cut.entries.iter().copied());
    }
    let rows = builder.build();
    input.columns.restrict_rows(&rows, 0..rows.row_count())
}

/// Lists the most violated row first, and one of each group of equal rows.
fn list_violated_rows(pool: &Problem, values: &[f64]) -> Vec<usize> {
    let get_efficacy = |row| {
        let (activity, squared_norm) = (pool.get_row(row).iter())
            .fold((0.0, 0.0), |(sum, norm), (column, value)| {
                (sum + value * values[column], norm + value * value)
            });
        let violation = f64::max(pool.row_lower[row] - activity, activity - pool.row_upper[row]);
        (violation / f64::sqrt(squared_norm), row)
    };
    let efficacies = (0..pool.row_count()).map(get_efficacy);
    let mut violated = Vec::from_iter(efficacies.filter(|(efficacy, _)| *efficacy > MIN_EFFICACY));
    violated.sort_unstable_by(|first, second| second.0.total_cmp(&first.0));
    violated.dedup_by(|next, previous| {
        next.0 == previous.0 && pool.get_row(next.1).indices == pool.get_row(previous.1).indices
    });
    violated.into_iter().map(|(_, row)| row).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::root::testing::{create_witnessed_pool, run_job, solve_first_root};

    /// Returns the LP objectives of the first root, of its best offer and of the merged root.
    fn run_generation(context: &mut ThreadContext) -> Option<[f64; 3]> {
        let first = solve_first_root(context)?;
        let deadline = Instant::now() + std::time::Duration::from_secs(3600);
        let offers: Vec<_> =
            (0..3).map(|_| separate_root(context, &first, deadline).ok()).collect::<Option<_>>()?;
        let offers = Vec::from_iter(
            offers.iter().map(|root| PortableRoot::from_model(context.shared, root)),
        );
        let merged = merge_roots(context, &first, &offers).ok()?;
        let best = offers.iter().map(|offer| offer.lp_objective).reduce(f64::max)?;
        let [first, merged] = [first, merged].map(|root| root.relaxation.lp.get_objective_value());
        Some([first, best, merged])
    }

    /// The witness mode checks each cut and fixing against the optimum.
    #[test]
    fn a_merged_root_keeps_the_optimum_and_is_stronger_than_each_offer() {
        let mut improved_count = 0;
        for seed in 0..4 {
            let (shared, optimum) = create_witnessed_pool(seed);
            // The root of a seed may close.
            if let Some([first, best, merged]) = run_job(&shared, run_generation) {
                assert!(best - 1e-3 <= merged && merged <= optimum, "seed {seed}");
                improved_count += usize::from(merged > first + 1.0);
            }
        }
        assert!(improved_count >= 2, "{improved_count}");
    }

    #[test]
    fn probed_shards_fix_more_than_reduced_costs_and_keep_the_optimum() {
        let mut fixed_count = 0;
        for seed in 0..4 {
            let (shared, optimum) = create_witnessed_pool(seed);
            let count_fixings = move |context: &mut ThreadContext| {
                let first = solve_first_root(context)?;
                context.shared.set_incumbent(optimum + 10.0, None);
                let probe = |index| probe_shard(context, &first, Shard { index, count: 3 }).ok();
                let offers: Vec<_> = (0..3).map(probe).collect::<Option<_>>()?;
                let merged = merge_roots(context, &first, &offers).ok()?;
                let unprobed = merge_roots(context, &first, &[]).ok()?;
                let [count, unprobed_count] = [merged, unprobed]
                    .map(|root| PortableRoot::from_model(context.shared, &root).bounds.len());
                count.checked_sub(unprobed_count)
            };
            fixed_count += run_job(&shared, count_fixings).unwrap_or(0);
        }
        assert!(fixed_count > 20, "fixed_count={fixed_count}");
    }
}
