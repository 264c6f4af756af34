//! A local search for set partitioning with a weak relaxation. Its columns stay disjoint, and a row gains
//! weight while it is uncovered. `journal/decisions/partition-search.md` has the experiments.
//!
//! A step inserts one column, removes those that it overlaps and a few neighbours, and packs the free rows.

mod packing;
mod trie;

use std::sync::Arc;

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_xoshiro::Xoshiro256PlusPlus;

use self::{
    packing::{Candidate, MAX_ROW_COUNT, Packing},
    trie::ColumnTrie,
};
use super::{ElasticProblem, ElasticRoot};

/// Weights and losses are in typical costs. The lowest weight of a row is this much above its dual.
const BASE_WEIGHT: f32 = 0.6;
/// What each step adds to the weight of an uncovered row, and the share of all gained weight that it removes.
const WEIGHT_INCREMENT: f32 = 3e-4;
const WEIGHT_DECAY: f32 = 1e-5;
/// The mean loss that a step accepts.
const TEMPERATURE: f32 = 0.1;
/// The probability that the inserted column has an uncovered row.
const UNCOVERED_PROBABILITY: f64 = 0.85;
/// The inserted column has the fewest overlaps in a sample of up to this size.
const MAX_SAMPLE_SIZE: usize = 30;
const MAX_OVERLAP_COUNT: usize = 8;
const MAX_NEIGHBOUR_COUNT: usize = 3;
const STEP_COUNT: usize = 200;
/// Each step passes over all rows.
const MAX_PROBLEM_ROW_COUNT: usize = 3000;
const VISIT_NANOSECONDS: usize = 2;
const NO_INDEX: u32 = u32::MAX;

/// What all searches of a process share.
pub struct PartitionIndex {
    trie: ColumnTrie,
    row_columns: Vec<Vec<u32>>,
    /// By row, the lowest cost for each entry of its columns.
    row_costs: Vec<f32>,
}

impl PartitionIndex {
    /// Returns `None` unless each row of `problem` asks for exactly one of its columns.
    fn new(ElasticProblem { columns, rows, .. }: &ElasticProblem) -> Option<Self> {
        if rows.len() > MAX_PROBLEM_ROW_COUNT
            || rows.iter().any(|row| (row.lower, row.upper) != (1.0, 1.0) || row.prices[1] < 1.0)
            || columns.entries.iter().any(|entry| entry.value != 1.0)
        {
            return None;
        }
        let (mut row_columns, mut row_costs) =
            (vec![Vec::new(); rows.len()], vec![f32::MAX; rows.len()]);
        for (column, cost) in columns.costs.iter().enumerate() {
            let entries = columns.get_entries(column);
            for row in entries.iter().map(|entry| entry.row as usize) {
                row_columns[row].push(column as u32);
                row_costs[row] = row_costs[row].min(cost / entries.len() as f32);
            }
        }
        Some(Self { trie: ColumnTrie::new(columns), row_columns, row_costs })
    }
}

pub struct PartitionSearch {
    root: Arc<ElasticRoot>,
    index: Arc<PartitionIndex>,
    random: Xoshiro256PlusPlus,
    base_weights: Vec<f32>,
    weights: Vec<f32>,
    /// By row, its selected column or `NO_INDEX`.
    owners: Vec<u32>,
    selection: Vec<u32>,
    packing: Packing,
    /// The lowest cost so far, at the true prices.
    record: f64,
}

impl PartitionSearch {
    /// Returns `None` unless the problem is a partitioning. The relaxation of `root` has to be solved.
    pub fn new(root: Arc<ElasticRoot>, seed: u64) -> Option<Self> {
        let create_index = || PartitionIndex::new(&root.problem).map(Arc::new);
        let index = root.partition_index.get_or_init(create_index).clone()?;
        let rows = root.problem.rows.iter().zip(&root.node.duals);
        let weights = Vec::from_iter(
            rows.map(|(row, dual)| (dual.max(0.0) + BASE_WEIGHT).min(row.prices[0])),
        );
        Some(Self {
            index,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            owners: vec![NO_INDEX; weights.len()],
            base_weights: weights.clone(),
            weights,
            selection: Vec::new(),
            packing: Packing::default(),
            record: f64::INFINITY,
            root,
        })
    }

    /// Searches for some milliseconds. Returns a point of the problem if it is the best of this search,
    /// satisfies the rows, and has an objective up to `threshold`.
    pub fn run_steps(&mut self, threshold: f64) -> Option<Vec<f64>> {
        let mut best = None;
        for _ in 0..STEP_COUNT {
            if self.run_step().is_some() {
                let problem = &self.root.problem;
                let cost = problem.columns.compute_cost(&problem.rows, &self.selection);
                if cost < self.record - 1e-5 {
                    (self.record, best) = (cost, Some(self.selection.clone()));
                }
            }
        }
        let problem = &self.root.problem;
        problem.expand_selection(&best.filter(|_| problem.convert_cost(self.record) <= threshold)?)
    }

