//! What the chain search knows about the rows before it has a point.

use petgraph::unionfind::UnionFind;
use rustc_hash::FxHashMap;
use shunter_first_order::estimate_column_magnitudes;
use shunter_model::Problem;

use super::{point::Row, potentials::Network};

/// Of a longer row, one expansion tries only this many columns,
pub const MAX_CANDIDATE_COUNT: usize = 200;
/// and this many of its shortest ones, which include any slack column.
const SHORT_COLUMN_COUNT: usize = 6;
/// A continuous value this close to an integer is rounded.
const NOISE: f64 = 1e-4;
/// An equation counts units if its data are integers up to this multiple of its continuous coefficient.
const MAX_UNIT_COUNT: f64 = 12.0;
/// An equation with other data outweighs this many that count units.
const VOTE_RATIO: i64 = 4;

/// Which of its open rows a chain repairs next. Long rows always come last.
#[derive(Clone, Copy, Debug)]
pub enum RowOrder {
    /// The newest row of the lowest rank, so that a path through a network fails early.
    FlowsLast,
    /// Keeps few rows open along an alternating path.
    Oldest,
    /// The oldest row with a continuous column.
    ContinuousFirst,
    /// The oldest local row, and then the node with the lowest weight, which is nearest to a match.
    Lightest,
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
    /// The integer columns, and the continuous ones that count whole units.
    is_integral: Vec<bool>,
    /// By row, whether it has any other column.
    pub has_continuous: Vec<bool>,
    /// See [`Row::scale`].
    pub(super) row_scales: Vec<f32>,
    pub(super) network: Network,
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
            let is_flow = problem.is_narrow_row(row)
                && entries.values.iter().any(|value| value * entries.values[0] < 0.0);
            if is_flow { RowRank::Flow } else { RowRank::Local }
        };
        let ranks: Vec<_> = (0..problem.row_count()).map(rank_row).collect();
        let is_integral = find_integral_columns(problem);
        let has_continuous: Vec<bool> = (0..problem.row_count())
            .map(|row| problem.get_row(row).iter().any(|entry| !is_integral[entry.0]))
            .collect();
        let magnitudes = estimate_column_magnitudes(problem);
        let compute_scale = |row: usize| {
            let get_change = |(column, value): (usize, f64)| {
                value.abs() * if is_integral[column] { 1.0 } else { magnitudes[column] }
            };
            let changes = problem.get_row(row).iter().map(get_change);
            let largest = changes.clone().fold(1e-30, f64::max);
            let smallest = changes.fold(largest, f64::min);
            // A unit of a flow has to count the same at each node, whatever its largest arc carries.
            let is_node = ranks[row] == RowRank::Flow && !has_continuous[row];
            (if is_node && largest <= MAX_UNIT_COUNT * smallest { smallest } else { largest })
                .recip() as f32
        };
        let row_scales = (0..problem.row_count()).map(compute_scale).collect();
        let network = Network::new(
            problem,
            |row| ranks[row] == RowRank::Flow && !has_continuous[row],
            |row| ranks[row] == RowRank::Long,
        );
        Self { ranks, short_positions, is_integral, has_continuous, row_scales, network }
    }

    #[inline]
    pub(super) fn select_row(
        &self,
        states: &[Row],
        open_rows: &[u32],
        order: RowOrder,
    ) -> Option<u32> {
        let (rows, get_rank) = (open_rows.iter().copied(), |row: u32| self.ranks[row as usize]);
        let is_long = |row: u32| get_rank(row) == RowRank::Long;
        match order {
            RowOrder::FlowsLast => rows.rev().min_by_key(|&row| get_rank(row)),
            RowOrder::Lightest => rows.min_by_key(|&row| {
                let (rank, state) = (get_rank(row), &states[row as usize]);
                (rank, (rank == RowRank::Flow).then(|| state.weights[state.get_side()].to_bits()))
            }),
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

/// The continuous columns that equations connect are integral together, as the locomotives that wait
/// at a station are, or not at all, as a distance with integer data.
fn find_integral_columns(problem: &Problem) -> Vec<bool> {
    let (mut sets, mut row_votes) = (UnionFind::<usize>::new(problem.column_count()), Vec::new());
    for row in (0..problem.row_count()).filter(|&row| problem.is_narrow_row(row)) {
        let (entries, side) =
            (problem.get_row(row), problem.row_lower[row].midpoint(problem.row_upper[row]));
        let mut continuous = entries.iter().filter(|entry| !problem.is_integer[entry.0]);
        let Some((first, unit)) = continuous.next() else { continue };
        continuous.clone().for_each(|(column, _)| _ = sets.union(first, column));
        let is_count = |&value: &f64| {
            let count = (value / unit).abs();
            count <= MAX_UNIT_COUNT && (count - count.round()).abs() < 1e-9
        };
        if !entries.values.iter().chain([&side]).all(is_count) {
            row_votes.push((first, -VOTE_RATIO));
        } else if side != 0.0 || continuous.count() + 1 < entries.len() {
            row_votes.push((first, 1));
        } else {
            row_votes.push((first, 0));
        }
    }
    let mut votes = FxHashMap::<_, i64>::default();
    for (column, vote) in row_votes {
        *votes.entry(sets.find_mut(column)).or_default() += vote;
    }
    let is_integral = |column: usize| {
        problem.is_integer[column] || votes.get(&sets.find_mut(column)).is_some_and(|&sum| sum >= 0)
    };
    (0..problem.column_count()).map(is_integral).collect()
}
