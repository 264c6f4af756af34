//! What the chain search knows about the rows before it has a point.

use rustc_hash::FxHashMap;
use shunter_model::{Problem, is_integer};

/// Of a longer row, one expansion tries only this many columns,
pub const MAX_CANDIDATE_COUNT: usize = 200;
/// and this many of its shortest ones, which include any slack column.
const SHORT_COLUMN_COUNT: usize = 6;
/// A continuous value this close to an integer is rounded.
const NOISE: f64 = 1e-4;

/// Which of its open rows a chain repairs next. Long rows always come last.
#[derive(Clone, Copy, Debug)]
pub enum RowOrder {
    /// The newest row of the lowest rank, so that a path through a network fails early.
    FlowsLast,
    /// Keeps few rows open along an alternating path.
    Oldest,
    /// The oldest row with a continuous column.
    ContinuousFirst,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum RowRank {
    Local,
    /// An equation with both signs, which usually passes a violation on.
    Flow,
    Long,
}

pub struct ChainStructure {
    ranks: Vec<RowRank>,
    /// By long row, the positions of its shortest columns.
    pub(super) short_positions: FxHashMap<usize, Vec<usize>>,
    /// The integer columns, and those with a unit coefficient in an equation with integer data.
    is_integral: Vec<bool>,
    /// By row, whether it has any other column.
    pub has_continuous: Vec<bool>,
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
        let is_integral = find_integral_columns(problem);
        let has_continuous = (0..problem.row_count())
            .map(|row| problem.get_row(row).iter().any(|entry| !is_integral[entry.0]))
            .collect();
        Self { ranks, short_positions, is_integral, has_continuous }
    }

    #[inline]
    pub(super) fn select_row(&self, open_rows: &[u32], order: RowOrder) -> Option<u32> {
        let (rows, get_rank) = (open_rows.iter().copied(), |row: u32| self.ranks[row as usize]);
        let is_long = |row: u32| get_rank(row) == RowRank::Long;
        match order {
            RowOrder::FlowsLast => rows.rev().min_by_key(|&row| get_rank(row)),
            RowOrder::Oldest => rows.min_by_key(|&row| is_long(row)),
            RowOrder::ContinuousFirst => rows.min_by_key(|&row| {
                (is_long(row), !self.has_continuous[row as usize], get_rank(row))
            }),
        }
    }

    /// Returns a start for a repair. Continuous flows are rounded too, so that the imbalances of a
    /// network are whole units, which cancel in pairs.
    pub fn round_point(&self, problem: &Problem, values: &[f64]) -> Vec<f64> {
        let round_value = |(column, &value): (usize, &f64)| {
            let is_integral = self.is_integral[column] || (value - value.round()).abs() < NOISE;
            let value = if is_integral { value.round() } else { value };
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
