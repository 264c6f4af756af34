//! The JSON types that explain a plan with penalties, or why there is no plan.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The best solution of a job with `relax_rows` or `change_penalty`. Job lists omit it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PlanSummary {
    /// The model's own objective, without penalties.
    pub true_cost: f64,
    /// With `change_penalty`: the units by which the integer variables differ from the start.
    pub change_count: Option<u64>,
    pub changed_variable_count: Option<usize>,
    pub violated_row_count: usize,
    pub total_violation: f64,
    /// The 100 largest violations.
    pub violated_rows: Vec<ViolatedRow>,
}

/// A relaxed row that the best solution does not meet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ViolatedRow {
    pub name: String,
    /// The distance between `activity` and `limit`.
    pub violation: f64,
    pub activity: f64,
    pub limit: f64,
    /// The charge for each unit of `violation`, or 0 if the violation is minimized first.
    pub penalty: f64,
}

impl ViolatedRow {
    pub fn get_stated_penalty(&self) -> Option<f64> {
        (self.penalty > 0.0).then_some(self.penalty)
    }
}

/// All violated rows, the largest violation first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JobViolations {
    pub rows: Vec<ViolatedRow>,
}

/// Rows of an infeasible model that have no common solution.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JobConflict {
    pub rows: Vec<String>,
    /// False if the proof, such as a tree search, gave no subset. Then `rows` has all rows.
    pub is_reduced: bool,
    /// The largest first.
    #[serde(default)]
    pub groups: Vec<RowGroup>,
    /// The variables of a reduced conflict whose bounds are other than those of a binary or nonnegative one.
    /// The fixed ones are first.
    #[serde(default)]
    pub bounds: Vec<VariableBounds>,
}

/// The rows whose names are equal up to their first index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RowGroup {
    pub prefix: String,
    pub row_count: usize,
    pub first_row: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VariableBounds {
    pub name: String,
    pub lower: Option<f64>,
    pub upper: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PooledSolution {
    pub objective: f64,
    /// The integer variables in which it differs from the best solution.
    pub distance: usize,
    /// The solution file, in the MIPLIB format.
    pub text: String,
}

/// The best solution first. Any two differ in at least `min_distance` integer variables.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JobPool {
    pub solutions: Vec<PooledSolution>,
}
