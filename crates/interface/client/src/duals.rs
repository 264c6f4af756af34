//! The JSON types of the dual values of a job.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub const DEFAULT_DUALS_SECONDS: f64 = 20.0;
/// Below the time for which a client waits for a long operation.
pub const MAX_DUALS_SECONDS: f64 = 240.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NamedValue {
    pub name: String,
    pub value: f64,
}

/// The dual solution of a linear program, in the model's own sense. Zeros are omitted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JobDuals {
    /// False if the values are the estimates of a first-order method at the time limit.
    pub is_optimal: bool,
    /// Of the linear program. Unless it is optimal, this is the estimate that the duals give.
    pub objective: f64,
    /// The change of the objective for each unit by which the side of a row rises.
    pub duals: Vec<NamedValue>,
    /// The change of the objective for each unit by which a variable rises.
    pub reduced_costs: Vec<NamedValue>,
}
