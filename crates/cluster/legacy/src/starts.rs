//! The starting solutions of a job, and their outcomes.

use serde::{Deserialize, Serialize};

use crate::{
    command::Reply,
    job::Job,
    record::{BlobHash, Incumbent, JobStatus, Start, StartOutcome},
};

const BEYOND_CUTOFF_MESSAGE: &str = "its objective is worse than the cutoff";

/// A start after the coordinator's verification.
#[derive(Clone, Serialize, Deserialize)]
pub struct CheckedStart {
    /// With `solution`, the outcome holds only if the job's cutoff and bound admit that solution.
    pub start: Start,
    pub solution: Option<Incumbent>,
}

impl CheckedStart {
    /// Returns a start that is left to a worker, for the reason in `message`.
    pub fn create_pending(blob: BlobHash, message: String) -> Self {
        Self { start: Start { blob, outcome: StartOutcome::Pending, message }, solution: None }
    }
}

impl Job {
    pub(crate) fn add_start(&mut self, blob: BlobHash) {
        if self.record.starts.iter().all(|start| start.blob != blob) {
            let outcome = StartOutcome::Pending;
            self.record.starts.push(Start { blob, outcome, message: String::new() });
        }
    }

    /// Commits the solution of `checked`, and makes it the latest start.
    pub(crate) fn add_checked_start(&mut self, checked: CheckedStart, unix_ms: u64) {
        let CheckedStart { mut start, solution } = checked;
        if let Some(solution) = solution {
            self.commit_start_solution(&mut start, solution, unix_ms);
        }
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

    fn commit_start_solution(&mut self, start: &mut Start, solution: Incumbent, unix_ms: u64) {
        let (objective, record) = (solution.objective, &self.record);
        let is_worse = record.get_objective().is_some_and(|incumbent| incumbent < objective);
        if !self.admits_objective(objective) {
            (start.outcome, start.message) = (StartOutcome::Ignored, BEYOND_CUTOFF_MESSAGE.into());
        } else if let Reply::BelowBound(undercut) =
            self.commit_unless_inexact_below_bound(solution, unix_ms)
        {
            start.outcome = StartOutcome::Pending;
            start.message = format!(
                "as given, it uses the feasibility tolerance to be {undercut:.1e} better than the proven bound"
            );
        } else if is_worse {
            start.message += "; the job already has a better solution";
        }
    }

    fn commit_unless_inexact_below_bound(&mut self, solution: Incumbent, unix_ms: u64) -> Reply {
        match solution.is_exactly_feasible {
            true => self.commit_solution(solution, unix_ms),
            false => self.commit_inexact_solution(solution, unix_ms),
        }
    }

    /// As [`Self::add_checked_start`], for a job that stays stopped.
    pub(crate) fn add_start_after_end(&mut self, checked: CheckedStart, unix_ms: u64) {
        let previous_objective = self.record.get_objective();
        self.add_checked_start(checked, unix_ms);
        let Some(objective) = self.record.get_objective() else { return };
        let is_optimal = self.record.get_cutoff_rule().proves_optimal(objective, self.record.bound);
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
        // A worker reports a start after the commit of its solution, which only a cutoff prevents.
        let record = &mut self.record;
        if record.rule_version >= 1
            && matches!(outcome, StartOutcome::Accepted | StartOutcome::Repaired)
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
