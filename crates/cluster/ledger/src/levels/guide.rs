//! The guide of a level: a search of the level's model under another objective, which only supplies solutions.
//!
//! While it runs, the level's own search is suspended. Its bound and its tree are dropped at the next switch.

use serde::{Deserialize, Serialize};
use shunter_tree::is_bound_undercut;

use super::{LevelCompletion, PlanSource};
use crate::{BlobHash, Incumbent, Job, JobStatus, Level, LevelSetup, Reply};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Guide {
    pub model: BlobHash,
    pub has_ended: bool,
}

impl Level {
    /// Returns whether the level ends within its optimality tolerance above its trivial bound, and no guide
    /// has searched for a point at that bound.
    pub fn is_feasibility_guide_due(&self) -> bool {
        let bound = self.trivial_bound;
        let is_near = |objective| objective > bound && !is_bound_undercut(objective, bound);
        !self.has_had_feasibility_guide
            && bound.is_finite()
            && self.get_objective().is_some_and(is_near)
    }
}

impl Job {
    /// A level has at most one guide and one feasibility guide, and only before the next level begins.
    pub(super) fn begin_guide(&mut self, index: usize, setup: LevelSetup, unix_ms: u64) -> Reply {
        let levels = &self.record.levels;
        let is_feasibility_guide = self.record.has_plan_order()
            && self.record.list_levels().get(index).is_some_and(Level::is_feasibility_guide_due);
        if index != levels.current_index
            || levels.guide.is_some()
            || levels.states.get(index + 1).is_none_or(|next| next.model.is_some())
            || levels.states[index].has_had_guide && !is_feasibility_guide
        {
            return Reply::Ignored;
        }
        self.begin_level(index, setup.unrepaired_starts);
        let level = &mut self.record.levels.states[index];
        level.has_had_guide = true;
        level.has_had_feasibility_guide |= is_feasibility_guide;
        self.record.levels.guide = Some(Guide { model: setup.model, has_ended: false });
        match setup.solution {
            // The level does not have this solution yet.
            Some(solution) if is_feasibility_guide => {
                self.offer_guided_solution(solution, &[], unix_ms);
            }
            Some(solution) => _ = self.commit_solution(solution, unix_ms),
            None => {}
        }
        Reply::Done
    }

    /// As [`Self::commit_solution`], for a job with a plan order whose search is a guide. The level gets
    /// `solution` first, because it can end the job.
    pub(crate) fn offer_guided_solution(
        &mut self,
        solution: Incumbent,
        completions: &[LevelCompletion],
        unix_ms: u64,
    ) -> Reply {
        self.offer_guided_plan(&solution, completions, unix_ms);
        match self.record.levels.guide {
            Some(_) => self.commit_solution(solution, unix_ms),
            // It has refuted the bound of the level.
            None => Reply::Done,
        }
    }

    pub(crate) fn offer_guided_plan(
        &mut self,
        solution: &Incumbent,
        completions: &[LevelCompletion],
        unix_ms: u64,
    ) {
        let index = self.record.levels.current_index;
        if let Some(&objective) = solution.level_objectives.get(index) {
            let plan = Incumbent { objective, ..solution.clone() };
            self.offer_plan(plan, PlanSource::Level(index), completions, unix_ms);
        }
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
