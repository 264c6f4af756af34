//! Finds good covers by Lagrangian diving on a priced core, with local search along each dive.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_engine::{Request, SearchContext};

use crate::{
    CoverProblem, bits::visit_bits, kernels::Kernels, local_search::LocalSearch,
    pricing::build_core, relaxation::Relaxation, subproblem::Subproblem,
};

const STEP_ROUND_LIMIT: usize = 1;
/// The share of the relaxation's selected columns that one step fixes.
const FIXED_SHARE: f32 = 0.05;
const VALUE_NOISE: f32 = 0.2;
const WASTE_NOISE: f32 = 0.3;
const NEIGHBOURHOOD_PROBABILITY: f64 = 0.7;
const SEARCH_COLUMNS_PER_ROW: usize = 4;
const SEARCH_WORK_PER_NONZERO: f32 = 30.0;
/// The relaxation counts as weak if its bound leaves this share of the budget unused.
const WEAK_SLACK_SHARE: f64 = 0.05;
/// Local search polls for a stop request after this much work.
const POLL_WORK: u64 = 1 << 20;

/// A primal heuristic for set cover, which runs in steps of some milliseconds.
pub struct CoverHeuristic {
    cover: CoverProblem,
    kernels: Kernels,
    relaxation: Relaxation,
    random: Xoshiro256PlusPlus,
    core: Option<Subproblem>,
    /// What is left of the core in the current dive.
    dive: Option<Subproblem>,
    dive_count: u64,
    /// The latest cover that was as good as the incumbent. Dives start from parts of it.
    reference_ids: Vec<u32>,
    spare: Subproblem,
}

impl CoverHeuristic {
    pub fn new(cover: CoverProblem, seed: u64) -> Self {
        let kernels = Kernels::detect_best();
        Self {
            cover,
            kernels,
            relaxation: Relaxation::new(kernels),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            core: None,
            dive: None,
            dive_count: 0,
            reference_ids: Vec::new(),
            spare: Subproblem::default(),
        }
    }

    /// Lets later dives start from a solution that another thread or worker has found.
    pub fn set_incumbent(&mut self, values: &[f64]) {
        self.reference_ids =
            (0..values.len() as u32).filter(|&id| values[id as usize] > 0.5).collect();
    }

    /// Takes one step of a dive. The first step prices the core, and submits a solution.
    pub fn run_step(&mut self, context: &mut dyn SearchContext) {
        let mut node = self.dive.take().unwrap_or_else(|| self.start_dive(context));
        let is_first_step = node.fixings.chosen_ids.is_empty();
        if self.propagate_node(&mut node, context).is_none() {
            return;
        }
        let budget =
            self.cover.get_remaining_budget(context.get_threshold(), &node.fixings.chosen_ids);
        self.relaxation.converge_multipliers(&mut node, budget as f32, STEP_ROUND_LIMIT);
        let slack = budget - self.relaxation.certify_bound(&node, std::iter::empty()).get_value();
        if slack < 0.0 {
            return;
        }
        let reduced_costs = std::mem::take(&mut self.relaxation.reduced_costs);
        for (column, &reduced_cost) in reduced_costs.iter().enumerate() {
            if reduced_cost > slack || node.column_sizes[column] == 0.0 {
                node.fixings.fix_to_zero(column);
            }
        }
        // Only long runs help where the relaxation is weak, so each restart searches for longer.
        let is_weak = slack > WEAK_SLACK_SHARE * budget;
        let effort = if is_first_step && is_weak { 3 * self.dive_count.min(64) } else { 1 };
        self.search_locally(&node, &reduced_costs, effort, context);
        self.fix_columns(&mut node);
        self.dive = Some(node);
    }

    /// Returns the core, in most dives with the reference solution fixed outside a neighbourhood.
    fn start_dive(&mut self, context: &mut dyn SearchContext) -> Subproblem {
        let is_stopped = |_: &Subproblem| context.poll_request() == Request::Stop;
        let core = self
            .core
            .get_or_insert_with(|| build_core(&self.cover, &mut self.relaxation, 2, is_stopped));
        let mut node = core.clone();
        self.dive_count += 1;
        if self.random.random_bool(NEIGHBOURHOOD_PROBABILITY) {
            // A column that is expensive, or covers rows twice, is the likeliest to be wrong.
            let mut cover_counts = vec![0.0f32; node.row_count];
            for &id in &self.reference_ids {
                self.cover
                    .get_rows(id as usize)
                    .iter()
                    .for_each(|&row| cover_counts[row as usize] += 1.0);
            }
            let mut ranked_columns = Vec::new();
            for column in
                self.reference_ids.iter().filter_map(|id| node.column_ids.binary_search(id).ok())
            {
                let mut waste = node.costs[column];
                visit_bits(node.columns.get_vector(column), |row| {
                    waste -= node.multipliers[row] / cover_counts[row]
                });
                let noise = WASTE_NOISE * self.random.random::<f32>();
                ranked_columns.push((waste / node.costs[column].max(1e-12) + noise, column));
            }
            ranked_columns.sort_by(|a, b| a.0.total_cmp(&b.0));
            let fixed_count = ranked_columns.len() as f32 * self.random.random_range(0.2..0.8);
            for &(_, column) in &ranked_columns[..fixed_count as usize] {
                node.fixings.fix_to_one(column, &node.columns, &node.column_ids);
            }
        }
        node
    }

