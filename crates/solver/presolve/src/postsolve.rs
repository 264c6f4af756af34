//! Maps solutions between the reduced and the original column space.

use serde::{Deserialize, Serialize};

use crate::{activity::Sum, working::Entry};

/// `lower <= coefficient * x + entries * y <= upper` for an eliminated column `x`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Constraint {
    pub lower: f64,
    pub upper: f64,
    pub coefficient: f64,
    pub entries: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Domain {
    pub lower: f64,
    pub upper: f64,
    pub is_integer: bool,
}

/// One reduction, in the column indices of the working problem. A removed column without a step
/// is 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Step {
    Fix {
        column: u32,
        value: f64,
    },
    /// `column` takes the value of least magnitude that satisfies `constraints`.
    Solve {
        column: u32,
        domain: Domain,
        constraints: Vec<Constraint>,
    },
    /// `kept` stands for `kept + scale * removed`.
    Merge {
        kept: u32,
        removed: u32,
        scale: f64,
        domains: Box<[Domain; 2]>,
    },
    Shift(Box<Shift>),
}

/// The point moves by the integer multiple of `ray` that satisfies `constraints`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Shift {
    pub ray: Vec<Entry>,
    /// The eliminated column of each is the multiple.
    pub constraints: Vec<Constraint>,
    /// The entry of `ray` whose column is restricted to one period, from `anchor_lower` up.
    pub anchor: Entry,
    pub anchor_lower: f64,
}

impl Shift {
    fn add_multiple(&self, multiple: f64, values: &mut [f64]) {
        self.ray.iter().for_each(|&(column, step)| values[column as usize] += multiple * step);
    }
}

/// The inverse of the reductions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Postsolve {
    pub(crate) original_column_count: usize,
    /// The nonzero values of the columns that the input bounds fixed, by original index.
    pub(crate) initial_values: Vec<Entry>,
    /// The original index of each working column.
    pub(crate) original_columns: Vec<u32>,
    /// The working index of each reduced column, except the cardinality column.
    pub(crate) working_columns: Vec<u32>,
    pub(crate) steps: Vec<Step>,
    pub(crate) has_cardinality_column: bool,
}

impl Postsolve {
    /// Maps a feasible point of the reduced problem to a feasible point of the original problem
    /// with the same objective value. The caller rounds the integer columns first.
    pub fn restore_solution(&self, reduced_values: &[f64]) -> Vec<f64> {
        let mut values = vec![0.0; self.original_columns.len()];
        for (&column, &value) in self.working_columns.iter().zip(reduced_values) {
            values[column as usize] = value;
        }
        for step in self.steps.iter().rev() {
            undo_step(step, &mut values);
        }
        let mut original_values = vec![0.0; self.original_column_count];
        let working_values = self.original_columns.iter().copied().zip(values);
        for (column, value) in self.initial_values.iter().copied().chain(working_values) {
            original_values[column as usize] = value + 0.0;
        }
        original_values
    }

    /// Projects a point of the original problem on the reduced columns. Dual reductions discard
    /// feasible points, so the result may be infeasible or have another objective value.
    pub fn reduce_solution(&self, original_values: &[f64]) -> Vec<f64> {
        let mut values: Vec<f64> =
            self.original_columns.iter().map(|&column| original_values[column as usize]).collect();
        for step in &self.steps {
            match step {
                Step::Fix { .. } | Step::Solve { .. } => {}
                Step::Merge { kept, removed, scale, .. } => {
                    values[*kept as usize] += scale * values[*removed as usize];
                }
                Step::Shift(shift) => {
                    let (column, step) = shift.anchor;
                    let distance = values[column as usize].round() - shift.anchor_lower;
                    shift.add_multiple(-distance.div_euclid(step), &mut values);
                }
            }
        }
        let mut reduced_values: Vec<f64> =
            self.working_columns.iter().map(|&column| values[column as usize]).collect();
        if self.has_cardinality_column {
            reduced_values.push(reduced_values.iter().sum());
        }
        reduced_values
    }

    /// Returns the length of the result of [`Self::reduce_solution`].
    pub fn get_reduced_column_count(&self) -> usize {
        self.working_columns.len() + usize::from(self.has_cardinality_column)
    }

    /// Returns the original index of a reduced column, or `None` for the cardinality column.
    /// A column that absorbed parallel columns stands for their weighted sum.
    pub fn get_original_column(&self, reduced_column: usize) -> Option<usize> {
        let &column = self.working_columns.get(reduced_column)?;
        Some(self.original_columns[column as usize] as usize)
    }
}

fn undo_step(step: &Step, values: &mut [f64]) {
    match step {
        Step::Fix { column, value } => values[*column as usize] = *value,
        Step::Solve { column, domain, constraints } => {
            values[*column as usize] = solve_constraints(domain, constraints, values);
        }
        Step::Merge { kept, removed, scale, domains } => {
            let [kept_domain, removed_domain] = &**domains;
            let total = values[*kept as usize];
            let constraint = Constraint {
                lower: total - kept_domain.upper,
                upper: total - kept_domain.lower,
                coefficient: *scale,
                entries: Vec::new(),
            };
            let value = solve_constraints(removed_domain, &[constraint], values);
            values[*removed as usize] = value;
            values[*kept as usize] = total - scale * value;
        }
        Step::Shift(shift) => {
            let domain =
                Domain { lower: f64::NEG_INFINITY, upper: f64::INFINITY, is_integer: true };
            shift.add_multiple(solve_constraints(&domain, &shift.constraints, values), values);
        }
    }
}

fn solve_constraints(domain: &Domain, constraints: &[Constraint], values: &[f64]) -> f64 {
    let (mut lower, mut upper) = (f64::NEG_INFINITY, f64::INFINITY);
    let mut largest_coefficient = 0.0f64;
    for Constraint { lower: row_lower, upper: row_upper, coefficient, entries } in constraints {
        let mut activity = Sum::default();
        entries.iter().for_each(|&(column, value)| activity.add(value * values[column as usize]));
        let [first, second] =
            [row_lower, row_upper].map(|side| (side - activity.get_value()) / coefficient);
        lower = lower.max(first.min(second));
        upper = upper.min(first.max(second));
        largest_coefficient = largest_coefficient.max(coefficient.abs());
    }
    if domain.is_integer && lower == upper {
        return lower.round();
    } else if domain.is_integer {
        // The reduction guarantees an integer, so only rounding error can leave none.
        let has_integer = lower.ceil().max(domain.lower) <= upper.floor().min(domain.upper);
        (lower, upper) = if has_integer {
            (lower.ceil(), upper.floor())
        } else {
            (lower.round(), upper.round())
        };
    }
    let value = 0.0f64.clamp(domain.lower, domain.upper).max(lower).min(upper);
    // A residual violation goes to the bound or to the rows, wherever it is smaller.
    if largest_coefficient < 1.0 { value.clamp(domain.lower, domain.upper) } else { value }
}
