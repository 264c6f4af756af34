//! The assignment of rows to blocks, from which the rest of a decomposition follows.

use serde::{Deserialize, Serialize};
use shunter_model::Problem;

/// A column belongs to each block in whose rows it has an entry. It is shared if there are several.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    /// The block of each row, or `None` for a linking row. Each block has a row.
    pub(crate) row_blocks: Vec<Option<u32>>,
    pub(crate) block_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct PartitionSummary {
    pub block_count: usize,
    pub linking_row_count: usize,
    pub shared_column_count: usize,
    /// The columns that only linking rows have.
    pub master_column_count: usize,
    pub min_block_column_count: usize,
    pub max_block_column_count: usize,
}

impl std::fmt::Display for PartitionSummary {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "{} of {} to {} columns (linking rows: {}, shared columns: {})",
            self.block_count,
            self.min_block_column_count,
            self.max_block_column_count,
            self.linking_row_count,
            self.shared_column_count
        )
    }
}

impl Partition {
    /// Creates one block for each distinct value in `row_labels`, in the order of their first rows.
    pub fn from_labels(row_labels: impl IntoIterator<Item = Option<u32>>) -> Self {
        let mut blocks = rustc_hash::FxHashMap::default();
        let mut get_block = |label| {
            let next_block = blocks.len() as u32;
            *blocks.entry(label).or_insert(next_block)
        };
        let row_blocks = row_labels.into_iter().map(|label| label.map(&mut get_block)).collect();
        Self { row_blocks, block_count: blocks.len() }
    }

    pub fn get_row_blocks(&self) -> &[Option<u32>] {
        &self.row_blocks
    }

    /// Returns the ascending blocks of each column.
    pub(crate) fn list_column_blocks(&self, problem: &Problem) -> Vec<Vec<u32>> {
        let list_blocks = |column| {
            let mut blocks = Vec::new();
            let rows = problem.get_column(column).indices.iter();
            for block in rows.filter_map(|&row| self.row_blocks[row as usize]) {
                if let Err(position) = blocks.binary_search(&block) {
                    blocks.insert(position, block);
                }
            }
            blocks
        };
        (0..problem.column_count()).map(list_blocks).collect()
    }

    /// Moves each linking row into a block, if that shares no further column.
    pub(crate) fn absorb_linking_rows(mut self, problem: &Problem) -> Self {
        let mut column_blocks = self.list_column_blocks(problem);
        assign_rows(problem, &mut self.row_blocks, &mut column_blocks);
        self
    }

    pub fn summarize_blocks(&self, problem: &Problem) -> PartitionSummary {
        let column_blocks = self.list_column_blocks(problem);
        let mut column_counts = vec![0; self.block_count];
        column_blocks.iter().flatten().for_each(|&block| column_counts[block as usize] += 1);
        PartitionSummary {
            block_count: self.block_count,
            linking_row_count: self.row_blocks.iter().filter(|block| block.is_none()).count(),
            shared_column_count: column_blocks.iter().filter(|blocks| blocks.len() > 1).count(),
            master_column_count: column_blocks.iter().filter(|blocks| blocks.is_empty()).count(),
            min_block_column_count: column_counts.iter().copied().min().unwrap_or(0),
            max_block_column_count: column_counts.iter().copied().max().unwrap_or(0),
        }
    }
}

/// Assigns each linking row to a block that has all of its columns, or all that have a block. The other
/// columns join that block, so their rows are examined again.
fn assign_rows(problem: &Problem, row_blocks: &mut [Option<u32>], column_blocks: &mut [Vec<u32>]) {
    let mut pending: Vec<usize> =
        (0..problem.row_count()).filter(|&row| row_blocks[row].is_none()).collect();
    pending.sort_by_key(|&row| problem.get_row(row).len());
    let mut pending = std::collections::VecDeque::from(pending);
    // A row that has seen a block is decided, so only the others are examined again.
    let mut is_undecided = vec![false; problem.row_count()];
    while let Some(row) = pending.pop_front() {
        let columns = problem.get_row(row).indices.iter().map(|&column| column as usize);
        let block_lists =
            columns.clone().map(|column| &column_blocks[column]).filter(|list| !list.is_empty());
        let Some(shortest) = block_lists.clone().min_by_key(|list| list.len()) else {
            is_undecided[row] = true;
            continue;
        };
        let is_common =
            |block: &u32| block_lists.clone().all(|list| list.binary_search(block).is_ok());
        let Some(block) = shortest.iter().copied().find(is_common) else { continue };
        row_blocks[row] = Some(block);
        for column in columns {
            if column_blocks[column].is_empty() {
                column_blocks[column].push(block);
                let rows = problem.get_column(column).indices.iter().map(|&row| row as usize);
                pending.extend(rows.filter(|&row| std::mem::take(&mut is_undecided[row])));
            }
        }
    }
}
