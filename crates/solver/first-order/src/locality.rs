//! An order of the columns and rows in which neighbours in the matrix are close.
//!
//! The products gather from vectors that other cores have just written. With this order a task
//! touches few of their cache lines, whatever the order of the model file.

use shunter_model::{Problem, order_by_clusters};

use crate::sliced_matrix::LONG_VECTOR_LENGTH;

/// A longer row has no neighbourhood.
const GLOBAL_ROW_LENGTH: usize = 384;

#[derive(Clone, Debug)]
pub struct Locality {
    pub columns: Vec<u32>,
    pub rows: Vec<u32>,
    /// By row: its index in the first order, or that of a row nearby.
    row_ranks: Vec<u32>,
    /// By column: the lowest rank of its short rows.
    column_ranks: Vec<u32>,
}

/// The first cluster reaches most long rows, and its task would delay all threads.
fn spread_long_rows(problem: &Problem, rows: Vec<u32>) -> Vec<u32> {
    let (mut long_rows, short_rows): (Vec<u32>, Vec<u32>) =
        rows.iter().partition(|&&row| problem.get_row(row as usize).len() > GLOBAL_ROW_LENGTH);
    if long_rows.is_empty() || long_rows.len() > short_rows.len() {
        return rows;
    }
    let chunks = short_rows.chunks(short_rows.len() / long_rows.len());
    chunks.flat_map(|chunk| chunk.iter().copied().chain(long_rows.pop())).collect()
}

impl Locality {
    pub fn new(problem: &Problem) -> Self {
        let (columns, rows) = order_by_clusters(problem);
        let rows = spread_long_rows(problem, rows);
        let mut row_ranks = vec![0; rows.len()];
        (0..).zip(&rows).for_each(|(rank, &row)| row_ranks[row as usize] = rank);
        let get_rank = |column: usize| {
            let rows = problem.get_column(column).iter().map(|entry| entry.0);
            let short_rows = rows.filter(|&row| problem.get_row(row).len() <= LONG_VECTOR_LENGTH);
            short_rows.map(|row| row_ranks[row]).min().unwrap_or(0)
        };
        let column_ranks = (0..columns.len()).map(get_rank).collect();
        Self { columns, rows, row_ranks, column_ranks }
    }

    /// Row `k` of `problem` is row `old_rows[k]` of the previous one, or goes beside one of its columns.
    pub fn replace_rows(&mut self, problem: &Problem, old_rows: &[Option<usize>]) {
        let get_rank = |(row, old_row): (usize, &Option<usize>)| match old_row {
            Some(old_row) => self.row_ranks[*old_row],
            None => {
                let columns = problem.get_row(row).indices;
                let column = columns.get(columns.len() / 2);
                column.map_or(0, |&column| self.column_ranks[column as usize])
            }
        };
        self.row_ranks = old_rows.iter().enumerate().map(get_rank).collect();
        // A counting sort, because the ranks are below the first row count.
        let mut starts = vec![0; self.row_ranks.iter().max().map_or(0, |&rank| rank as usize + 2)];
        self.row_ranks.iter().for_each(|&rank| starts[rank as usize + 1] += 1);
        (1..starts.len()).for_each(|rank| starts[rank] += starts[rank - 1]);
        self.rows.resize(old_rows.len(), 0);
        for (row, &rank) in (0..).zip(&self.row_ranks) {
            self.rows[starts[rank as usize] as usize] = row;
            starts[rank as usize] += 1u32;
        }
    }
}
