//! The starting solutions of a job, and their outcomes.

use serde::{Deserialize, Serialize};

use crate::{
    BlobHash, Incumbent, Job, JobStatus, Start, StartOutcome,
    levels::{PlanOutcome, PlanSource},
};

const BEYOND_CUTOFF_MESSAGE: &str = "its objective is worse than the cutoff";
const WORSE_START_NOTE: &str = "; the job already has a better solution";

/// A start after the coordinator's verification.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CheckedStart {
    /// With `solution`, the outcome holds only if the job's cutoff and bound admit that solution.
    pub start: Start,
    pub solution: Option<Incumbent>,
    /// The model of the objective level that `solution` refers to. `None` is the submitted model.
    #[serde(default)]
    pub level_model: Option<BlobHash>,
}

impl Start {
    /// The message of a start whose repaired solution the leader has received. That solution can end the job before
    /// the worker reports the outcome. The start stays pending until then, since a fault can still lose the solution.
    pub const REPAIR_RECEIVED_MESSAGE: &str = "a worker has repaired it";
}

impl CheckedStart {
    /// Returns a start that is left to a worker, for the reason in `message`.
    pub fn create_pending(blob: BlobHash, message: String) -> Self {
        Self {
            start: Start { blob, outcome: StartOutcome::Pending, message },
            solution: None,
            level_model: None,
        }
    }

    pub fn create_beyond_cutoff(blob: BlobHash) -> Self {
        let (outcome, message) = (StartOutcome::Ignored, BEYOND_CUTOFF_MESSAGE.into());
        Self { start: Start { blob, outcome, message }, solution: None, level_model: None }
    }

    pub(crate) fn list_blobs(&self) -> Vec<BlobHash> {
        self.solution.iter().flat_map(Incumbent::list_blobs).chain([self.start.blob]).collect()
    }
}

impl Job {
    /// Commits the solution of `checked`, and makes it the latest start.
    pub(crate) fn add_checked_start(&mut self, checked: CheckedStart, unix_ms: u64) {
        let mut start = if self.record.has_plan_order() {
            self.offer_level_start(checked, unix_ms)
        } else {
            let CheckedStart { mut start, solution, .. } = self.select_start_level(checked);
            if let Some(solution) = solution {
                self.commit_start_solution(&mut start, solution, unix_ms);
            }
            start
        };
        let starts = &mut self.record.starts;
        if let Some(index) = starts.iter().rposition(|earlier| earlier.blob == start.blob) {
            // A start is repaired only once.
            if start.outcome == StartOutcome::Pending {
                start = starts[index].clone();
            }
            // The first start also keeps its index, since the report compares the solution with it.
            if index > 0 || starts.len() == 1 {
                starts.remove(index);
            }
            starts
                .iter_mut()
                .filter(|first| first.blob == start.blob)
                .for_each(|first| *first = start.clone());
        }
        starts.push(start);
    }

    pub(crate) fn release_job(&mut self, start: Option<Box<CheckedStart>>, unix_ms: u64) {
        (self.record.relations.predecessor, self.record.relations.retained_plan) = (None, None);
        if let Some(start) = self.record.relations.start_source.take().and(start) {
            self.add_checked_start(*start, unix_ms);
        }
    }

    /// Compares the solution of `checked` over all levels, and leaves the start to a worker of each level
    /// that it was not verified for.
    fn offer_level_start(&mut self, checked: CheckedStart, unix_ms: u64) -> Start {
        let CheckedStart { mut start, solution, level_model } = checked;
        let model = level_model.unwrap_or(self.record.spec.model);
        let levels = self.record.list_levels();
        let verified_index =
            levels.iter().position(|level| solution.is_some() && level.model == Some(model));
        let source = verified_index.map_or(PlanSource::DiscardedLevel, PlanSource::Level);
        match solution.map(|solution| self.offer_plan(solution, source, &[], unix_ms)) {
            Some(PlanOutcome::Worse) => start.message += WORSE_START_NOTE,
            Some(PlanOutcome::BeyondCutoff) => {
                (start.outcome, start.message) =
                    (StartOutcome::Ignored, BEYOND_CUTOFF_MESSAGE.into());
            }
            _ => {}
        }
        let is_new = self.record.starts.iter().all(|earlier| earlier.blob != start.blob);
        if is_new && start.outcome != StartOutcome::Ignored {
            self.enqueue_level_start(start.blob, verified_index.map_or(0, |index| index + 1));
        }
        start
    }

    fn commit_start_solution(&mut self, start: &mut Start, solution: Incumbent, unix_ms: u64) {
        let (objective, record) = (solution.objective, &self.record);
        let is_worse = record.get_objective().is_some_and(|incumbent| incumbent < objective);
        if !self.admits_objective(objective) {
            (start.outcome, start.message) = (StartOutcome::Ignored, BEYOND_CUTOFF_MESSAGE.into());
        } else if is_worse {
            start.message += WORSE_START_NOTE;
        } else {
            let replaced =
                record.incumbent.clone().filter(|_| record.get_rules() >= crate::Rules::Version5);
            if self.commit_solution(solution, unix_ms) == crate::Reply::Done
                && let Some(replaced) = replaced.filter(|replaced| !self.pool.contains(replaced))
            {
                self.add_pooled_solution(replaced);
            }
        }
    }

    /// As [`Self::add_checked_start`], for a job that stays stopped.
    pub(crate) fn add_start_after_end(&mut self, checked: CheckedStart, unix_ms: u64) {
        let previous_objective = self.record.get_objective();
        let previous_level_count = self.suspended_levels.len();
        let previous_epoch = self.record.epoch;
        self.add_checked_start(checked, unix_ms);
        let has_switched = self.record.epoch != previous_epoch;
        if self.record.has_plan_order()
            && (has_switched || self.suspended_levels.len() < previous_level_count)
        {
            return self.withdraw_status(unix_ms);
        }
        let Some(objective) = self.record.get_objective() else { return };
        let is_optimal = self.record.get_cutoff_rule().proves_optimal(objective, self.record.bound)
            && self.settle_level(Some(JobStatus::Optimal), unix_ms) == Some(JobStatus::Optimal);
        match self.record.status {
            _ if previous_objective == Some(objective) => {}
            JobStatus::Infeasible | JobStatus::Cutoff => {
                let message =
                    "internal error: a start is feasible, but the search found no solution";
                self.fail_job(message.into(), unix_ms);
            }
            JobStatus::GapLimit if is_optimal => self.finish_job(JobStatus::Optimal, unix_ms),
            status => self.finish_job(status, unix_ms),
        }
    }

    /// Records what became of a start after its own log entry.
    pub(crate) fn report_start(
        &mut self,
        blob: BlobHash,
        mut outcome: StartOutcome,
        mut message: String,
    ) {
        self.record.levels.remove_start(blob);
        // A worker reports a start after the commit of its solution, which only a cutoff prevents.
        let record = &mut self.record;
        if matches!(outcome, StartOutcome::Accepted | StartOutcome::Repaired)
            && record.spec.options.objective_limit.is_some()
            && record.incumbent.is_none()
        {
            (outcome, message) = (StartOutcome::Ignored, BEYOND_CUTOFF_MESSAGE.into());
        }
        for start in record.starts.iter_mut().filter(|start| start.blob == blob) {
            if matches!(start.outcome, StartOutcome::Pending | StartOutcome::Ignored) {
                // The message of a pending start says why it was not accepted as given.
                if start.outcome == StartOutcome::Ignored || start.message.is_empty() {
                    start.message.clone_from(&message);
                }
                start.outcome = outcome;
            }
        }
    }
}
