//! Detects a corrupt copy of the best objective. It only ever falls, so a value that is too low would
//! reject every later solution, and block the checkpoints.

use std::time::Duration;

use tokio::time::Instant;

use super::Session;
use crate::Search;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The commit of a solution reaches the worker after its answer. Checks are counted instead of seconds, so
/// that a pause of the process does not count.
const MAX_FAILED_CHECK_COUNT: u32 = 10;

#[derive(Clone, Copy)]
pub(crate) struct ObjectiveCheck {
    /// The inverted bits of the committed objective.
    complement: Option<u64>,
    check_at: Instant,
    failed_check_count: u32,
}

impl ObjectiveCheck {
    pub fn new(objective: Option<f64>, now: Instant) -> Self {
        Self { complement: invert_bits(objective), check_at: now, failed_check_count: 0 }
    }
}

fn invert_bits(objective: Option<f64>) -> Option<u64> {
    objective.map(|objective| !objective.to_bits())
}

impl<S: Search> Session<S> {
    /// Keeps copies that differ, for [`Self::check_objective`].
    pub(super) fn lower_committed_objective(&mut self, objective: f64) {
        if self.objective_check.complement == invert_bits(self.job.objective)
            && self.job.objective.is_none_or(|known| objective < known)
        {
            self.job.objective = Some(objective);
            self.objective_check.complement = invert_bits(self.job.objective);
            self.objective_check.failed_check_count = 0;
        }
    }

    /// Returns an error if the search has to be discarded.
    pub(super) fn check_objective(&mut self, now: Instant) -> Result<(), String> {
        let committed = self.job.objective;
        if self.objective_check.complement != invert_bits(committed) {
            return Err("memory is corrupt: the two copies of the best objective differ".into());
        }
        if now < self.objective_check.check_at {
            return Ok(());
        }
        let is_failed = !self.findings.has_candidate() && self.assumes_uncommitted_solution();
        let check = &mut self.objective_check;
        check.check_at = now + CHECK_INTERVAL;
        check.failed_check_count = if is_failed { check.failed_check_count + 1 } else { 0 };
        match check.failed_check_count < MAX_FAILED_CHECK_COUNT {
            true => Ok(()),
            false => {
                Err("memory is corrupt: no solution has the best objective of the search".into())
            }
        }
    }

    fn assumes_uncommitted_solution(&self) -> bool {
        let (rule, committed) = (self.job.cutoff_rule, self.job.objective);
        let incumbent = self.search.get_job().and_then(|job| job.get_incumbent());
        self.search.with_frontier(|frontier| frontier.get_cutoff().value)
            < rule.get_cutoff(committed).value
            || incumbent.zip(committed).is_some_and(|(incumbent, committed)| {
                !rule.proves_optimal(committed, incumbent.objective)
            })
    }
}
