//! The levels of a prioritized objective, and the order of solutions that they define.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::JobStatus;

/// One level of a prioritized objective. Its values hold under the limits that the earlier levels set.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LevelStatus {
    pub name: String,
    pub is_maximization: bool,
    /// The best value that the search of this level has found.
    pub objective: Option<f64>,
    /// No solution is better than this value.
    pub bound: Option<f64>,
    /// Whether `objective` is proven optimal.
    pub is_proven: bool,
    /// Whether the job searches this level, or did when it stopped.
    pub is_current: bool,
    /// The running time of this level.
    pub elapsed_seconds: f64,
}

impl JobStatus {
    /// Returns whether a solution can be fetched. Before the last level, `objective` does not show that.
    pub fn has_solution(&self) -> bool {
        self.compute_solution_rank()[0].is_finite()
    }

    /// Returns whether the best solution may differ from that of the `earlier` status.
    pub fn has_other_solution(&self, earlier: &Self) -> bool {
        self.objective != earlier.objective
            || !self.levels.is_empty() && self.revision != earlier.revision
    }

    /// Returns a key that is lexicographically lower for a better solution of this job.
    pub fn compute_solution_rank(&self) -> Vec<f64> {
        let levels = self.levels.iter().map(|level| (level.objective, level.is_maximization));
        let convert_objective = |(objective, is_maximization): (Option<f64>, bool)| {
            objective.map_or(f64::INFINITY, |value| if is_maximization { -value } else { value })
        };
        levels
            .chain([(self.objective, self.model.is_maximization)])
            .map(convert_objective)
            .collect()
    }

    /// Returns the current level and its number, which counts from 1.
    pub fn find_current_level(&self) -> Option<(usize, &LevelStatus)> {
        (1..).zip(&self.levels).find(|(_, level)| level.is_current)
    }
}
