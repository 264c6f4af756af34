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

/// The total value and cost of some pieces.
#[derive(Clone, Copy, Default)]
struct PieceSum {
    value: f64,
    cost: f64,
}

impl PieceSum {
    fn add_value(&mut self, piece: &Piece, value: f64) -> Self {
        *self = Self { value: self.value + value, cost: self.cost + piece.slope * value };
        *self
    }
}

pub struct RowCost {
    /// By ascending slope.
    pieces: Vec<Piece>,
    /// By index up to the piece count: the earlier pieces at their upper bounds, and the others at their lower
    /// bounds. Separate sums keep the bound of one piece from costing the others their precision.
    breakpoints: Vec<(PieceSum, PieceSum)>,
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
        let mut breakpoints = vec![(PieceSum::default(), PieceSum::default()); pieces.len() + 1];
        let (mut prefix, mut suffix) = (PieceSum::default(), PieceSum::default());
        for (index, piece) in pieces.iter().enumerate() {
            breakpoints[index + 1].0 = prefix.add_value(piece, piece.upper);
        }
        for (index, piece) in pieces.iter().enumerate().rev() {
            breakpoints[index].1 = suffix.add_value(piece, piece.lower);
        }
        Self { lower: suffix.value, upper: prefix.value, pieces, breakpoints }
    }

    pub fn count_pieces(&self) -> usize {
        self.pieces.len()
    }

    /// Returns the value of the piece `index` in the cheapest sum that is nearest to `activity`.
    fn compute_value(&self, index: usize, activity: f64) -> f64 {
        let others = self.breakpoints[index].0.value + self.breakpoints[index + 1].1.value;
        (activity - others).clamp(self.pieces[index].lower, self.pieces[index].upper)
    }

    /// Returns `None` if `activity` is infeasible.
    pub fn compute_cost(&self, activity: f64) -> Option<f64> {
        (self.lower - TOLERANCE..=self.upper + TOLERANCE).contains(&activity).then(|| {
            let index = self.breakpoints[1..self.pieces.len()]
                .partition_point(|(prefix, suffix)| prefix.value + suffix.value < activity);
            self.breakpoints[index].0.cost
                + self.pieces[index].slope * self.compute_value(index, activity)
                + self.breakpoints[index + 1].1.cost
        })
    }

    pub fn set_slacks(&self, activity: f64, values: &mut [f64]) {
        for (index, piece) in self.pieces.iter().enumerate() {
            if let Some((column, coefficient)) = piece.entry {
                values[column] = -self.compute_value(index, activity) / coefficient + 0.0;
            }
        }
    }

    /// Returns the `new_price` that equals `price + step * (activity - target)`, where `target` is an
    /// activity with the marginal cost `new_price`.
    pub fn update_price(&self, price: f64, step: f64, activity: f64) -> f64 {
        let mut new_price = f64::INFINITY;
        for (index, (prefix, suffix)) in self.breakpoints.iter().enumerate() {
            let target = prefix.value + suffix.value;
            let min_price =
                self.pieces[..index].last().map_or(f64::NEG_INFINITY, |piece| piece.slope);
            new_price = new_price.min((price + step * (activity - target)).max(min_price));
        }
        new_price
    }
}
