//! Jobs of rule version 0, whose presolve result, cuts and closed regions may be wrong.
//!
//! Such a job continues its stored search, but takes no final status from it. At its end that search is
//! discarded, and the job is searched again under the current rules. Clients keep seeing the bound and the
//! count of the stored search, until the second one passes them or there is evidence against them.

use serde::{Deserialize, Serialize};

use crate::{
    command::Reply,
    job::Job,
    record::{BlobHash, JobRecord, JobStatus},
};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Inheritance {
    /// The model before [`JobUpgrade`], with which a repeated submit is compared.
    pub submitted_model: BlobHash,
    /// The epoch and the running time at the mark.
    pub stored_progress: (u64, f64),
    /// The last finite bound of the stored search, or negative infinity once it is withdrawn.
    pub bound: f64,
    /// The count of the stored search, or 0 once it is withdrawn.
    pub solution_count: u128,
    /// Set if the stored search has run to its end.
    pub result: Option<InheritedResult>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct InheritedResult {
    pub status: JobStatus,
    pub bound: f64,
    pub solution_count: u128,
}

/// Moves a job whose inherited search is discarded to the current rule version.
#[derive(Clone, Serialize, Deserialize)]
pub struct JobUpgrade {
    pub rule_version: u8,
    /// The stored model, normalized as by a submit.
    pub model: BlobHash,
    /// Whether `model` may have points that the stored model lacks.
    pub is_widened: bool,
}

impl JobRecord {
    /// Returns whether the job needs a [`JobUpgrade`] before it can end with a proof.
    pub fn needs_upgrade(&self) -> bool {
        self.rule_version == 0 && self.inheritance.is_some()
    }

    /// Returns the bound that clients see.
    pub fn get_reported_bound(&self) -> f64 {
        self.inheritance.map_or(self.bound, |inheritance| inheritance.bound.max(self.bound))
    }

    /// Returns the solution count that clients see.
    pub fn get_reported_count(&self) -> u128 {
        let inheritance = self.inheritance.filter(|_| self.status != JobStatus::Counted);
        inheritance.map_or(0, |inheritance| inheritance.solution_count).max(self.solution_count)
    }

    /// Returns the model that the submit has stored, if that was under rule version 0.
    pub fn get_version_0_model(&self) -> Option<BlobHash> {
        let submitted_model = self.inheritance.map(|inheritance| inheritance.submitted_model);
        submitted_model.or((self.rule_version == 0).then_some(self.spec.model))
    }
}

impl Job {
    pub(crate) fn mark_inherited(&mut self) {
        let record = &mut self.record;
        if record.rule_version == 0 {
            let submitted_model = record.spec.model;
            let inheritance = Inheritance {
                submitted_model,
                stored_progress: (record.epoch, record.running_seconds),
                bound: f64::NEG_INFINITY,
                solution_count: 0,
                result: None,
            };
            record.inheritance.get_or_insert(inheritance);
        }
    }

    /// Discards the search of a running job that needs an upgrade, if it would end with a proof.
    pub(crate) fn settle_inherited_search(&mut self, final_status: Option<JobStatus>) {
        let bound = self.record.bound.min(self.record.get_objective().unwrap_or(f64::INFINITY));
        let solution_count = self.record.solution_count;
        let Some(inheritance) = &mut self.record.inheritance else { return };
        inheritance.solution_count = inheritance.solution_count.max(solution_count);
        if bound.is_finite() {
            inheritance.bound = bound;
        }
        if let Some(status) = final_status.filter(|&status| status != JobStatus::TimeLimit) {
            inheritance.result = Some(InheritedResult { status, bound, solution_count });
            if self.record.statistics.uncertified_bound_count > 0 {
                self.withdraw_inherited_results();
            }
            self.discard_search();
        }
    }

    pub(crate) fn withdraw_inherited_results(&mut self) {
        if let Some(inheritance) = &mut self.record.inheritance {
            (inheritance.bound, inheritance.solution_count) = (f64::NEG_INFINITY, 0);
            self.history.clear_bounds();
        }
    }

    /// A stopped job whose status was a proof becomes `Failed`, and resumable.
    pub(crate) fn discard_refuted_search(&mut self, unix_ms: u64) {
        self.withdraw_inherited_results();
        self.discard_search();
        let status = self.record.status;
        if !status.is_active() && !matches!(status, JobStatus::TimeLimit | JobStatus::Cancelled) {
            let message = "a start has refuted the result of an earlier version; \
                           `shunter resume` repeats the search";
            self.fail_job(message.into(), unix_ms);
        }
    }

    pub(crate) fn discard_inherited_search(&mut self) -> Reply {
        if !self.record.needs_upgrade() {
            return Reply::Ignored;
        }
        self.withdraw_inherited_results();
        self.discard_search();
        Reply::Done
    }

    pub(crate) fn apply_upgrade(&mut self, upgrade: JobUpgrade) -> Reply {
        if !self.record.needs_upgrade() || self.record.presolved_blob.is_some() {
            return Reply::Ignored;
        }
        if upgrade.is_widened {
            self.withdraw_inherited_results();
        }
        (self.record.rule_version, self.record.spec.model) = (upgrade.rule_version, upgrade.model);
        self.record.epoch += 1;
        Reply::Done
    }
}
