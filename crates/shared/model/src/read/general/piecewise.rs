//! Piecewise-linear functions, as Gurobi defines them: the outer pieces extend without limit, and at a jump the
//! function has each of the listed values, but none between them.
//!
//! [`crate::PiecewiseCost`] relies on the order of the added columns, and on the name of the row `argument`.

use super::linearization::Linearizer;
use crate::{
    AuxiliaryColumns, Condition, add_decimals,
    auxiliary::Piece,
    decimal::convert_to_big_decimal,
    read::error::{ParseResult, bail},
};

const INFINITY: f64 = f64::INFINITY;

pub(super) fn validate_points(
    subject: &str,
    points: &[(f64, f64)],
    (lower, upper): (f64, f64),
) -> ParseResult {
    let [first, .., last] = points else { bail!("{subject} needs at least two points") };
    if let Some(pair) = points.windows(2).find(|pair| pair[0].0 > pair[1].0) {
        bail!(
            "{subject} has the breakpoint {} after {}; expected ascending ones",
            pair[1].0,
            pair[0].0
        );
    }
    for (end, is_jump, is_extended) in [
        (first.0, first.0 == points[1].0, lower < first.0),
        (last.0, last.0 == points[points.len() - 2].0, upper > last.0),
    ] {
        if is_jump && is_extended {
            bail!(
                "{subject} ends with a jump at {end}, so it is undefined beyond that; bound its variable there"
            );
        }
    }
    Ok(())
}

/// Returns the sloped pieces, and one of length 0 for each point that none of them has.
fn list_pieces(points: &[(f64, f64)], (lower, upper): (f64, f64)) -> Vec<Piece> {
    let mut pieces = Vec::new();
    for (index, &start) in points.iter().enumerate() {
        if let Some(end) = points.get(index + 1).filter(|end| end.0 > start.0) {
            let direction = (add_decimals(end.0, -start.0), add_decimals(end.1, -start.1));
            // The bounds of the argument limit an outer piece. One more step covers their rounding and their allowance.
            let count_steps = |distance: f64| {
                if distance > 0.0 { (distance / direction.0).ceil() + 1.0 } else { 0.0 }
            };
            let lower = if index == 0 { 0.0 - count_steps(start.0 - lower) } else { 0.0 };
            let upper =
                1.0 + if index + 2 == points.len() { count_steps(upper - end.0) } else { 0.0 };
            pieces.push(Piece { start, direction, lower, upper });
        } else if index == 0 || points[index - 1].0 == start.0 {
            pieces.push(Piece { start, direction: (0.0, 0.0), lower: 0.0, upper: 0.0 });
        }
    }
    pieces
}

/// Compares the slopes exactly, because any decrease would give the unbounded outer pieces an improving ray.
fn is_convex(pieces: &[Piece], point_count: usize) -> bool {
    let multiply =
        |first: f64, second: f64| convert_to_big_decimal(first) * convert_to_big_decimal(second);
    pieces.len() + 1 == point_count
        && pieces.iter().all(|piece| piece.direction.0 > 0.0)
        && pieces.windows(2).all(|pair| {
            let [first, second] = [pair[0].direction, pair[1].direction];
            multiply(first.1, second.0) <= multiply(second.1, first.0)
        })
}

impl Linearizer<'_> {
    /// Without a `result`, the function is a cost in the user's sense.
    pub fn add_piecewise_function(
        &mut self,
        argument: usize,
        result: Option<usize>,
        points: &[(f64, f64)],
    ) {
        let convert_value = |value| {
            if result.is_some() { value } else { self.model.sense.convert_objective(value) }
        };
        let points = Vec::from_iter(points.iter().map(|&(x, y)| (x, convert_value(y))));
        let bounds = (self.columns.column_lower[argument], self.columns.column_upper[argument]);
        let (pieces, first) = (list_pieces(&points, bounds), self.get_column_count());
        let columns = if result.is_none() && is_convex(&pieces, points.len()) {
            self.add_increments(argument, &pieces);
            AuxiliaryColumns::Increments { first, argument, pieces }
        } else {
            self.add_choice(argument, result, &pieces);
            AuxiliaryColumns::Pieces { first, argument, result, pieces }
        };
        self.logic.auxiliary_columns.push(columns);
    }

    /// An optimum fills the cheaper pieces first, so a convex cost needs no binary and no bound.
    fn add_increments(&mut self, argument: usize, pieces: &[Piece]) {
        let (start, mut entries) = (pieces[0].start, vec![(argument, 1.0)]);
        for (number, piece) in (1..).zip(pieces) {
            let position =
                self.add_column(&format!("position {number}"), (piece.lower, piece.upper), false);
            self.add_cost(position, piece.direction.1);
            entries.push((position, -piece.direction.0));
        }
        self.columns.objective_offset = add_decimals(self.columns.objective_offset, start.1);
        self.add_row("argument", (start.0, start.0), entries);
    }

    /// The multiple-choice form, whose relaxation is the convex hull of the pieces.
    fn add_choice(&mut self, argument: usize, result: Option<usize>, pieces: &[Piece]) {
        let (mut selectors, mut arguments, mut values) =
            (Vec::new(), vec![(argument, -1.0)], Vec::new());
        for (number, piece) in (1..).zip(pieces) {
            let selector = self.add_column(&format!("selects piece {number}"), (0.0, 1.0), true);
            let position =
                self.add_column(&format!("position {number}"), (piece.lower, piece.upper), false);
            for (role, limit, sides) in
                [("start", piece.lower, (0.0, INFINITY)), ("end", piece.upper, (-INFINITY, 0.0))]
            {
                let role = format!("{role} of piece {number}");
                if limit.abs() == 1.0 {
                    self.add_row(&role, sides, [(position, 1.0), (selector, -limit)]);
                } else if limit != 0.0 {
                    // The job derives a missing bound from the rows, or refuses the model.
                    let condition = Condition { column: selector, value: false };
                    self.add_indicator(&role, condition, sides, [(position, 1.0)]);
                }
            }
            selectors.push((selector, 1.0));
            arguments.extend([(selector, piece.start.0), (position, piece.direction.0)]);
            values.extend([(selector, piece.start.1), (position, piece.direction.1)]);
        }
        self.add_row("selects one piece", (1.0, 1.0), selectors);
        self.add_row("argument", (0.0, 0.0), arguments);
        match result {
            Some(result) => {
                self.add_row("result", (0.0, 0.0), values.into_iter().chain([(result, -1.0)]))
            }
            None => values.into_iter().for_each(|(column, cost)| self.add_cost(column, cost)),
        }
    }
}
