//! The JSON types of the events and the log of a job.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EventAction {
    Submitted,
    Updated,
    Resumed,
    Cancelled,
    Replaced,
    Deleted,
}

impl std::fmt::Display for EventAction {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// A user's change to a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JobEvent {
    #[schema(value_type = String, format = DateTime)]
    pub time: Timestamp,
    pub user: String,
    pub action: EventAction,
    /// The new options, or the successor.
    pub detail: Option<String>,
}

/// Oldest first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JobEvents {
    pub events: Vec<JobEvent>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LogLine {
    /// The running time of the job.
    pub elapsed_seconds: f64,
    pub text: String,
}

/// The solver's log. Its wording may change between versions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JobLog {
    pub lines: Vec<LogLine>,
}
