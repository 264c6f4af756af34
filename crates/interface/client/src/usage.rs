//! The JSON types of the thread time that users and jobs have had.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::JobState;

pub const DEFAULT_USAGE_JOB_COUNT: usize = 20;
pub const MAX_USAGE_JOB_COUNT: usize = 10_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct UsageQuery {
    /// Only this user.
    pub user: Option<String>,
    /// The first day that counts, in UTC.
    #[param(value_type = Option<String>, format = Date)]
    pub since: Option<jiff::civil::Date>,
    /// The jobs to list. Default: 20.
    pub limit: Option<usize>,
}

/// A core-hour is one worker thread that is assigned to a job for an hour, busy or not.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Usage {
    /// The largest first. They include the jobs that were deleted.
    pub users: Vec<UserUsage>,
    /// The largest first, of those that had not ended before `since`.
    pub jobs: Vec<JobUsage>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UserUsage {
    pub user: String,
    pub core_hours: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JobUsage {
    pub job_id: String,
    pub name: Option<String>,
    pub user: String,
    pub status: JobState,
    /// Of the whole job, also before `since`.
    pub core_hours: f64,
}
