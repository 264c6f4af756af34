//! The stored form of a job's model, and the mapping of solutions to and from the user's model.

use serde::{Deserialize, Serialize};
use shunter_acceptance::compute_check_tolerance;
use shunter_model::{
    Array, Condition, DecodeError, LiteralSides, MAX_ALLOWANCE, Model, NamedSolution,
    ObjectiveLevel, OrderedSet, Problem, decode_attachment, decode_literal_sides,
};

use crate::{derivations::Derivations, levels::MIN_VIOLATION};

#[derive(Clone, Debug, PartialEq)]
pub struct JobModel {
    /// What the solver sees.
    pub linear: Model,
    /// `None` if `linear` is the user's model.
    pub(crate) mapping: Option<Mapping>,
    /// The result of [`crate::canonicalize_model`]. [`shunter_model::add_optional_lists`] stores it.
    /// A later level has only the rows of the earlier ones, with their limits without a margin.
    pub literal_sides: LiteralSides,
}

/// Part of model blob version 2. Any change but an appended enum variant needs a new version.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Mapping {
    /// The user's costs, as a minimization.
    pub objective: Vec<f64>,
    pub objective_offset: f64,
    /// `(column, value)` for each column whose change is charged.
    pub reference: Vec<(usize, f64)>,
    pub relaxed_sides: Vec<RelaxedSide>,
    /// In the order of the auxiliary columns.
    pub definitions: Vec<Definition>,
}

/// The soft constraint `direction * activity <= direction * limit`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RelaxedSide {
    pub row: usize,
    pub direction: f64,
    pub limit: f64,
    /// 0 if the violation is the first objective level.
    pub penalty: f64,
    pub condition: Option<Condition>,
    /// The user's coefficient of the condition's column. The linear row adds a big-M to it.
    pub condition_coefficient: f64,
}

/// How auxiliary columns follow from the user's columns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Definition {
    /// The amount by which `column` is above `reference`.
    Increase { column: usize, reference: f64 },
    /// The violation of this element of `relaxed_sides`.
    Slack(usize),
    /// 1 if this column is nonzero.
    NonzeroFlag(usize),
    /// One binary for each run of `order` consecutive members. It is 1 if the run may be nonzero.
    Segments(OrderedSet),
    /// The amount by which `column` is below `reference`.
    Decrease { column: usize, reference: f64 },
    /// Defines no column, and is the last element.
    Derivations(Derivations),
    /// Defines no column.
    Levels(Vec<ObjectiveLevel>),
}

/// A solution in the user's terms.
#[derive(Clone, Debug, PartialEq)]
pub struct Evaluation {
    /// The objective without penalties, in the model's own sense.
    pub true_cost: f64,
    /// The total distance of the charged columns from their reference values.
    pub change_count: u64,
    pub changed_column_count: usize,
    /// The largest first.
    pub violations: Vec<RowViolation>,
    /// The rows without a penalty that `violations` omits, because their amounts are within the optimality tolerance.
    pub omitted_violation_count: usize,
}

