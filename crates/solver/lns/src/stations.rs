//! Regions of neighbouring stations through the whole period.
//!
//! Each short row belongs to the *cell* of its nearest stock chain. A region is a set of cells that
//! share many columns.

use std::hash::BuildHasher;

use fixedbitset::FixedBitSet;
use rand::{Rng, seq::IndexedRandom};
use rustc_hash::{FxBuildHasher, FxHashMap};
use shunter_model::Problem;

use crate::{ColumnRole, Stocks};

/// A longer row outside the chains belongs to no cell.
const MAX_ROW_LENGTH: usize = 200;
/// Nor does a row that is further from all chains.
const MAX_DISTANCE: usize = 6;
/// The range of the random factor on the attachment of a cell to the region.
const ATTACHMENT_FACTORS: std::ops::Range<f32> = 1.0..2.0;
const NO_CELL: u32 = u32::MAX;

pub struct Stations {
    stocks: Stocks,
    /// By row.
    cell_indices: Vec<u32>,
    /// One for each chain.
    cells: Vec<Cell>,
    /// The rows of all cells.
    seed_rows: Vec<u32>,
}

#[derive(Clone, Default)]
struct Cell {
    rows: Vec<u32>,
    /// Each adjacent cell, with the number of entries that join them.
    neighbours: Vec<(u32, u32)>,
    /// The sum of those numbers.
    degree: u32,
}

impl Stations {
    /// Returns `None` if `problem` has few stock chains.
    pub fn detect_cells(problem: &Problem) -> Option<Self> {
        let stocks = Stocks::detect_common_chains(problem)?;
        let (cell_indices, column_cells) = assign_cells(problem, &stocks);
        let mut counts = FxHashMap::<(u32, u32), u32>::default();
        for (column, &first) in column_cells.iter().enumerate() {
            for second in problem.get_column(column).iter().map(|(row, _)| cell_indices[row]) {
                if first != second && first != NO_CELL && second != NO_CELL {
                    *counts.entry((first.min(second), first.max(second))).or_default() += 1;
                }
            }
        }
        let mut cells = vec![Cell::default(); stocks.chains.len()];
        for ((first, second), count) in counts {
            for (own, other) in [(first, second), (second, first)] {
                cells[own as usize].neighbours.push((other, count));
                cells[own as usize].degree += count;
            }
        }
        let mut seed_rows = Vec::new();
        for (&index, row) in cell_indices.iter().zip(0..).filter(|pair| *pair.0 != NO_CELL) {
            cells[index as usize].rows.push(row);
            seed_rows.push(row);
        }
        Some(Self { stocks, cell_indices, cells, seed_rows })
    }

    /// Returns the ascending columns of a region with about `size` matrix entries. It starts at the
    /// first of `seed_rows` that has a cell, or else at random.
    pub fn select_columns(
        &self,
        problem: &Problem,
        size: usize,
        seed_rows: &[u32],
        random: &mut impl Rng,
    ) -> Vec<u32> {
        let mut columns = FixedBitSet::with_capacity(problem.column_count());
        let mut is_taken = FixedBitSet::with_capacity(self.cells.len());
        // By adjacent cell, the entries that join it to the region, and a random factor on them.
        let mut frontier = FxHashMap::<u32, (u32, f32)>::default();
        let mut seeds = seed_rows.iter().map(|&row| self.cell_indices[row as usize]);
        let (mut next_index, mut entry_count) = (seeds.find(|&index| index != NO_CELL), 0);
        // Without a neighbour, the region continues at a random cell, which it may already have.
        for _ in 0..2 * self.cells.len() {
            let draw_index = || Some(self.cell_indices[*self.seed_rows.choose(random)? as usize]);
            let Some(index) = next_index.or_else(draw_index).filter(|_| entry_count < size) else {
                break;
            };
            frontier.remove(&index);
            if !is_taken.put(index as usize) {
                let cell = &self.cells[index as usize];
                for &row in &cell.rows {
                    for (column, _) in problem.get_row(row as usize).iter() {
                        if !columns.put(column) {
                            entry_count += problem.get_column(column).len();
                        }
                    }
                }
                for &(other, count) in &cell.neighbours {
                    if !is_taken.contains(other as usize) {
                        let draw_factor = || (0, random.random_range(ATTACHMENT_FACTORS));
                        frontier.entry(other).or_insert_with(draw_factor).0 += count;
                    }
                }
            }
            let attachments = frontier.iter().map(|(&index, &(count, factor))| {
                (factor * count as f32 / self.cells[index as usize].degree as f32, index)
            });
            let best = attachments.max_by(|first, second| first.0.total_cmp(&second.0));
            next_index = best.map(|best| best.1);
        }
        self.add_dependent_columns(problem, &mut columns);
        columns.ones().map(|column| column as u32).collect()
    }

