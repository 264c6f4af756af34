//! Large neighbourhood search: fix most integer columns at a reference point, solve the rest.
//!
//! Each neighbourhood is an order in which to fix the columns. The number left free adapts: it
//! grows when a sub-MIP is exhausted and shrinks when one reaches its work limit.

use std::{collections::VecDeque, mem::replace, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::{Rng, seq::IndexedRandom};
use shunter_clock::Instant;
use shunter_engine::SearchContext;
use shunter_settings::{Switch, define_switch};

use crate::{
    atomic_float::AtomicFloat,
    domain::Domain,
    heuristics::fixing::try_fix_columns,
    pool::{Heuristic, Shared, ThreadContext},
    relaxation::{INTEGRALITY_TOLERANCE, apply_reduced_costs},
    restriction::Restriction,
    root::RootModel,
    sub_mip::{SubMipEnd, SubMipSearch},
};

define_switch!(RENS, "heuristic.rens", true, "Sub-MIPs of the fractional columns");
define_switch!(RINS, "heuristic.rins", true, "Sub-MIPs where LP and incumbent differ");
define_switch!(CONNECTED, "heuristic.connected", true, "Sub-MIPs of connected columns");
define_switch!(MUTATION, "heuristic.mutation", true, "Sub-MIPs of random columns");

/// The work limit of a sub-MIP, in simplex iterations on the full problem.
const ITERATION_BUDGET: f64 = 2000.0;
/// The work of the dense engine on a wide problem can be underestimated 40-fold, so a pool that need
/// not be reproducible also limits the time.
const MAX_TIME_PER_WORK: f64 = 10.0;
const MIN_TIME_LIMIT: Duration = Duration::from_millis(100);
const MIN_FREE_COUNT: f64 = 10.0;
const MAX_FREE_FRACTION: f64 = 0.8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Neighbourhood {
    /// Fixes the integral columns of an LP solution, by descending reduced cost (RENS).
    Rens,
    /// Fixes the columns in which an LP solution agrees with the incumbent (RINS).
    Rins,
    /// Frees a connected part of the incumbent, and the columns that fit into its rows.
    Connected,
    /// Frees random columns of the incumbent, with a bias toward low reduced costs.
    Mutation,
}

impl Neighbourhood {
    pub const ALL: [Self; 4] = [Self::Rens, Self::Rins, Self::Connected, Self::Mutation];
}

/// The number of integer columns that each [`Neighbourhood`] leaves free, or 0 before its first
/// call. It outlives restarts, which only remove columns that would have been fixed.
#[derive(Default)]
pub(crate) struct NeighbourhoodSizes([AtomicFloat; Neighbourhood::ALL.len()]);

pub(super) struct NeighbourhoodSearch {
    pub root: Arc<RootModel>,
    pub kind: Neighbourhood,
}

/// Carries the improvements of a sub-MIP over to an incumbent that another thread has changed.
/// That works whenever the two changed different parts of the plan.
struct Merger {
    /// The previous solution of the sub-MIP, at first its reference point.
    base: Vec<f64>,
    columns: Arc<Restriction>,
    shared: Arc<Shared>,
}

impl Merger {
    /// Returns the incumbent plus the step from the previous solution to `values`, unless that is `values`.
    fn merge_step(&mut self, values: &[f64]) -> Option<Vec<f64>> {
        let base = replace(&mut self.base, values.to_vec());
        let incumbent = self.columns.restrict_values(&self.shared.get_incumbent_values()?);
        let is_moved = incumbent
            .iter()
            .zip(&base)
            .any(|(first, second)| (first - second).abs() > INTEGRALITY_TOLERANCE);
        is_moved.then(|| {
            (0..values.len())
                .map(|column| incumbent[column] + values[column] - base[column])
                .collect()
        })
    }
}

impl Heuristic for NeighbourhoodSearch {
    fn get_name(&self) -> &'static str {
        match self.kind {
            Neighbourhood::Rens => "RENS",
            Neighbourhood::Rins => "RINS",
            Neighbourhood::Connected => "connected neighbourhood",
            Neighbourhood::Mutation => "mutation",
        }
    }

    fn get_switch(&self) -> Option<&'static Switch> {
        Some(match self.kind {
            Neighbourhood::Rens => &RENS,
            Neighbourhood::Rins => &RINS,
            Neighbourhood::Connected => &CONNECTED,
            Neighbourhood::Mutation => &MUTATION,
        })
    }

    fn is_applicable(&self, has_solution: bool) -> bool {
        has_solution || self.kind == Neighbourhood::Rens
    }

    /// Only RINS follows the LP solutions of the tree. The improvement tasks have neighbourhoods like the others.
    fn get_weight(&self, _has_solution: bool) -> f64 {
        if self.kind == Neighbourhood::Rins { 3.0 } else { 1.0 }
    }

    fn run_attempt(&self, context: &mut ThreadContext, call_index: u64) {
        let root = &*self.root;
        context.columns = Some(root.columns.clone());
        let mut domain = root.relaxation.domain.clone();
        if apply_reduced_costs(&mut domain, &root.reduced_costs, context.get_threshold()).is_err() {
            return;
        }
        let size = &context.shared.neighbourhood_sizes.0[self.kind as usize];
        let free_count =
            if size.load() > 0.0 { size.load() } else { self.get_initial_free_count() };
        let (reference, priorities) = self.rank_columns(context, call_index);
        let free_count =
            self.fix_columns(&mut domain, &reference, &priorities, free_count, &|| {
                context.should_stop()
            });
        let (lower, upper) = domain.get_integer_bounds();
        let growth = (1.0 + call_index as f64 / 4.0).sqrt();
        let work_limit = growth * ITERATION_BUDGET * root.relaxation.get_iteration_work();
        let (submit_solution, shared) = (context.create_solution_sink(), context.shared.clone());
        let merger = Mutex::new(Merger { base: reference, columns: root.columns.clone(), shared });
        let is_merged = self.kind != Neighbourhood::Rens;
        let mut sub_mip =
            SubMipSearch::new(context, &root.relaxation.problem, (&lower, &upper), work_limit);
        let time_limit = Duration::from_micros((MAX_TIME_PER_WORK * work_limit) as u64);
        sub_mip.sub_mip.deadline = (context.shared.thread_count > 1)
            .then(|| Instant::now() + time_limit.max(MIN_TIME_LIMIT));
        let end = SubMipSearch { pool_columns: Some(&root.columns), ..sub_mip }.solve(
            context,
            move |values| {
                let merged = is_merged.then(|| merger.lock().merge_step(values)).flatten();
                submit_solution(values);
                merged.map(|merged| submit_solution(&merged));
            },
        );
        if !context.should_stop() {
            let factor = if end == SubMipEnd::Exhausted { 1.25 } else { 0.75 };
            size.store((factor * free_count).max(MIN_FREE_COUNT));
        }
    }
}

