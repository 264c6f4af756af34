//! How the ends of the levels' searches combine into the status of their job, and what withdraws that status.
//!
//! `Optimal` and `Cutoff` need a proof of every earlier level. Without one, the job goes on or stays resumable.

use super::Level;
use crate::{Job, JobRecord, JobStatus};

const DISCARDED_LEVELS_MESSAGE: &str = "a start has improved an earlier level, which discards the \
    results of the later ones; `shunter resume` searches them again";

impl JobRecord {
    /// A rounded constant can put the bound past the incumbent of a job that has not failed.
    pub fn has_failed_by_refutation(&self) -> bool {
        self.status == JobStatus::Failed && self.is_bound_refuted()
    }
}

impl Job {
    /// Records the state of the current level, and converts the final status of its search to that of the
    /// job. A job that goes on after the end of its search waits for a [`LevelSwitch`].
    pub(crate) fn settle_level(
        &mut self,
        search_status: Option<JobStatus>,
        unix_ms: u64,
    ) -> Option<JobStatus> {
        use JobStatus::{Failed, GapLimit, Optimal, TimeLimit};
        if self.record.levels.guide.is_some() {
            return self.settle_guide(search_status?, unix_ms);
        }
        if self.record.has_plan_order() && self.record.incumbent.is_none() {
            return self.settle_empty_level(search_status, unix_ms);
        }
        let record = &mut self.record;
        let Some(objective) = record.get_objective().filter(|_| !record.levels.is_empty()) else {
            return search_status;
        };
        let (seconds, distance) = (record.get_level_seconds(), objective - record.bound);
        let level = &mut record.levels.states[record.levels.current_index];
        level.record_progress(seconds, distance);
        level.outcome =
            search_status.filter(|status| matches!(status, Optimal | GapLimit | Failed));
        let Some(outcome) = level.outcome else { return search_status };
        let levels = &record.levels;
        let has_last_level_ended = levels.states.last().is_some_and(|last| last.outcome.is_some());
        if levels.is_search_conclusive() || has_last_level_ended && outcome != Optimal {
            Some(outcome)
        } else if levels.is_at_last_level() && record.spec.options.gap > 0.0 {
            Some(GapLimit)
        } else {
            self.is_out_of_time(unix_ms).then_some(TimeLimit)
        }
    }

    /// As [`Self::settle_level`], for a level without an incumbent. A better value of an earlier level can
    /// widen the limit of a later one, so `Cutoff` holds only under proven limits.
    fn settle_empty_level(
        &mut self,
        search_status: Option<JobStatus>,
        unix_ms: u64,
    ) -> Option<JobStatus> {
        let levels = &mut self.record.levels;
        let outcome = search_status.filter(|&status| status == JobStatus::Cutoff);
        levels.states[levels.current_index].outcome = outcome;
        match outcome.is_none() || levels.is_search_conclusive() {
            true => search_status,
            false => self.is_out_of_time(unix_ms).then_some(JobStatus::TimeLimit),
        }
    }

    /// Prepares the levels of a stopped job for its next run. If the last one has ended, that run begins at
    /// the first unproven level, and each unproven level counts as making progress again.
    pub(crate) fn resume_levels(&mut self, unix_ms: u64) {
        use JobStatus::{Cutoff, Failed, GapLimit, Optimal};
        if !self.record.has_plan_order() {
            return;
        }
        self.suspended_levels
            .values_mut()
            .for_each(|level| level.search.quarantined_leaves.clear());
        let (search_status, levels) = (self.find_final_status(unix_ms), self.record.list_levels());
        let (is_at_last_level, states) =
            (self.record.levels.is_at_last_level(), &mut self.record.levels.states);
        states.iter_mut().for_each(|level| _ = level.outcome.take_if(|outcome| *outcome == Failed));
        let Some((last_level, earlier_levels)) = states.split_last_mut() else { return };
        if is_at_last_level {
            last_level.outcome =
                search_status.filter(|status| matches!(status, Optimal | GapLimit | Cutoff));
        }
        if last_level.outcome.is_none() {
            return;
        }
        for (level, Level { running_seconds, .. }) in earlier_levels.iter_mut().zip(levels) {
            level.progress_seconds = running_seconds;
        }
        if let Some(index) = earlier_levels.iter().position(|level| !level.is_proven()) {
            self.resume_level(index);
        }
    }

    /// Call this after the gap was lowered. With `has_pruned`, the last level has closed leaves that the
    /// new gap needs, and repeats its search.
    pub(crate) fn reopen_last_level(&mut self, has_pruned: bool) {
        let (levels, epoch) = (&mut self.record.levels, self.record.epoch);
        let index = levels.states.len() - 1;
        levels.states[index].outcome.take_if(|outcome| *outcome == JobStatus::GapLimit);
        if has_pruned && levels.states[index].model.is_some() {
            (levels.states[index].outcome, levels.first_epoch) = (None, epoch);
            self.update_level_search(index, Job::discard_cutoffs);
        }
    }

    /// Call this after a start has discarded levels of a stopped job, whose status rested on them.
    pub(crate) fn withdraw_status(&mut self, unix_ms: u64) {
        self.record.last_gain = None;
        if self.record.has_failed_by_refutation() {
            return;
        }
        let status = match self.record.status {
            status @ (JobStatus::TimeLimit | JobStatus::Cancelled) => status,
            _ => {
                self.record.message = Some(DISCARDED_LEVELS_MESSAGE.into());
                JobStatus::Cancelled
            }
        };
        self.finish_job(status, unix_ms);
    }
}
