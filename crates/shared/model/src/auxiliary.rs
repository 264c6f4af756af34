//! The columns that a reader adds for general constraints (`journal/decisions/general-constraints.md`).
//!
//! Invariant: the name of such a column or row ends with a space, which no name in a file does. So a stored model needs
//! no further data to keep them out of solution files, change penalties and relaxed rows.

/// `check` allows this distance from a side.
const POSITION_TOLERANCE: f64 = 1e-6;

pub fn is_auxiliary_name(name: &str) -> bool {
    name.ends_with(' ')
}

/// `factor` times a column, or the constant `factor`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Term {
    pub column: Option<usize>,
    pub factor: f64,
}

/// The points `start + position * direction` of a piecewise-linear function, for `lower <= position <= upper`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Piece {
    pub start: (f64, f64),
    pub direction: (f64, f64),
    pub lower: f64,
    pub upper: f64,
}

impl Piece {
    fn find_position(&self, argument: f64) -> f64 {
        let position = (argument - self.start.0) / self.direction.0;
        if self.direction.0 == 0.0 { 0.0 } else { position.max(self.lower).min(self.upper) }
    }
}

/// How the auxiliary columns from `first` on follow from those of the file.
#[derive(Clone, Debug, PartialEq)]
pub enum AuxiliaryColumns {
    Product {
        first: usize,
        factors: [usize; 2],
    },
    /// A binary for each of `terms`, which is 1 for the largest.
    Selectors {
        first: usize,
        terms: Vec<Term>,
    },
    /// A binary and a position for each piece. Without `result`, the function is a cost.
    Pieces {
        first: usize,
        argument: usize,
        result: Option<usize>,
        pieces: Vec<Piece>,
    },
    /// A position for each piece of a convex cost. They fill in their order.
    Increments {
        first: usize,
        argument: usize,
        pieces: Vec<Piece>,
    },
}

fn find_least(count: usize, get_key: impl Fn(usize) -> (f64, f64)) -> usize {
    let compare_keys = |first: &usize, second: &usize| {
        let (first, second) = (get_key(*first), get_key(*second));
        first.0.total_cmp(&second.0).then(first.1.total_cmp(&second.1))
    };
    (0..count).min_by(compare_keys).unwrap_or(0)
}

impl AuxiliaryColumns {
    /// Sets these columns of `values`. Their rows then hold if the stated constraint does.
    pub fn assign_values(&self, values: &mut [f64]) {
        match *self {
            Self::Product { first, factors } => {
                values[first] = values[factors[0]].round() * values[factors[1]].round();
            }
            Self::Selectors { first, ref terms } => {
                let evaluate =
                    |term: Term| term.factor * term.column.map_or(1.0, |column| values[column]);
                let selected = find_least(terms.len(), |index| (-evaluate(terms[index]), 0.0));
                (0..terms.len())
                    .for_each(|index| values[first + index] = f64::from(index == selected));
            }
            Self::Pieces { first, argument, result, ref pieces } => {
                let (argument, result) = (values[argument], result.map(|column| values[column]));
                // At a breakpoint, two pieces have the argument.
                let selected = find_least(pieces.len(), |index| {
                    let (Piece { start, direction, .. }, position) =
                        (pieces[index], pieces[index].find_position(argument));
                    let distance = (start.0 + position * direction.0 - argument).abs();
                    let value = start.1 + position * direction.1;
                    (
                        distance.max(POSITION_TOLERANCE),
                        result.map_or(value, |result| (value - result).abs()),
                    )
                });
                values[first..first + 2 * pieces.len()].fill(0.0);
                values[first + 2 * selected] = 1.0;
                values[first + 2 * selected + 1] = pieces[selected].find_position(argument);
            }
            Self::Increments { first, argument, ref pieces } => {
                for (index, piece) in pieces.iter().enumerate() {
                    values[first + index] = piece.find_position(values[argument]);
                }
            }
        }
    }
}
