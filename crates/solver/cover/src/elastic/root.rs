//! The relaxation of the whole problem, which all searches of a process share.

use std::sync::{Arc, OnceLock};

use rand::{Rng, distr::weighted::WeightedIndex, seq::IndexedRandom};

use super::{ElasticProblem, node::Node, partition::PartitionIndex, problem::Row};

const EPOCH_COUNT: usize = 50;
const PRIMAL_WEIGHT: f32 = 0.3;
/// The searches use this many of the cheapest columns of each row.
const CORE_COLUMNS_PER_ROW: usize = 100;
/// A neighbourhood follows the columns in use and this many further ones of each row.
const LINKS_PER_ROW: usize = 2;
/// The range of the number of selected columns that a neighbourhood frees.
const MIN_FREE_COUNT: f32 = 30.0;
const FREE_COUNT_RATIO: f32 = 5.0;
/// The probability that a neighbourhood is connected, and not scattered around many rows with a loss.
const CONNECTED_PROBABILITY: f64 = 0.3;
/// Added to the loss of each row, in typical costs.
const BASE_LOSS: f32 = 0.003;
/// A row with more selected columns is a side constraint, and connects none of them.
const MAX_OWNER_COUNT: usize = 3;
const MAX_FAILURE_COUNT: usize = 10;

pub struct ElasticRoot {
    pub(super) problem: ElasticProblem,
    pub(super) node: Node,
    /// By row, some columns of `problem` with a low reduced cost.
    links: Vec<Vec<u32>>,
    epoch: usize,
    pub(super) partition_index: OnceLock<Option<Arc<PartitionIndex>>>,
}

impl ElasticRoot {
    pub fn new(problem: ElasticProblem) -> Self {
        let node = Node::new(problem.columns.clone(), problem.rows.clone());
        Self {
            links: vec![Vec::new(); node.rows.len()],
            problem,
            node,
            epoch: 0,
            partition_index: OnceLock::new(),
        }
    }

    /// Continues the solve. Returns true at its end, after which it must not be called again.
    pub fn solve_relaxation(&mut self, should_stop: &dyn Fn() -> bool) -> bool {
        let node = &mut self.node;
        node.price_columns();
        while self.epoch < EPOCH_COUNT {
            node.run_epoch(PRIMAL_WEIGHT, |_, _| 0.0);
            node.price_columns();
            self.epoch += 1;
            if should_stop() {
                return false;
            }
        }
        for (column, _) in (0..).zip(node.select_core(LINKS_PER_ROW)).filter(|pair| pair.1) {
            let entries = node.columns.get_entries(column as usize);
            entries.iter().for_each(|entry| self.links[entry.row as usize].push(column));
        }
        if node.values.len() > CORE_COLUMNS_PER_ROW * node.rows.len() {
            node.retain_columns(&node.select_core(CORE_COLUMNS_PER_ROW));
        }
        true
    }

    /// Returns the columns of `selection` outside a random neighbourhood. It starts at rows in which
    /// `selection` loses against the relaxation, and frees the columns that cheap ones could replace.
    pub(super) fn select_fixed_columns(
        &self,
        rows: &[Row],
        selection: &[u32],
        random: &mut impl Rng,
    ) -> Vec<u32> {
        let columns = &self.problem.columns;
        let list_rows = |column: u32| {
            columns.get_entries(column as usize).iter().map(|entry| entry.row as usize)
        };
        let activities = columns.compute_activities(rows.len(), selection);
        let losses =
            rows.iter().zip(activities).zip(&self.node.duals).map(|((row, activity), &dual)| {
                BASE_LOSS
                    + (row.compute_penalty(activity) + dual * activity - row.price_side(dual))
                        .max(0.0)
            });
        let free_count = (MIN_FREE_COUNT * FREE_COUNT_RATIO.powf(random.random())) as usize;
        let Some(losses) = WeightedIndex::new(losses).ok().filter(|_| free_count < selection.len())
        else {
            return Vec::new();
        };
        let mut owners = vec![Vec::new(); rows.len()];
        for (index, &column) in selection.iter().enumerate() {
            list_rows(column).for_each(|row| owners[row].push(index));
        }
        owners.iter_mut().filter(|owners| owners.len() > MAX_OWNER_COUNT).for_each(Vec::clear);
        let is_connected = random.random_bool(CONNECTED_PROBABILITY);
        let (mut is_free, mut free_indices) = (vec![false; selection.len()], Vec::new());
        let mut failure_count = 0;
        while free_indices.len() < free_count {
            let neighbour_row =
                free_indices.choose(random).filter(|_| is_connected).and_then(|&index: &usize| {
                    let entry = columns.get_entries(selection[index] as usize).choose(random)?;
                    Some(entry.row as usize).filter(|&row| !owners[row].is_empty())
                });
            let row = neighbour_row.unwrap_or_else(|| random.sample(&losses));
            let link = self.links[row].choose(random).into_iter();
            let fallback = (failure_count >= MAX_FAILURE_COUNT)
                .then(|| random.random_range(0..selection.len()));
            failure_count += 1;
            for index in link
                .flat_map(|&link| list_rows(link))
                .flat_map(|row| &owners[row])
                .copied()
                .chain(fallback)
            {
                if !std::mem::replace(&mut is_free[index], true) {
                    free_indices.push(index);
                    failure_count = 0;
                }
            }
        }
        selection
            .iter()
            .zip(is_free)
            .filter_map(|(&column, is_free)| (!is_free).then_some(column))
            .collect()
    }
}
