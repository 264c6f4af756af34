//! Gomory cuts without a basis: Gauss-Jordan elimination on a block of tight rows, restricted to the
//! columns that are strictly between their bounds, gives the tableau rows that are local to the block.

use crate::{
    CutKind,
    accumulator::Accumulator,
    generator::Generator,
    point::{Point, TOLERANCE},
};

/// An equation of more rows gives a dense cut, and is not updated further.
const MULTIPLIER_LIMIT: usize = 40;
const SUPPORT_LIMIT: usize = 60;
/// The violation of a Gomory cut with right-hand side 1 from which it is derived in full.
const MINIMUM_VIOLATION: f64 = 0.2;

/// Entries in ascending order of index.
type Vector = Vec<(usize, f64)>;

/// A weighted sum of rows.
#[derive(Clone)]
struct Equation {
    /// Only the columns that are strictly between their bounds.
    terms: Vector,
    multipliers: Vector,
    is_pivot: bool,
    /// The largest violation with which the equation was proposed.
    violation: f64,
}

/// Returns `first + factor * second`.
fn add_multiple(first: &Vector, second: &Vector, factor: f64) -> Vector {
    let mut sum = Vec::with_capacity(first.len() + second.len());
    let mut first = first.iter().copied().peekable();
    for &(index, value) in second {
        while let Some(entry) = first.next_if(|entry| entry.0 < index) {
            sum.push(entry);
        }
        let value =
            factor * value + first.next_if(|entry| entry.0 == index).map_or(0.0, |entry| entry.1);
        sum.extend((value.abs() > 1e-9).then_some((index, value)));
    }
    sum.extend(first);
    sum
}

/// Returns the violation of the Gomory cut of `terms`, if the omitted columns are at their bounds.
fn estimate_violation(point: &Point, terms: &Vector) -> f64 {
    let measure_term = |&(column, value): &(usize, f64)| {
        let state = &point.variables[column];
        let is_closer_to_lower = state.value - state.lower <= state.upper - state.value;
        (
            if is_closer_to_lower { value } else { -value },
            state.get_bound_distance(),
            state.is_integral,
        )
    };
    let side: f64 =
        terms.iter().map(measure_term).map(|(value, distance, _)| value * distance).sum();
    let fraction = side - side.floor();
    if !(0.05..0.95).contains(&fraction) {
        return 0.0;
    }
    let get_loss = |(value, distance, is_integral): (f64, f64, bool)| {
        let part = value - value.floor();
        distance
            * if is_integral {
                (part / fraction).min((1.0 - part) / (1.0 - fraction))
            } else {
                (value / fraction).max(-value / (1.0 - fraction))
            }
    };
    1.0 - terms.iter().map(measure_term).map(get_loss).sum::<f64>()
}

impl Generator<'_> {
    pub fn separate_eliminated_rows(&mut self, rotation: usize) {
        let point = self.point;
        let is_tight = |row: usize| {
            point.get_row_variable(row).get_bound_distance() <= 2.0 * point.slack_tolerance
        };
        self.separate_blocks(is_tight, rotation, Self::separate_tight_block);
    }

    fn separate_tight_block(&mut self, rows: Vec<usize>, aggregation: &mut Accumulator) {
        let point = self.point;
        let create_equation = |row: usize| {
            let terms = point
                .problem
                .get_row(row)
                .iter()
                .filter(|entry| point.variables[entry.0].get_bound_distance() > TOLERANCE);
            Equation {
                terms: terms.collect(),
                multipliers: vec![(row, 1.0)],
                is_pivot: false,
                violation: MINIMUM_VIOLATION,
            }
        };
        let mut equations: Vec<Equation> = rows.into_iter().map(create_equation).collect();
        let (mut candidates, work_limit) = (Vec::new(), self.get_work_limit());
        while !self.should_stop(work_limit)
            && let Some(updated) = self.eliminate_column(&mut equations)
        {
            for index in updated {
                let equation = &mut equations[index];
                let violation = if equation.is_pivot {
                    estimate_violation(point, &equation.terms)
                } else {
                    0.0
                };
                if violation > equation.violation {
                    equation.violation = violation + 0.2;
                    let length: usize = equation
                        .multipliers
                        .iter()
                        .map(|entry| point.problem.get_row(entry.0).len())
                        .sum();
                    candidates.push((
                        length as f64 / (violation * violation),
                        equation.multipliers.clone(),
                    ));
                }
            }
        }
        candidates.sort_by(|first, second| first.0.total_cmp(&second.0));
        let work_limit = self.get_work_limit();
        for (_, multipliers) in candidates {
            if self.should_stop(work_limit) {
                break;
            }
            self.separate_multipliers(&multipliers, CutKind::Gomory, aggregation);
        }
    }

    /// Pivots in the shortest remaining equation, and returns the equations that changed.
    fn eliminate_column(&mut self, equations: &mut [Equation]) -> Option<Vec<usize>> {
        let is_usable = |equation: &Equation| {
            !equation.is_pivot && (1..=SUPPORT_LIMIT).contains(&equation.terms.len())
        };
        let get_size =
            |&index: &usize| 4 * equations[index].terms.len() + equations[index].multipliers.len();
        let pivot = (0..equations.len())
            .filter(|&index| is_usable(&equations[index]))
            .min_by_key(get_size)?;
        // The column that would weaken a cut the most goes first.
        let get_priority = |&(column, value): &(usize, f64)| {
            let state = &self.point.variables[column];
            value.abs()
                * state.get_bound_distance().min(1e6)
                * if state.is_integral { 1.0 } else { 100.0 }
        };
        let source = &mut equations[pivot];
        let &(column, value) = source
            .terms
            .iter()
            .max_by(|first, second| get_priority(first).total_cmp(&get_priority(second)))?;
        source.terms.iter_mut().chain(&mut source.multipliers).for_each(|entry| entry.1 /= value);
        source.is_pivot = true;
        let source = source.clone();
        let mut updated = vec![pivot];
        self.work += equations.len() as u64;
        for (index, target) in equations.iter_mut().enumerate().filter(|entry| entry.0 != pivot) {
            if target.multipliers.len() <= MULTIPLIER_LIMIT
                && target.terms.len() <= 4 * SUPPORT_LIMIT
                && let Ok(position) = target.terms.binary_search_by_key(&column, |entry| entry.0)
            {
                let factor = -target.terms[position].1;
                target.terms = add_multiple(&target.terms, &source.terms, factor);
                target.multipliers = add_multiple(&target.multipliers, &source.multipliers, factor);
                self.work += (20 + 4 * target.terms.len() + target.multipliers.len()) as u64;
                updated.push(index);
            }
        }
        Some(updated)
    }
}
