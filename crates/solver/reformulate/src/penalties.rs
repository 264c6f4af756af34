//! What a solution owes for its violations and changes: the one definition behind its objective, its
//! plan summary and its list of violations.

use std::sync::Arc;

use shunter_acceptance::accept_solution;
use shunter_model::{
    Array, DecimalSum, DecodeError, MAX_ALLOWANCE, PiecewiseCost, Problem, decode_attachment,
};
use shunter_propagate::get_rounding_error_factor;

use crate::job_model::{Definition, JobModel, Mapping, RelaxedSide, RowViolation};

/// The penalty columns and the piecewise-linear costs of a job's model. The default is that of a model without any.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Penalties(Option<Arc<(Mapping, Vec<PiecewiseCost>)>>);

impl Penalties {
    pub fn decode_blob(model_blob: Array<u8>) -> Result<Self, DecodeError> {
        let Some(mapping) = decode_attachment::<Mapping>(model_blob.clone())? else {
            return Ok(Self(None));
        };
        let functions = PiecewiseCost::decode_blob(model_blob, &mapping.objective)?;
        let has_charges = !mapping.relaxed_sides.is_empty()
            || !mapping.reference.is_empty()
            || !functions.is_empty();
        Ok(Self(has_charges.then(|| Arc::new((mapping, functions)))))
    }

    /// Lowers each penalty column and piecewise-linear cost of a verified solution of `problem` to what the
    /// user's columns need, and returns the objective and the values. Heuristics leave them higher.
    pub fn remove_excess_charges(
        &self,
        problem: &Problem,
        objective: f64,
        values: Vec<f64>,
    ) -> (f64, Vec<f64>) {
        let Some((mapping, functions)) = self.0.as_deref() else { return (objective, values) };
        let (user_values, mut lowered) = (&values[..mapping.objective.len()], values.clone());
        for (column, definition) in mapping.iterate_definitions() {
            // A penalty would magnify a change within the rounding error, past the bound.
            if let Some((amount, error)) = mapping.measure_charge(problem, definition, user_values)
                && values[column] > amount + error
            {
                lowered[column] = amount;
            }
        }
        let (objective, values) = select_accepted(problem, lowered, (objective, values));
        if functions.is_empty() {
            return (objective, values);
        }
        let mut lowered = values.clone();
        for function in functions {
            function.remove_excess_cost(&mapping.objective, &mut lowered);
        }
        let (lowered_objective, values) = select_accepted(problem, lowered, (objective, values));
        // The objective of an earlier level has no such cost, and can be that of an unrounded point.
        (lowered_objective.min(objective), values)
    }
}

/// Returns `lowered` with its objective if it differs from `verified` and is feasible, and otherwise `verified`.
fn select_accepted(
    problem: &Problem,
    mut lowered: Vec<f64>,
    verified: (f64, Vec<f64>),
) -> (f64, Vec<f64>) {
    match (lowered != verified.1).then(|| accept_solution(problem, &mut lowered)) {
        Some(Ok(objective)) => (objective, lowered),
        _ => verified,
    }
}

impl JobModel {
    /// Yields each relaxed side, after its column.
    pub(crate) fn iterate_relaxed_sides(&self) -> impl Iterator<Item = (usize, &RelaxedSide)> {
        self.mapping.iter().flat_map(|mapping| {
            mapping.iterate_definitions().filter_map(|(column, definition)| match *definition {
                Definition::Slack(index) => Some((column, &mapping.relaxed_sides[index])),
                _ => None,
            })
        })
    }

    /// As [`Self::iterate_relaxed_sides`], for the sides without a penalty.
    pub(crate) fn iterate_unpriced_sides(&self) -> impl Iterator<Item = (usize, &RelaxedSide)> {
        self.iterate_relaxed_sides().filter(|(_, side)| side.penalty == 0.0)
    }