impl NeighbourhoodSearch {
    fn get_initial_free_count(&self) -> f64 {
        let problem = &self.root.relaxation.problem;
        let integer_count = problem.is_integer.iter().filter(|&&is_integer| is_integer).count();
        // A basis has one column per row, so a wide problem needs few of its columns.
        (3.0 * problem.row_count() as f64).min(0.3 * integer_count as f64)
    }

    /// Returns the point to fix at, and each column's priority for being fixed.
    fn rank_columns(&self, context: &mut ThreadContext, call_index: u64) -> (Vec<f64>, Vec<f64>) {
        let node = (call_index % 2 == 1).then(|| self.root.get_node_sample()).flatten();
        let lp_values =
            node.as_ref().map_or(self.root.relaxation.lp.get_column_values(), |node| &node.values);
        let incumbent = context.get_incumbent_values().filter(|_| self.kind != Neighbourhood::Rens);
        let reference =
            incumbent.unwrap_or_else(|| lp_values.iter().map(|value| value.round()).collect());
        let prices = self.rank_prices(context, &reference, call_index);
        let priorities = match self.kind {
            Neighbourhood::Rens | Neighbourhood::Rins => (0..reference.len())
                .map(|column| match (lp_values[column] - reference[column]).abs() {
                    distance if distance > INTEGRALITY_TOLERANCE => -distance,
                    _ => prices[column],
                })
                .collect(),
            Neighbourhood::Mutation => {
                prices.iter().map(|price| price + 2.0 * context.random.random::<f64>()).collect()
            }
            Neighbourhood::Connected => self.rank_by_connection(context, &reference, &prices),
        };
        (reference, priorities)
    }

