//! The blocks of a partition as problems of their own, and the links between them.
//!
//! Each block has a copy of each of its shared columns. The first block owns the column, with its cost
//! and its entries in linking rows, and an equality links each other copy to the owner's. A row is in
//! each block that has all its columns, and it is a link if there is none.

use std::sync::Arc;

use shunter_defects::{Defect, is_enabled};
use shunter_model::{Problem, ProblemBuilder};
use shunter_relax::ImpliedBounds;

use crate::{
    Partition,
    protocol::{ContentHash, encode_value},
    root_cuts::{RootCuts, Row},
};

/// A larger implied bound would only harm the numerics of a block.
const MAX_IMPLIED_BOUND: f64 = 1e7;
const SAMPLED_COLUMN_COUNT: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum LinkOrigin {
    Row(usize),
    /// The equality `owner's copy - copy of block = 0`.
    Copy {
        column: usize,
        block: u32,
    },
}

/// A dualized constraint. A positive multiplier belongs to its lower side.
pub(crate) struct Link {
    pub origin: LinkOrigin,
    pub lower: f64,
    pub upper: f64,
    pub blocks: Vec<usize>,
    /// The root mean square of the coefficients.
    pub scale: f64,
    pub entry_count: usize,
}

pub(crate) struct Block {
    /// The column of the whole problem for each column of the block.
    pub columns: Vec<usize>,
    pub problem: Problem,
    /// The link of each row of `coupling`.
    pub links: Vec<usize>,
    /// The entries of the block's columns in the links.
    pub coupling: Problem,
    /// The index in [`RootCuts::iter_rows`] of each row of the block.
    pub rows: Vec<usize>,
}

pub(crate) struct Structure {
    pub problem: Problem,
    pub partition: Partition,
    pub cuts: RootCuts,
    pub structure_hash: ContentHash,
    pub blocks: Vec<Block>,
    /// The columns that belong to no block, as a block without rows.
    pub master: Block,
    pub links: Vec<Link>,
    /// The median magnitude of the nonzero costs.
    pub cost_scale: f64,
}

#[derive(Clone, Default)]
struct BlockBuilder {
    columns: Vec<usize>,
    rows: Vec<usize>,
    problem: ProblemBuilder,
    links: Vec<usize>,
    coupling: ProblemBuilder,
    /// The entries of the link that is being added.
    entries: Vec<(usize, f64)>,
}

impl Block {
    /// Restricts `values`, which has an entry for each column of the whole problem, to this block.
    pub fn gather_values(&self, values: &[f64]) -> Vec<f64> {
        self.columns.iter().map(|&column| values[column]).collect()
    }

    /// Restricts `multipliers`, which has an entry for each link, to the links of this block.
    pub fn gather_multipliers(&self, multipliers: &[f64]) -> Vec<f64> {
        self.links.iter().map(|&link| multipliers[link]).collect()
    }

    /// Returns the size that the time limits of tasks are proportional to.
    pub fn get_size(&self) -> f64 {
        (self.problem.nonzero_count() + self.columns.len()) as f64
    }
}

impl Structure {
    /// Splits [`Block::rows`] into the rows of the problem and the cuts.
    pub fn split_rows<'a>(&self, block: &'a Block) -> (&'a [usize], &'a [usize]) {
        block.rows.split_at(block.rows.partition_point(|&row| row < self.problem.row_count()))
    }

    /// Returns about equally many columns for each entry of `blocks`, and other ones for a repeated entry.
    pub fn sample_columns(&self, blocks: &[usize]) -> Arc<[u32]> {
        let blocks = blocks.iter().filter_map(|&block| self.blocks.get(block)).enumerate();
        let columns = blocks.flat_map(|(index, Block { columns, .. })| {
            let stride = (columns.len() / SAMPLED_COLUMN_COUNT).max(1);
            columns.iter().skip(index % stride).step_by(stride)
        });
        columns.map(|&column| column as u32).collect()
    }

    pub fn new(problem: &Problem, partition: Partition, cuts: RootCuts) -> Self {
        let mut builders = vec![BlockBuilder::default(); partition.block_count + 1];
        let copies = add_columns(problem, &partition, cuts.objective_limit, &mut builders);
        let find_copy = |column: usize, block: u32| {
            let copies = &copies[column];
            copies
                .binary_search_by_key(&block, |copy| copy.0)
                .ok()
                .map(|index| copies[index].1 as usize)
        };
        let mut links = Vec::new();
        for (index, Row { lower, upper, entries }) in cuts.iter_rows(problem).enumerate() {
            let candidates =
                entries.iter().map(|(column, _)| &copies[column]).min_by_key(|copies| copies.len());
            let mut is_linking = !entries.is_empty();
            for &(block, _) in candidates.into_iter().flatten() {
                if block < partition.block_count as u32
                    && entries.iter().all(|(column, _)| find_copy(column, block).is_some())
                {
                    let entries = entries
                        .iter()
                        .filter_map(|(column, value)| Some((find_copy(column, block)?, value)));
                    builders[block as usize].problem.add_row(lower, upper, entries);
                    builders[block as usize].rows.push(index);
                    is_linking = false;
                }
            }
            if is_linking {
                let entries = entries.iter().map(|(column, value)| (copies[column][0], value));
                add_link(
                    &mut links,
                    &mut builders,
                    LinkOrigin::Row(index),
                    (lower, upper),
                    entries,
                );
            }
        }
        for (column, copies) in copies.iter().enumerate() {
            for &copy in &copies[1..] {
                let origin = LinkOrigin::Copy { column, block: copy.0 };
                let entries = [(copies[0], 1.0), (copy, -1.0)].into_iter();
                add_link(&mut links, &mut builders, origin, (0.0, 0.0), entries);
            }
        }
        let build_block = |builder: BlockBuilder| Block {
            rows: builder.rows,
            columns: builder.columns,
            problem: builder.problem.build(),
            links: builder.links,
            coupling: builder.coupling.build(),
        };
        let mut blocks: Vec<_> = builders.into_iter().map(build_block).collect();
        let master = blocks.pop().expect("the last builder has the master columns");
        Self {
            problem: problem.clone(),
            structure_hash: ContentHash::from_bytes(&encode_value(&(&partition, &cuts))),
            cuts,
            partition,
            blocks,
            master,
            links,
            cost_scale: compute_cost_scale(problem),
        }
    }
}

