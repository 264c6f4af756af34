//! What the chain search knows about the rows before it has a point.

use rustc_hash::FxHashMap;
use shunter_model::{Problem, is_integer};

/// Of a longer row, one expansion tries only this many columns,
pub const MAX_CANDIDATE_COUNT: usize = 200;
/// and this many of its shortest ones, which include any slack column.
const SHORT_COLUMN_COUNT: usize = 6;

/// A chain repairs its open rows in this order, so that it fails early.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RowRank {
    Local,
    /// An equation with both signs, which usually passes a violation on.
    Flow,
    Long,
}

pub struct ChainStructure {
    pub(super) ranks: Vec<RowRank>,
    /// By long row, the positions of its shortest columns.
    pub(super) short_positions: FxHashMap<usize, Vec<usize>>,
    /// The integer columns, and those with a unit coefficient in an equation with integer data.
    is_integral: Vec<bool>,
}

impl ChainStructure {
    pub fn new(problem: &Problem) -> Self {
        let mut short_positions = FxHashMap::default();
        let rank_row = |row: usize| {
            let entries = problem.get_row(row);
            if entries.len() > MAX_CANDIDATE_COUNT {
                let mut positions: Vec<_> = (0..entries.len()).collect();
                positions.select_nth_unstable_by_key(SHORT_COLUMN_COUNT, |&position| {
                    problem.get_column(entries.indices[position] as usize).len()
                });
                short_positions.insert(row, positions[..SHORT_COLUMN_COUNT].to_vec());
                return RowRank::Long;
            }
            let is_flow = problem.row_lower[row] == problem.row_upper[row]
                && entries.values.iter().any(|value| value * entries.values[0] < 0.0);
            if is_flow { RowRank::Flow } else { RowRank::Local }
        };
        let ranks = (0..problem.row_count()).map(rank_row).collect();
        Self { ranks, short_positions, is_integral: find_integral_columns(problem) }
    }

    /// Returns a start for a repair. Continuous flows are rounded too, so that the imbalances of a
    /// network are whole units, which cancel in pairs.
    pub fn round_point(&self, problem: &Problem, values: &[f64]) -> Vec<f64> {
        let round_value = |(column, &value): (usize, &f64)| {
            let value = if self.is_integral[column] { value.round() } else { value };
            value.max(problem.column_lower[column]).min(problem.column_upper[column])
        };
        values.iter().enumerate().map(round_value).collect()
    }
}

fn find_integral_columns(problem: &Problem) -> Vec<bool> {
    let mut is_integral = problem.is_integer.to_vec();
    for row in 0..problem.row_count() {
        let (entries, side) = (problem.get_row(row), problem.row_lower[row]);
        if side == problem.row_upper[row]
            && entries.values.iter().chain([&side]).all(|&value| is_integer(value))
        {
            entries.iter().for_each(|(column, value)| is_integral[column] |= value.abs() == 1.0);
        }
    }
    is_integral
}