    /// Returns for each column a value in `[0, 1)` that grows with the reduced cost of leaving
    /// `reference`. Later calls are noisier.
    fn rank_prices(
        &self,
        context: &mut ThreadContext,
        reference: &[f64],
        call_index: u64,
    ) -> Vec<f64> {
        let prices = &self.root.column_prices;
        let mean = prices.iter().map(|price| price.abs()).sum::<f64>() / prices.len() as f64 + 1e-9;
        let noise =
            if call_index == 0 { 0.001 } else { 0.3 * context.random.random::<f64>().powi(2) };
        let root_values = self.root.relaxation.lp.get_column_values();
        let rank_price = |column: usize| {
            let is_at_root_value = (reference[column] - root_values[column]).abs() < 0.5;
            let price = if is_at_root_value { prices[column].abs() } else { 0.0 };
            (1.0 - noise) * price / (price + mean) + noise * context.random.random::<f64>()
        };
        (0..prices.len()).map(rank_price).collect()
    }

    /// Visits the rows breadth-first from a random one. A column becomes free when the search has
    /// reached most of its rows, so the free columns can replace each other.
    fn rank_by_connection(
        &self,
        context: &mut ThreadContext,
        reference: &[f64],
        prices: &[f64],
    ) -> Vec<f64> {
        let problem = &self.root.relaxation.problem;
        let row_count = problem.row_count();
        let max_row_length = 10 + 4 * problem.nonzero_count() / row_count.max(1);
        let mut row_ranks = vec![f64::INFINITY; row_count];
        let (mut queue, mut visited_count) = (VecDeque::new(), 0);
        let (mut is_queued, mut is_expanded) =
            (vec![false; row_count], vec![false; problem.column_count()]);
        let first_row = context.random.random_range(0..row_count.max(1));
        for seed_row in (first_row..row_count).chain(0..first_row) {
            queue.extend((!replace(&mut is_queued[seed_row], true)).then_some(seed_row));
            while let Some(row) = queue.pop_front() {
                row_ranks[row] = visited_count as f64 / row_count as f64;
                visited_count += 1;
                let columns = problem.get_row(row).indices;
                if columns.len() > max_row_length {
                    row_ranks[row] = 0.0;
                    continue;
                }
                let used = columns.iter().filter(|&&column| reference[column as usize] != 0.0);
                let sampled: Vec<_> = columns.choose_multiple(&mut context.random, 2).collect();
                for &column in used.chain(sampled) {
                    if !replace(&mut is_expanded[column as usize], true) {
                        let rows = problem.get_column(column as usize).iter().map(|(row, _)| row);
                        queue.extend(rows.filter(|&row| !replace(&mut is_queued[row], true)));
                    }
                }
            }
        }
        let rank_column = |column: usize| {
            let ranks = problem.get_column(column).iter().map(|(row, _)| row_ranks[row]);
            let mean = ranks.clone().sum::<f64>() / ranks.len().max(1) as f64;
            let rank = if reference[column] != 0.0 { mean } else { ranks.fold(0.0, f64::max) };
            rank + 0.3 * prices[column]
        };
        (0..problem.column_count()).map(rank_column).collect()
    }

    /// Fixes columns by descending priority, with propagation, until about `free_count` are left.
    /// Returns the count that it aimed for.
    fn fix_columns(
        &self,
        domain: &mut Domain,
        reference: &[f64],
        priorities: &[f64],
        free_count: f64,
        should_stop: &dyn Fn() -> bool,
    ) -> f64 {
        let problem = &self.root.relaxation.problem;
        let is_free = |&column: &usize| problem.is_integer[column] && !domain.is_fixed(column);
        let mut columns: Vec<_> = (0..problem.column_count()).filter(is_free).collect();
        columns
            .sort_unstable_by(|&first, &second| priorities[second].total_cmp(&priorities[first]));
        let free_count = free_count.min(MAX_FREE_FRACTION * columns.len() as f64);
        let fixed_count = columns.len() - free_count as usize;
        let fixings = (columns[..fixed_count].iter())
            .take_while(|&&column| !(self.kind == Neighbourhood::Rens && priorities[column] < 0.0))
            .map(|&column| (column, reference[column].round()));
        try_fix_columns(domain, fixings, should_stop);
        free_count
    }
}
