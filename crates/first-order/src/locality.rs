//! An order of the columns and rows in which neighbours in the matrix are close.
//!
//! The products gather from vectors that other cores have just written. With this order a task
//! touches few of their cache lines, whatever the order of the model file.

use std::collections::VecDeque;

use shunter_model::Problem;

use crate::sliced_matrix::LONG_VECTOR_LENGTH;

/// Rows per cluster.
const CLUSTER_SIZE: usize = 2000;

#[derive(Clone, Debug)]
pub struct Locality {
    pub columns: Vec<u32>,
    pub rows: Vec<u32>,
    /// By column and by row: the step of the search that reached it.
    column_ranks: Vec<u32>,
    row_ranks: Vec<u32>,
}

const NO_RANK: u32 = u32::MAX;

impl Locality {
    /// Orders by clusters that grow breadth first. Long vectors connect distant parts, so the search
    /// does not pass through them.
    pub fn new(problem: &Problem) -> Self {
        let (mut columns, mut rows) = (Vec::new(), Vec::new());
        let mut column_ranks = vec![NO_RANK; problem.column_count()];
        let mut row_ranks = vec![NO_RANK; problem.row_count()];
        let mut queued_clusters = vec![0u32; problem.row_count()];
        // The frontiers of earlier clusters lie on top of all rows, so that the next one is adjacent.
        let mut seeds: Vec<u32> = (0..problem.row_count() as u32).rev().collect();
        let (mut queue, mut cluster) = (VecDeque::new(), 1);
        while let Some(row) = queue.pop_front().or_else(|| seeds.pop()) {
            if row_ranks[row as usize] != NO_RANK {
                continue;
            }
            row_ranks[row as usize] = rows.len() as u32;
            rows.push(row);
            for &column in get_short(problem.get_row(row as usize).indices) {
                if column_ranks[column as usize] == NO_RANK {
                    column_ranks[column as usize] = row_ranks[row as usize];
                    columns.push(column);
                    for &other in get_short(problem.get_column(column as usize).indices) {
                        if std::mem::replace(&mut queued_clusters[other as usize], cluster)
                            != cluster
                        {
                            queue.push_back(other);
                        }
                    }
                }
            }
            if rows.len() % CLUSTER_SIZE == 0 {
                seeds.extend(queue.drain(..).rev());
                cluster += 1;
            }
        }
        columns.extend(
            (0..).zip(&column_ranks).filter(|entry| *entry.1 == NO_RANK).map(|entry| entry.0),
        );
        Self { columns, rows, column_ranks, row_ranks }
    }

    /// Row `k` of `problem` is row `old_rows[k]` of the previous one, or goes beside one of its columns.
    pub fn replace_rows(&mut self, problem: &Problem, old_rows: &[Option<usize>]) {
        let get_rank = |(row, old_row): (usize, &Option<usize>)| {
            let columns = problem.get_row(row).indices;
            let column_rank = columns
                .get(columns.len() / 2)
                .map_or(0, |&column| self.column_ranks[column as usize]);
            old_row.map_or(column_rank, |old_row| self.row_ranks[old_row])
        };
        self.row_ranks = old_rows.iter().enumerate().map(get_rank).collect();
        self.rows = (0..old_rows.len() as u32).collect();
        self.rows.sort_by_cached_key(|&row| self.row_ranks[row as usize]);
    }
}

fn get_short(indices: &[u32]) -> &[u32] {
    if indices.len() <= 4 * LONG_VECTOR_LENGTH { indices } else { &[] }
}
