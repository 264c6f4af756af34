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
}
