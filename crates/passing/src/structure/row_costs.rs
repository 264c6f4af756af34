//! The sides and the slack columns of a row, as a convex cost of the activity of its other columns.

use shunter_model::Problem;

use super::ColumnRole;

/// Stands for an infinite bound, and leaves sums a precision of 1e-7.
const LARGE_BOUND: f64 = 1e9;
const TOLERANCE: f64 = 1e-4;

/// One summand of the activity: the value of the whole row, or the negated term of a slack column.
struct Piece {
    slope: f64,
    lower: f64,
    upper: f64,
    /// The slack column and its coefficient.
    entry: Option<(usize, f64)>,
}

pub struct RowCost {
    /// By ascending slope.
    pieces: Vec<Piece>,
    /// The range of the activity.
    pub lower: f64,
    pub upper: f64,
}

impl RowCost {
    /// Activities count from that of `base_values`, which also hold the slacks of other rows.
    /// `get_cost` gets a slack column and its coefficient.
    pub fn new(
        problem: &Problem,
        roles: &[ColumnRole],
        base_values: &[f64],
        row: usize,
        get_cost: impl Fn(usize, f64) -> f64,
    ) -> Self {
        let create_piece = |slope, first: f64, second: f64, entry| {
            let [lower, upper] = [first.min(second), first.max(second)]
                .map(|bound| bound.clamp(-LARGE_BOUND, LARGE_BOUND));
            Piece { slope, lower, upper, entry }
        };
        let (mut pieces, mut base) = (Vec::new(), 0.0);
        for (column, value) in problem.get_row(row).iter() {
            if roles[column] == ColumnRole::Slack(row as u32) {
                let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
                let slope = -get_cost(column, value) / value;
                pieces.push(create_piece(
                    slope,
                    -value * lower,
                    -value * upper,
                    Some((column, value)),
                ));
            } else {
                base += value * base_values[column];
            }
        }
        let (lower, upper) = (problem.row_lower[row] - base, problem.row_upper[row] - base);
        pieces.push(create_piece(0.0, lower, upper, None));
        pieces.sort_by(|first, second| first.slope.total_cmp(&second.slope));
        let lower = pieces.iter().map(|piece| piece.lower).sum();
        Self { lower, upper: pieces.iter().map(|piece| piece.upper).sum(), pieces }
    }

    /// Returns the value of each piece in the cheapest sum that is nearest to `activity`.
    fn split_activity(&self, activity: f64) -> impl Iterator<Item = (&Piece, f64)> {
        self.pieces.iter().enumerate().map(move |(index, piece)| {
            let cheaper = self.pieces[..index].iter().map(|other| other.upper);
            let others = cheaper.chain(self.pieces[index + 1..].iter().map(|other| other.lower));
            (piece, (activity - others.sum::<f64>()).clamp(piece.lower, piece.upper))
        })
    }

    /// Returns `None` if `activity` is infeasible.
    pub fn compute_cost(&self, activity: f64) -> Option<f64> {
        (self.lower - TOLERANCE..=self.upper + TOLERANCE)
            .contains(&activity)
            .then(|| self.split_activity(activity).map(|(piece, value)| piece.slope * value).sum())
    }

    pub fn set_slacks(&self, activity: f64, values: &mut [f64]) {
        for (piece, value) in self.split_activity(activity) {
            if let Some((column, coefficient)) = piece.entry {
                values[column] = -value / coefficient + 0.0;
            }
        }
    }

    /// Returns the `new_price` that equals `price + step * (activity - target)`, where `target` is an
    /// activity with the marginal cost `new_price`.
    pub fn update_price(&self, price: f64, step: f64, activity: f64) -> f64 {
        let mut new_price = f64::INFINITY;
        for index in (0..=self.pieces.len()).rev() {
            let (cheaper, dearer) = self.pieces.split_at(index);
            let target: f64 = (cheaper.iter().map(|piece| piece.upper))
                .chain(dearer.iter().map(|piece| piece.lower))
                .sum();
            let min_price = cheaper.last().map_or(f64::NEG_INFINITY, |piece| piece.slope);
            new_price = new_price.min((price + step * (activity - target)).max(min_price));
        }
        new_price
    }
}