    /// Applies the fixings of `node`. Returns `None` if it is then infeasible or a whole cover.
    fn propagate_node(
        &mut self,
        node: &mut Subproblem,
        context: &mut dyn SearchContext,
    ) -> Option<()> {
        node.apply_fixings(&mut self.spare, self.kernels);
        while node.propagate_rows()? {
            node.apply_fixings(&mut self.spare, self.kernels);
        }
        if node.row_count == 0 {
            self.submit_cover(node.fixings.chosen_ids.clone(), context);
        }
        (node.row_count > 0).then_some(())
    }

    fn submit_cover(&mut self, ids: Vec<u32>, context: &mut dyn SearchContext) {
        if self.cover.get_remaining_budget(context.get_threshold(), &ids) >= 0.0 {
            context.submit_solution(&self.cover.expand_solution(&ids));
            self.reference_ids = ids;
        }
    }

    /// Searches among the free columns of lowest reduced cost, from a greedy cover.
    fn search_locally(
        &mut self,
        node: &Subproblem,
        reduced_costs: &[f64],
        effort: u64,
        context: &mut dyn SearchContext,
    ) {
        let mut order: Vec<_> = (0..node.column_count()).collect();
        let get_key = |column: usize| {
            reduced_costs[column] - f64::from(node.values[column] * node.costs[column])
        };
        order.sort_by(|&a, &b| get_key(a).total_cmp(&get_key(b)));
        // A column stays if one of its rows has few better ones, or it is among the best of all.
        let (mut fixings, mut row_sizes) = (node.fixings.clone(), vec![0; node.row_count]);
        for (rank, &column) in order.iter().enumerate() {
            let mut is_kept = rank < SEARCH_COLUMNS_PER_ROW * node.row_count;
            visit_bits(node.columns.get_vector(column), |row| {
                is_kept |= row_sizes[row] < 3;
                row_sizes[row] += 1;
            });
            if !is_kept {
                fixings.fix_to_zero(column);
            }
        }
        let mut part = std::mem::take(&mut self.spare);
        part.extract_from(node, &fixings, self.kernels);
        if part.row_sizes[..part.row_count].contains(&0.0) {
            return;
        }
        let costs = part.column_ids.iter().map(|&id| self.cover.problem.objective[id as usize]);
        let mut search = LocalSearch::new(&part, costs.collect());
        search.select_greedily(
            order
                .iter()
                .filter_map(|&column| part.column_ids.binary_search(&node.column_ids[column]).ok()),
        );
        let base_work =
            (SEARCH_WORK_PER_NONZERO * part.column_sizes.iter().sum::<f32>()) as u64 * effort;
        let mut work_limit = search.work + base_work;
        // A submission takes a pass over all columns, so only the last cover of a quick series gets one.
        let (mut found_cost, mut unsubmitted_ids) = (f64::INFINITY, None);
        while search.work < work_limit && context.poll_request() != Request::Stop {
            // `found_cost` guarantees progress even if the context rejects a cover.
            let budget = self
                .cover
                .get_remaining_budget(context.get_threshold(), &fixings.chosen_ids)
                .min(found_cost * (1.0 - 1e-9) - 1e-12);
            if budget < 0.0 {
                break;
            }
            let slice_limit = work_limit.min(search.work + POLL_WORK);
            if let Some(columns) = search.find_cover(budget, slice_limit, &mut self.random) {
                let ids: Vec<_> =
                    columns.iter().map(|&column| part.column_ids[column as usize]).collect();
                found_cost = ids.iter().map(|&id| self.cover.problem.objective[id as usize]).sum();
                unsubmitted_ids = Some([&ids[..], &fixings.chosen_ids].concat());
                work_limit = search.work + base_work;
            } else if let Some(ids) = unsubmitted_ids.take() {
                self.submit_cover(ids, context);
            }
        }
        if let Some(ids) = unsubmitted_ids {
            self.submit_cover(ids, context);
        }
    }

    /// Fixes the columns with the highest values, after a random perturbation.
    fn fix_columns(&mut self, node: &mut Subproblem) {
        let mut ranked_columns = Vec::new();
        visit_bits(&node.fixings.free_columns, |column| {
            ranked_columns.push((
                node.values[column] * (1.0 + VALUE_NOISE * self.random.random::<f32>()),
                column,
            ));
        });
        ranked_columns.sort_by(|a, b| b.0.total_cmp(&a.0));
        let fixed_count = (FIXED_SHARE * node.values.iter().sum::<f32>()) as usize + 1;
        let mut covered_rows = vec![0; node.columns.stride];
        for &(_, column) in ranked_columns.iter().take(fixed_count) {
            // Columns that share a row may be alternatives to each other.
            let rows = node.columns.get_vector(column);
            if rows.iter().zip(&covered_rows).all(|(a, b)| a & b == 0) {
                covered_rows.iter_mut().zip(rows).for_each(|(covered, rows)| *covered |= rows);
                node.fixings.fix_to_one(column, &node.columns, &node.column_ids);
            }
        }
    }
}
