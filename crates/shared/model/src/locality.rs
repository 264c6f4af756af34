//! An order of the columns and rows in which neighbours in the matrix are close.
//!
//! With this order, work on one part of the model touches few cache lines, whatever the order of
//! the model file.

use std::collections::VecDeque;

use crate::Problem;

/// Rows per cluster.
const CLUSTER_SIZE: usize = 2000;
const MAX_SHORT_LENGTH: usize = 384;

/// Returns the columns and the rows, by clusters that grow breadth first. Long vectors connect
/// distant parts, so the search does not pass through them.
pub fn order_by_clusters(problem: &Problem) -> (Vec<u32>, Vec<u32>) {
    let (mut columns, mut rows) = (Vec::new(), Vec::new());
    let mut is_column_ordered = vec![false; problem.column_count()];
    let mut is_row_ordered = vec![false; problem.row_count()];
    let mut queued_clusters = vec![0u32; problem.row_count()];
    // The frontiers of earlier clusters lie on top of all rows, so that the next one is adjacent.
    let mut seeds: Vec<u32> = (0..problem.row_count() as u32).rev().collect();
    let (mut queue, mut cluster) = (VecDeque::new(), 1);
    while let Some(row) = queue.pop_front().or_else(|| seeds.pop()) {
        if std::mem::replace(&mut is_row_ordered[row as usize], true) {
            continue;
        }
        rows.push(row);
        for &column in get_short(problem.get_row(row as usize).indices) {
            if !std::mem::replace(&mut is_column_ordered[column as usize], true) {
                columns.push(column);
                for &other in get_short(problem.get_column(column as usize).indices) {
                    if std::mem::replace(&mut queued_clusters[other as usize], cluster) != cluster {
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
        (0..problem.column_count() as u32).filter(|&column| !is_column_ordered[column as usize]),
    );
    (columns, rows)
}

fn get_short(indices: &[u32]) -> &[u32] {
    if indices.len() <= MAX_SHORT_LENGTH { indices } else { &[] }
}
