//! The guide of a level: a search of the level's model under another objective, which only supplies solutions.
//!
//! While it runs, the level's own search is suspended. Its bound and its tree are dropped at the next switch.

use serde::{Deserialize, Serialize};

use crate::{BlobHash, Incumbent, Job, JobStatus, LevelSetup, Reply};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Guide {
    pub model: BlobHash,
    pub has_ended: bool,
}

impl Job {
    /// A level has at most one guide, and only before the next level begins.
    pub(super) fn begin_guide(&mut self, index: usize, setup: LevelSetup, unix_ms: u64) -> Reply {
        let levels = &self.record.levels;
        if index != levels.current_index
            || levels.states.get(index + 1).is_none_or(|next| next.model.is_some())
            || levels.states[index].has_had_guide
        {
            return Reply::Ignored;
        }
        self.begin_search(index, setup.unrepaired_starts);
        self.record.levels.states[index].has_had_guide = true;
        self.record.levels.guide = Some(Guide { model: setup.model, has_ended: false });
        if let Some(solution) = setup.solution {
            self.commit_solution(solution, unix_ms);
        }
        Reply::Done
    }

    /// Gives the level a solution of its guide, with the level's objective. The guide breaks ties.
    /// A job with a [plan order](crate::JobRecord::has_plan_order) gets each solution at its commit instead.
    pub(crate) fn commit_guided_solution(&mut self, solution: Incumbent, unix_ms: u64) -> Reply {
        let index = self.record.levels.current_index;
        let is_no_worse =
            |search: &Job| solution.objective <= search.record.get_objective().unwrap_or(f64::MAX);
        if self.record.has_plan_order()
            || !self.suspended_levels.get(&index).is_some_and(is_no_worse)
        {
            return Reply::Ignored;
        }
        self.update_level_search(index, |search| {
            search.record.incumbent = None;
            search.commit_solution(solution, unix_ms);
        });
        Reply::Done
    }

    /// Returns the final status of the job. Of the results of a guide, only infeasibility holds for its level.
    pub(super) fn settle_guide(
        &mut self,
        search_status: JobStatus,
        unix_ms: u64,
    ) -> Option<JobStatus> {
        if search_status == JobStatus::Infeasible && self.record.get_best_solution().is_none() {
            return Some(search_status);
        }
        self.record.levels.guide.as_mut()?.has_ended = search_status != JobStatus::TimeLimit;
        self.is_out_of_time(unix_ms).then_some(JobStatus::TimeLimit)
    }
}