/// Returns the `(block, column in the block)` of each copy of each column.
fn add_columns(
    problem: &Problem,
    partition: &Partition,
    objective_limit: f64,
    builders: &mut [BlockBuilder],
) -> Vec<Vec<(u32, u32)>> {
    let implied = ImpliedBounds::compute(problem, objective_limit);
    let add_copies = |(column, mut blocks): (usize, Vec<u32>)| {
        let (mut lower, mut upper) = (problem.column_lower[column], problem.column_upper[column]);
        let is_integer = problem.is_integer[column];
        let mut rows = problem.get_column(column).indices.iter();
        // The rows that bound such a column can be outside its block.
        if blocks.len() > 1 || rows.any(|&row| partition.row_blocks[row as usize].is_none()) {
            if implied.lower[column].abs() < MAX_IMPLIED_BOUND {
                lower =
                    if is_integer { implied.lower[column].ceil() } else { implied.lower[column] };
            }
            if implied.upper[column].abs() < MAX_IMPLIED_BOUND {
                upper =
                    if is_integer { implied.upper[column].floor() } else { implied.upper[column] };
            }
        }
        if blocks.is_empty() {
            blocks.push(partition.block_count as u32);
        }
        let mut cost = problem.objective[column];
        let add_copy = |block: u32| {
            let builder = &mut builders[block as usize];
            builder.columns.push(column);
            builder.coupling.add_column(0.0, lower, upper, is_integer);
            let cost =
                if is_enabled(Defect::RepeatSharedCost) { cost } else { std::mem::take(&mut cost) };
            (block, builder.problem.add_column(cost, lower, upper, is_integer) as u32)
        };
        blocks.into_iter().map(add_copy).collect()
    };
    partition.list_column_blocks(problem).into_iter().enumerate().map(add_copies).collect()
}

fn add_link(
    links: &mut Vec<Link>,
    builders: &mut [BlockBuilder],
    origin: LinkOrigin,
    (lower, upper): (f64, f64),
    entries: impl ExactSizeIterator<Item = ((u32, u32), f64)>,
) {
    let (mut blocks, mut square_sum, entry_count) = (Vec::new(), 0.0, entries.len().max(1));
    for ((block, column), value) in entries {
        let entries = &mut builders[block as usize].entries;
        if entries.is_empty() {
            blocks.push(block as usize);
        }
        entries.push((column as usize, value));
        square_sum += value * value;
    }
    for &block in &blocks {
        let builder = &mut builders[block];
        builder.links.push(links.len());
        builder.coupling.add_row(lower, upper, builder.entries.drain(..));
    }
    blocks.retain(|&block| block + 1 < builders.len());
    let scale = if square_sum > 0.0 { (square_sum / entry_count as f64).sqrt() } else { 1.0 };
    links.push(Link { origin, lower, upper, blocks, scale, entry_count });
}

fn compute_cost_scale(problem: &Problem) -> f64 {
    let mut costs: Vec<_> =
        problem.objective.iter().map(|cost| cost.abs()).filter(|&cost| cost > 0.0).collect();
    let middle = costs.len() / 2;
    if costs.is_empty() { 1.0 } else { *costs.select_nth_unstable_by(middle, f64::total_cmp).1 }
}