    /// Yields each semicontinuous column that has a [`Definition::NonzeroFlag`], and that flag.
    pub(crate) fn iterate_nonzero_flags(&self) -> impl Iterator<Item = (usize, usize)> {
        let definitions = self.mapping.iter().flat_map(Mapping::iterate_definitions);
        definitions.filter_map(|(flag, definition)| match *definition {
            Definition::NonzeroFlag(column) => Some((column, flag)),
            _ => None,
        })
    }
}

impl Mapping {
    /// Yields each definition with its first column.
    fn iterate_definitions(&self) -> impl Iterator<Item = (usize, &Definition)> {
        self.definitions.iter().scan(self.objective.len(), |next_column, definition| {
            let column = *next_column;
            *next_column += match definition {
                Definition::Segments(set) => set.columns.len() + 1 - set.order,
                Definition::Derivations(_) | Definition::Levels(_) => 0,
                _ => 1,
            };
            Some((column, definition))
        })
    }

    /// Returns the least value of a penalty column, which is NaN if it depends on an undecided column,
    /// and its rounding error. Returns `None` for another auxiliary column.
    pub(crate) fn measure_charge(
        &self,
        problem: &Problem,
        definition: &Definition,
        user_values: &[f64],
    ) -> Option<(f64, f64)> {
        let (amount, error) = match *definition {
            Definition::Increase { column, reference } => (user_values[column] - reference, 0.0),
            Definition::Decrease { column, reference } => (reference - user_values[column], 0.0),
            Definition::Slack(index) => {
                let (violation, error) =
                    self.relaxed_sides[index].measure_violation(problem, user_values);
                (violation.amount, error)
            }
            Definition::NonzeroFlag(_)
            | Definition::Segments(_)
            | Definition::Derivations(_)
            | Definition::Levels(_) => {
                return None;
            }
        };
        Some((if amount <= 0.0 { 0.0 } else { amount }, error))
    }

    /// Yields the violations that `values`, a solution of `problem`, is charged for.
    pub(crate) fn list_violations(
        &self,
        problem: &Problem,
        values: &[f64],
    ) -> impl Iterator<Item = RowViolation> {
        self.iterate_definitions().filter_map(|(column, definition)| {
            let &Definition::Slack(index) = definition else { return None };
            let (violation, _) = self.relaxed_sides[index]
                .measure_violation(problem, &values[..self.objective.len()]);
            let amount = violation.amount.min(values[column]);
            (amount > 0.0).then_some(RowViolation { amount, ..violation })
        })
    }
}

impl RelaxedSide {
    /// Also returns what the rounding of the values can add to the amount. The amount is 0 if that error explains it and it
    /// is within the tolerance of `check`, and NaN if it depends on an undecided column.
    fn measure_violation(&self, problem: &Problem, user_values: &[f64]) -> (RowViolation, f64) {
        let &Self { row, direction, limit, penalty, condition, .. } = self;
        let entries = problem.get_row(row).iter();
        let own_entry = condition.map(|condition| (condition.column, self.condition_coefficient));
        let entries =
            entries.filter(|entry| own_entry.is_none_or(|own| own.0 != entry.0)).chain(own_entry);
        let entries = entries.filter(|entry| entry.0 < user_values.len());
        let terms = entries.clone().map(|(column, value)| (value * user_values[column]).abs());
        let rounding_error =
            get_rounding_error_factor(terms.clone().count() + 2) * terms.sum::<f64>();
        let sum = DecimalSum::from_terms(entries, user_values);
        let (activity, excess) = (sum.get_value(), -direction * sum.compute_distance(limit));
        let amount = match condition {
            Some(condition) if user_values[condition.column].is_nan() => f64::NAN,
            Some(condition) if !condition.is_met(user_values) => 0.0,
            _ if excess <= rounding_error.min(MAX_ALLOWANCE) => 0.0,
            _ => excess,
        };
        (RowViolation { row, amount, activity: activity + 0.0, limit, penalty }, rounding_error)
    }
}
