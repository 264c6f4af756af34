//! The levels of a prioritized objective, and the order of solutions that they define.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::JobStatus;

/// Exceeds the difference up to which a job takes two values of a level for a tie.
const TIE_TOLERANCE: f64 = 1e-6;

/// A job gets this warning when an upgrade completes its solution again, which can make that worse.
pub const RESTART_WARNING: &str = "the search has restarted from its solution after an upgrade, because \
    the earlier version's bound, count or level limits for this model may be wrong";

/// One level of a prioritized objective. Its values hold under the limits that the earlier levels set.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LevelStatus {
    pub name: String,
    pub is_maximization: bool,
    /// The best value that the search of this level has found.
    pub objective: Option<f64>,
    /// The value of the job's present solution, also before this level has begun.
    #[serde(default)]
    pub plan_objective: Option<f64>,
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

    /// Returns whether the solution is worse than that of the `earlier` status, which takes a restore.
    pub fn has_worse_solution(&self, earlier: &Self) -> bool {
        let is_restarted =
            |job: &Self| job.warnings.iter().any(|warning| warning == RESTART_WARNING);
        if is_restarted(self) && !is_restarted(earlier) {
            return false;
        }
        let (rank, earlier_rank) = (self.compute_solution_rank(), earlier.compute_solution_rank());
        if rank != earlier_rank {
            return rank > earlier_rank;
        }
        let levels = self.levels.iter().zip(&earlier.levels);
        let mut losses =
            levels.filter(|(level, _)| level.objective.is_none()).filter_map(|(level, earlier)| {
                let (value, earlier_value) = level.plan_objective.zip(earlier.plan_objective)?;
                let loss = (value - earlier_value) / earlier_value.abs().max(1.0);
                Some(if level.is_maximization { -loss } else { loss })
            });
        losses.find(|loss| !(0.0..=TIE_TOLERANCE).contains(loss)).is_some_and(|loss| loss > 0.0)
    }

    /// Returns a key that is lexicographically lower for better objectives of this job.
    fn compute_solution_rank(&self) -> Vec<f64> {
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