impl Evaluation {
    /// Returns the number of violated rows, if `--fix` could take one of the violations for the rounding of the values.
    pub fn count_ambiguous_violations(&self) -> Option<usize> {
        let is_ambiguous = |violation: &RowViolation| {
            violation.amount <= compute_check_tolerance(violation.activity.abs())
        };
        let has_omitted = self.omitted_violation_count > 0 && !self.violations.is_empty();
        (has_omitted || self.violations.iter().any(is_ambiguous))
            .then_some(self.violations.len() + self.omitted_violation_count)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RowViolation {
    pub row: usize,
    /// What exceeds the allowance of `limit`.
    pub amount: f64,
    pub activity: f64,
    pub limit: f64,
    pub penalty: f64,
}

/// Returns the first run of `set.order` members with the largest total magnitude, unless all are 0.
pub(crate) fn select_segment(set: &OrderedSet, values: &[f64]) -> Option<usize> {
    let sum_magnitudes =
        |columns: &[usize]| columns.iter().map(|&column| values[column].abs()).sum::<f64>();
    (set.columns.windows(set.order).map(sum_magnitudes).enumerate())
        .filter(|&(_, magnitude)| magnitude > 0.0)
        .min_by(|first, second| second.1.total_cmp(&first.1))
        .map(|(index, _)| index)
}

/// Decodes the attachment of `blob`, and the tolerance terms of its levels if they follow it.
fn decode_mapping(blob: &Array<u8>) -> Result<Option<Mapping>, DecodeError> {
    let mut mapping: Option<Mapping> = decode_attachment(blob.clone())?;
    for definition in mapping.iter_mut().flat_map(|mapping| &mut mapping.definitions) {
        if let Definition::Levels(levels) = definition
            && let Ok(Some((_, terms))) = decode_attachment::<(Mapping, Vec<_>)>(blob.clone())
        {
            levels.iter_mut().zip(terms).for_each(|(level, terms)| level.tolerance_terms = terms);
        }
    }
    Ok(mapping)
}

impl JobModel {
    pub fn encode_blob(&self) -> Vec<u8> {
        self.encode_blob_with_blocks(&[])
    }

    pub fn encode_blob_with_blocks(&self, row_blocks: &[Option<u32>]) -> Vec<u8> {
        let terms = Vec::from_iter(self.get_levels().iter().map(|level| &level.tolerance_terms));
        match &self.mapping {
            None => self.linear.encode_blob_with_blocks(row_blocks),
            Some(mapping) if terms.iter().all(|terms| terms.is_empty()) => {
                self.linear.encode_blob_with_attachment(row_blocks, mapping)
            }
            Some(mapping) => self.linear.encode_blob_with_attachment(row_blocks, &(mapping, terms)),
        }
    }

    pub fn decode_blob(bytes: Array<u8>) -> Result<Self, DecodeError> {
        let bytes = shunter_model::expand_blob(bytes)?;
        Ok(Self {
            mapping: decode_mapping(&bytes)?,
            literal_sides: decode_literal_sides(bytes.clone())?,
            linear: Model::decode_blob(bytes)?,
        })
    }

    /// Returns [`Self::get_levels`] of the model in `blob`, without decoding its rows and names.
    pub fn decode_levels(blob: &Array<u8>) -> Result<Vec<ObjectiveLevel>, DecodeError> {
        let definitions = decode_mapping(blob)?.into_iter().flat_map(|mapping| mapping.definitions);
        let levels = definitions.rev().find_map(|definition| match definition {
            Definition::Levels(levels) => Some(levels),
            _ => None,
        });
        Ok(levels.unwrap_or_default())
    }

    pub fn is_reformulated(&self) -> bool {
        self.mapping.is_some()
    }

    pub fn get_user_column_count(&self) -> usize {
        self.mapping.as_ref().map_or(self.linear.column_names.len(), |user| user.objective.len())
    }

    /// Replaces what follows the user's columns in `values` by the auxiliary values. NaN is undecided.
    pub fn extend_values(&self, values: &mut Vec<f64>) {
        let Some(mapping) = &self.mapping else { return };
        values.truncate(mapping.objective.len());
        let is_integer = self.linear.problem.is_integer.iter();
        let user_values = &Vec::from_iter(
            values
                .iter()
                .zip(is_integer)
                .map(|(&x, &is_integer)| if is_integer { x.round() } else { x }),
        );
        let keep_undecided = |input: f64, value: f64| if input.is_nan() { input } else { value };
        for definition in &mapping.definitions {
            match *definition {
                Definition::Increase { .. }
                | Definition::Decrease { .. }
                | Definition::Slack(_) => {
                    let amount =
                        mapping.measure_charge(&self.linear.problem, definition, user_values);
                    values.extend(amount.map(|(amount, _)| amount));
                }
                Definition::Derivations(_) | Definition::Levels(_) => {}
                Definition::NonzeroFlag(column) => {
                    let value = user_values[column];
                    values.push(keep_undecided(value, (value.abs() > MAX_ALLOWANCE).into()));
                }
                Definition::Segments(ref set) => {
                    let sum = set.columns.iter().map(|&column| user_values[column]).sum();
                    let last = set.columns.len() - set.order;
                    let selected = select_segment(set, user_values);
                    let get_value = |index| keep_undecided(sum, (Some(index) == selected).into());
                    values.extend((0..=last).map(get_value));
                }
            }
        }
    }

    fn compute_true_cost(&self, values: &[f64]) -> f64 {
        let problem = self.linear.problem.clone();
        let problem = match &self.mapping {
            Some(Mapping { objective, objective_offset, .. }) => Problem {
                objective: objective.clone().into(),
                objective_offset: *objective_offset,
                ..problem
            },
            None => problem,
        };
        self.linear.sense.convert_objective(problem.compute_objective(values))
    }

    /// `values` is a solution of the linear model. The violations are those that it is charged for.
    pub fn evaluate_solution(&self, values: &[f64]) -> Evaluation {
        let mapping = self.mapping.iter();
        let (mut violations, omitted): (Vec<_>, Vec<_>) = (mapping.clone())
            .flat_map(|mapping| mapping.list_violations(&self.linear.problem, values))
            .partition(|violation| violation.penalty > 0.0 || violation.amount > MIN_VIOLATION);
        for violation in &mut violations {
            if let Some((lower, upper)) = self.literal_sides.find_row_sides(violation.row) {
                violation.limit = if violation.activity < violation.limit { lower } else { upper };
            }
        }
        let values = &values[..self.get_user_column_count()];
        let distances = (mapping.flat_map(|mapping| &mapping.reference))
            .map(|&(column, reference)| (values[column] - reference).abs());
        violations.sort_by(|first, second| second.amount.total_cmp(&first.amount));
        Evaluation {
            true_cost: self.compute_true_cost(values),
            change_count: distances.clone().sum::<f64>() as u64,
            changed_column_count: distances.filter(|&distance| distance > 0.0).count(),
            violations,
            omitted_violation_count: omitted.len(),
        }
    }

    /// Names the nonzero values of the user's columns.
    pub fn name_solution(&self, values: &[f64]) -> NamedSolution {
        let solution = self.linear.name_solution(&values[..self.get_user_column_count()]);
        NamedSolution { objective: Some(self.compute_true_cost(values)), ..solution }
    }
}
