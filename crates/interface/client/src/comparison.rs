//! The JSON types of a comparison of jobs.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{JobStatus, format_objective};

/// What the bounds prove about the optimum of a job, against that of the base.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Better,
    Worse,
    Equal,
    /// The gaps allow either order.
    Unproven,
    /// The jobs differ in their objective senses or their numbers of levels.
    Incomparable,
}

impl std::fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// A variable that one model lacks has the value `null` in it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ChangedVariable {
    pub name: String,
    pub base_value: Option<f64>,
    pub value: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ComparedJob {
    pub job: JobStatus,
    /// Its objective minus that of the base. `null` if either job is unbounded.
    pub difference: Option<f64>,
    /// The range of the difference between the two optima. With objective levels, it describes the last one, and
    /// is `null` unless all others are proven.
    pub min_difference: Option<f64>,
    pub max_difference: Option<f64>,
    pub verdict: Verdict,
    /// By name. `null` unless both jobs have a solution.
    pub changed_variable_count: Option<usize>,
    /// The first `limit` of them.
    pub changed_variables: Vec<ChangedVariable>,
}

impl ComparedJob {
    pub fn explain_verdict(&self) -> String {
        match (self.verdict, self.min_difference.and(self.max_difference)) {
            (Verdict::Unproven, Some(_)) if self.job.levels.is_empty() => {
                let [minimum, maximum] =
                    [self.min_difference, self.max_difference].map(format_objective);
                format!("not proven, since the gaps allow {minimum} to {maximum}")
            }
            (Verdict::Unproven, _) => "not proven".to_owned(),
            (Verdict::Incomparable, _) => {
                "not comparable, since the objective senses or levels differ".to_owned()
            }
            (verdict, _) => format!("proven {verdict}"),
        }
    }
}

/// All statuses and solutions are those of one instant.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JobComparison {
    pub base: JobStatus,
    pub jobs: Vec<ComparedJob>,
}
