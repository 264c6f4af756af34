//! Begins the levels of a search that repeats an earlier one.
//!
//! The earlier plan may have used the tolerance of a level. It stays the plan only under that level's limit, so
//! the limits apply in the log entry that has the starts.

use crate::{CheckedStart, Job, JobId, JobRecord, LevelSwitch, Levels, NewJob, Reply, Rules};

impl Job {
    /// Commits `starts` and `switches` to a search that has not run. It then begins at its first level.
    pub(crate) fn restore_plans(
        &mut self,
        starts: Vec<CheckedStart>,
        switches: Vec<LevelSwitch>,
        unix_ms: u64,
    ) {
        starts.into_iter().for_each(|start| self.add_checked_start(start, unix_ms));
        for switch in switches {
            let (index, reply) = (switch.index, self.switch_level(switch, unix_ms));
            // A switch passes a due feasibility guide only if the earlier search has had it.
            if let (Some(previous_index), Reply::Done) = (index.checked_sub(1), reply) {
                let level = &mut self.record.levels.states[previous_index];
                level.has_had_feasibility_guide |= level.is_feasibility_guide_due();
            }
        }
        self.resume_level(0);
    }
}

impl NewJob {
    /// Returns the levels, the starts and the plan that this job would have after its submit.
    pub fn predict_record(self) -> JobRecord {
        let mut job = Job::new(JobRecord::new(JobId(0), self.spec, self.tolerances, 0));
        job.record.rules = Rules::LATEST;
        job.record.levels = Levels::new(job.record.spec.model, self.level_bounds);
        job.restore_plans(self.starts, self.switches, 0);
        job.record
    }
}
