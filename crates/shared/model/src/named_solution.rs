//! Solutions that identify columns by name, and their mapping to a model.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::{Logic, Model, Problem, is_auxiliary_name};

/// Precedes [`NamedSolution::violated_row_count`] in the first line of a file.
pub(crate) const VIOLATED_ROW_COMMENT: &str = "# violated_row_count";

/// The content of a solution file.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NamedSolution {
    /// The objective that the file states, in the user's sense. It is not verified.
    pub objective: Option<f64>,
    /// The number of relaxed rows that the solution violates, if the file states it.
    pub violated_row_count: Option<usize>,
    /// Whether the format omits zeros, as a file with `=obj=` does. Otherwise an omitted column is
    /// undecided.
    pub omits_zeros: bool,
    /// Distinct names with finite values.
    pub values: Vec<(String, f64)>,
}

/// A [`NamedSolution`] in the column order of a model.
#[derive(Clone, Debug, PartialEq)]
pub struct MatchedSolution {
    /// One per column. `None` is undecided.
    pub values: Vec<Option<f64>>,
    /// `(column, value)` for the names that the file lists and the model has.
    pub listed_values: Vec<(usize, f64)>,
    /// The names that the file lists and the model lacks.
    pub unknown_names: Vec<String>,
    /// The undecided columns.
    pub missing_columns: Vec<usize>,
    /// Whether most names are one prefix and a number, such as `x1`. Such names usually denote
    /// other variables after the model has been rebuilt.
    pub has_positional_names: bool,
}

impl MatchedSolution {
    /// Decides each missing column that has one possible value, such as the constant that Pyomo
    /// and Gurobi write.
    pub fn assign_fixed_columns(&mut self, problem: &Problem) {
        self.missing_columns.retain(|&column| {
            let lower = problem.column_lower[column];
            self.values[column] = (lower == problem.column_upper[column]).then_some(lower);
            self.values[column].is_none()
        });
    }

    /// Derives the auxiliary columns of `model` from the others, of which an undecided one counts as 0.
    pub fn assign_auxiliary_columns(&mut self, model: &Model, logic: &Logic) {
        let mut values = self.to_dense();
        logic.auxiliary_columns.iter().for_each(|columns| columns.assign_values(&mut values));
        for column in self
            .missing_columns
            .extract_if(.., |column| is_auxiliary_name(&model.column_names[*column]))
        {
            self.values[column] = Some(values[column]);
        }
    }

    /// Returns one value per column, with 0 for the undecided ones.
    pub fn to_dense(&self) -> Vec<f64> {
        self.values.iter().map(|value| value.unwrap_or(0.0)).collect()
    }
}

impl Model {
    /// Names the nonzero `values`, for example to start the solve of another model from them.
    pub fn name_solution(&self, values: &[f64]) -> NamedSolution {
        let entries = self
            .column_names
            .iter()
            .zip(values)
            .filter(|&(name, &value)| value != 0.0 || is_auxiliary_name(name));
        NamedSolution {
            objective: Some(self.sense.convert_objective(self.problem.compute_objective(values))),
            violated_row_count: None,
            omits_zeros: true,
            values: entries.map(|(name, &value)| (name.clone(), value)).collect(),
        }
    }

    pub fn match_solution(&self, solution: &NamedSolution) -> MatchedSolution {
        let columns: HashMap<&str, usize> =
            self.column_names.iter().map(String::as_str).zip(0..).collect();
        // No solution file has the auxiliary columns.
        let get_default =
            |name: &String| (solution.omits_zeros && !is_auxiliary_name(name)).then_some(0.0);
        let mut values = Vec::from_iter(self.column_names.iter().map(get_default));
        let (mut listed_values, mut unknown_names) = (Vec::new(), Vec::new());
        for (name, value) in &solution.values {
            match columns.get(name.as_str()) {
                Some(&column) => {
                    values[column] = Some(*value);
                    listed_values.push((column, *value));
                }
                None if is_auxiliary_name(name) => {}
                None => unknown_names.push(name.clone()),
            }
        }
        MatchedSolution {
            missing_columns: (0..values.len()).filter(|&column| values[column].is_none()).collect(),
            values,
            listed_values,
            unknown_names,
            has_positional_names: are_names_positional(solution),
        }
    }
}

fn are_names_positional(solution: &NamedSolution) -> bool {
    let is_positional = |name: &str| {
        let prefix = name.trim_end_matches(|character: char| character.is_ascii_digit());
        let stem = prefix.trim_matches('_').to_ascii_lowercase();
        prefix.len() < name.len()
            && (stem.len() <= 1 || matches!(stem.as_str(), "col" | "var" | "auto_v"))
    };
    let positional_count = solution.values.iter().filter(|(name, _)| is_positional(name)).count();
    2 * positional_count > solution.values.len()
}
