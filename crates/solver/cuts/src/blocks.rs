//! Divides the rows into blocks for the separators that eliminate columns.

use crate::{accumulator::Accumulator, generator::Generator, point::Point};

pub const BLOCK_ROW_LIMIT: usize = 500;
const NEIGHBOR_LIMIT: usize = 12;

impl Generator<'_> {
    /// Runs `separate` on blocks of the candidate rows that have a fractional column,
    /// each with its share of the work budget.
    pub fn separate_blocks(
        &mut self,
        is_candidate: impl Fn(usize) -> bool,
        rotation: usize,
        separate: impl Fn(&mut Self, Vec<usize>, &mut Accumulator),
    ) {
        let point = self.point;

        let is_pending = (0..point.problem.row_count())
            .map(|row| point.has_fractional_column[row] && is_candidate(row));
        let blocks = partition_rows(point, is_pending.collect(), rotation, self.block_row_count);
        let (total_budget, total_count) =
            (self.work_budget, blocks.iter().map(Vec::len).sum::<usize>());
        let mut aggregation = Accumulator::new(point);
        for rows in blocks {
            self.work_budget = total_budget * rows.len() as u64 / total_count as u64;
            if !self.should_stop(u64::MAX) {
                separate(self, rows, &mut aggregation);
            }
        }
        self.work_budget = total_budget;
    }
}

/// Splits the rows for which `is_pending` holds into blocks of rows that are close to each other in
/// the support of the point, because the elimination is cubic in the size of a block.
/// `rotation` moves the block boundaries.
fn partition_rows(
    point: &Point,
    mut is_pending: Vec<bool>,
    rotation: usize,
    row_limit: usize,
) -> Vec<Vec<usize>> {
    let (mut blocks, mut block, mut head) = (Vec::new(), Vec::new(), 0);
    let row_count = is_pending.len();
    let mut is_expanded = vec![false; point.problem.column_count()];
    for start in
        (0..row_count).map(|index| (index + rotation * (row_count * 5 / 13 + 1)) % row_count)
    {
        block.extend(std::mem::take(&mut is_pending[start]).then_some(start));
        while head < block.len() && block.len() < row_limit {
            let entries = point.problem.get_row(block[head]).iter();
            let support = entries.filter(|entry| {
                point.is_fractional[entry.0] && !std::mem::replace(&mut is_expanded[entry.0], true)
            });
            // A row with a large support, such as a fleet limit, connects distant parts.
            for (column, _) in support.take(NEIGHBOR_LIMIT) {
                let rows = point.problem.get_column(column).iter().map(|entry| entry.0);
                block.extend(
                    rows.filter(|&row| std::mem::take(&mut is_pending[row])).take(BLOCK_ROW_LIMIT),
                );
            }
            head += 1;
        }
        if block.len() >= row_limit {
            blocks.push(std::mem::take(&mut block));
            head = 0;
        }
    }
    blocks.extend(Some(block).filter(|block| !block.is_empty()));
    blocks
}