    fn list_rows(&self, column: u32) -> impl Iterator<Item = usize> {
        self.root
            .problem
            .columns
            .get_entries(column as usize)
            .iter()
            .map(|entry| entry.row as usize)
    }

    fn compute_value(&self, column: u32) -> f32 {
        self.list_rows(column).map(|row| self.weights[row]).sum::<f32>()
            - self.root.problem.columns.costs[column as usize]
    }

    /// Returns `None` if the selection stays.
    fn run_step(&mut self) -> Option<()> {
        let mut is_free = Vec::from_iter(self.owners.iter().map(|&owner| owner == NO_INDEX));
        for ((weight, base), &is_free) in
            self.weights.iter_mut().zip(&self.base_weights).zip(&is_free)
        {
            *weight += WEIGHT_INCREMENT * f32::from(is_free) - WEIGHT_DECAY * (*weight - base);
        }
        shunter_clock::count_work(4 * VISIT_NANOSECONDS * is_free.len());
        let (column, removed) = self.select_columns()?;
        removed.iter().flat_map(|&other| self.list_rows(other)).for_each(|row| is_free[row] = true);
        self.list_rows(column).for_each(|row| is_free[row] = false);
        let loss = removed.iter().map(|&other| self.compute_value(other)).sum::<f32>()
            - self.compute_value(column);
        let min_value = loss + TEMPERATURE * (1.0 - self.random.random::<f32>()).ln();
        let mut added = self.pack_rows(&is_free, min_value)?;
        added.push(column);
        self.selection.retain(|other| !removed.contains(other));
        self.selection.extend(&added);
        let changes = removed.iter().map(|&other| (other, NO_INDEX));
        for (column, owner) in changes.chain(added.iter().map(|&other| (other, other))) {
            let entries = self.root.problem.columns.get_entries(column as usize);
            entries.iter().for_each(|entry| self.owners[entry.row as usize] = owner);
        }
        Some(())
    }

    /// Returns a column to insert, and the columns to remove.
    fn select_columns(&mut self) -> Option<(u32, Vec<u32>)> {
        let (columns, random, owners) =
            (&self.root.problem.columns, &mut self.random, &self.owners);
        let uncovered_rows =
            Vec::from_iter((0..owners.len()).filter(|&row| owners[row] == NO_INDEX));
        let row = (uncovered_rows.choose(random).copied())
            .filter(|_| random.random_bool(UNCOVERED_PROBABILITY))
            .unwrap_or_else(|| random.random_range(0..owners.len()));
        let (mut best, mut removed, mut overlaps) = (None, Vec::new(), Vec::new());
        for _ in 0..random.random_range(1..=MAX_SAMPLE_SIZE) {
            let column = *self.index.row_columns[row].choose(random)?;
            let limit = if best.is_some() { removed.len() } else { MAX_OVERLAP_COUNT + 1 };
            overlaps.clear();
            let is_better = columns.get_entries(column as usize).iter().all(|entry| {
                let owner = owners[entry.row as usize];
                if owner != NO_INDEX && !overlaps.contains(&owner) {
                    overlaps.push(owner);
                }
                overlaps.len() < limit
            });
            if is_better && owners[row] != column {
                best = Some(column);
                std::mem::swap(&mut removed, &mut overlaps);
            }
        }
        for _ in 0..random.random_range(0..=MAX_NEIGHBOUR_COUNT) {
            let Some(&first) = removed.choose(random) else { break };
            let row = columns.get_entries(first as usize).choose(random)?.row as usize;
            let link = *self.index.row_columns[row].choose(random)?;
            let owner = owners[columns.get_entries(link as usize).choose(random)?.row as usize];
            if owner != NO_INDEX && !removed.contains(&owner) {
                removed.push(owner);
            }
        }
        Some((best?, removed))
    }

    /// Returns disjoint columns on the rows with `is_free`, if their value exceeds `min_value`.
    fn pack_rows(&mut self, is_free: &[bool], min_value: f32) -> Option<Vec<u32>> {
        let (mut packing, mut bits) =
            (std::mem::take(&mut self.packing), vec![u8::MAX; is_free.len()]);
        packing.candidates.clear();
        packing.row_values.clear();
        let node_count = self.index.trie.visit_columns(is_free, |column| {
            let new_count = self.list_rows(column).filter(|&row| bits[row] == u8::MAX).count();
            let value = self.compute_value(column);
            if value > 0.0 && packing.row_values.len() + new_count <= MAX_ROW_COUNT {
                let mut rows = 0;
                for row in self.list_rows(column) {
                    if bits[row] == u8::MAX {
                        bits[row] = packing.row_values.len() as u8;
                        packing
                            .row_values
                            .push((self.weights[row] - self.index.row_costs[row]).max(0.0));
                    }
                    rows |= 1 << bits[row];
                }
                packing.candidates.push(Candidate { rows, value, column });
            }
        });
        let columns = packing.find_columns(min_value).map(<[u32]>::to_vec);
        shunter_clock::count_work(VISIT_NANOSECONDS * (2 * node_count + packing.work));
        self.packing = packing;
        columns
    }
}