    /// Adds the stocks of each chain that `columns` touch, and then the slacks of their rows.
    fn add_dependent_columns(&self, problem: &Problem, columns: &mut FixedBitSet) {
        let stocks = &self.stocks;
        let mut rows = FixedBitSet::with_capacity(problem.row_count());
        let list_rows = |column: usize| problem.get_column(column).iter().map(|entry| entry.0);
        rows.extend(columns.ones().flat_map(list_rows));
        let mut chains = FixedBitSet::with_capacity(stocks.chains.len());
        let nodes = rows.ones().filter(|&row| stocks.is_node[row]);
        chains.extend(nodes.map(|row| self.cell_indices[row] as usize));
        for column in
            chains.ones().flat_map(|cell| &stocks.chains[cell]).filter_map(|node| node.stock)
        {
            columns.insert(column);
            rows.extend(list_rows(column));
        }
        for row in rows.ones() {
            for column in problem.get_row(row).iter().map(|entry| entry.0) {
                let is_local = |row: usize| self.cell_indices[row] != NO_CELL;
                if matches!(stocks.roles[column], ColumnRole::Slack(_))
                    || (!is_local(row) && !list_rows(column).any(is_local))
                {
                    columns.insert(column);
                }
            }
        }
    }
}

/// Returns the cell of each row and of each column. They spread from the chains, and each row takes
/// the most frequent cell of its columns.
fn assign_cells(problem: &Problem, stocks: &Stocks) -> (Vec<u32>, Vec<u32>) {
    let mut cells = vec![NO_CELL; problem.row_count()];
    let mut column_cells = vec![NO_CELL; problem.column_count()];
    for (chain, cell) in stocks.chains.iter().zip(0..) {
        chain.iter().for_each(|node| cells[node.row] = cell);
    }
    let mut votes = Vec::new();
    for _ in 0..MAX_DISTANCE {
        for (column, cell) in column_cells.iter_mut().enumerate().filter(|pair| *pair.1 == NO_CELL)
        {
            let rows = problem.get_column(column).indices.iter();
            votes.clear();
            votes.extend(rows.map(|&row| cells[row as usize]));
            *cell = find_majority(&mut votes, column);
        }
        for (row, cell) in cells.iter_mut().enumerate().filter(|pair| *pair.1 == NO_CELL) {
            let columns = problem.get_row(row).indices;
            if columns.len() <= MAX_ROW_LENGTH {
                votes.clear();
                votes.extend(columns.iter().map(|&column| column_cells[column as usize]));
                *cell = find_majority(&mut votes, row);
            }
        }
    }
    (cells, column_cells)
}

/// Returns the most frequent cell in `votes`. A hash with `index` breaks ties.
fn find_majority(votes: &mut Vec<u32>, index: usize) -> u32 {
    votes.retain(|&cell| cell != NO_CELL);
    votes.sort_unstable();
    let runs = votes.chunk_by(|first, second| first == second);
    let rate_run = |run: &&[u32]| (run.len(), FxBuildHasher.hash_one((index, run[0])));
    runs.max_by_key(rate_run).map_or(NO_CELL, |run| run[0])
}
