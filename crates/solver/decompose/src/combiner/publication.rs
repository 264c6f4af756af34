//! What the combiner gives to the job: its bound and its state.

use std::time::Duration;

use bytes::Bytes;
use shunter_clock::Instant;
use shunter_relax::CertifiedBound;
use shunter_task::{BoundOffer, TaskContext, TaskKind};

use super::{Combiner, planning::SIGNIFICANT_FRACTION};
use crate::snapshot::{CertificateTerms, Snapshot, encode_certificate, encode_state};

/// The interval between two states is this share of the age of the job, within these limits. The upper one is
/// higher for a state that would exceed the rate, since each replica writes every state.
const INTERVAL_AGE_SHARE: f64 = 0.1;
const INTERVAL_LIMIT_SECONDS: (f64, f64) = (8.0, 40.0);
const STATE_BYTES_PER_SECOND: f64 = 400_000.0;
const SAVED_POINT_COUNT: usize = 6;

/// States are due at the multiples of the interval on the job's clock. So a new combiner adds no state, and
/// combiners with lives shorter than the interval still publish.
fn compute_delay_seconds(job_seconds: f64, byte_count: usize) -> f64 {
    let (min_seconds, max_seconds) = INTERVAL_LIMIT_SECONDS;
    let interval = max_seconds.max(byte_count as f64 / STATE_BYTES_PER_SECOND).round();
    if INTERVAL_AGE_SHARE * job_seconds < interval {
        return min_seconds.max(INTERVAL_AGE_SHARE * job_seconds);
    }
    // The job's clock lags, and may not have reached the multiple of the previous state.
    min_seconds + interval - (job_seconds + min_seconds) % interval
}

impl Combiner {
    /// Returns the time for the successor of a state with `byte_count`.
    pub(super) fn plan_publication(&self, now: Instant, byte_count: usize) -> Instant {
        let job_seconds = self.job.get_assignment().job_age_seconds.into();
        now + Duration::from_secs_f64(compute_delay_seconds(job_seconds, byte_count))
    }

    /// Takes the bound of the evaluation if it is the best so far.
    pub(super) fn update_bound(&mut self) {
        let limit = CertifiedBound::from_remote_bound(self.bundle.structure.cuts.objective_limit);
        let bound = self
            .bounding
            .evaluation
            .compute_bound(&self.bundle.structure.problem)
            .min(limit)
            .get_value();
        if bound > self.bounding.best_bound.get_value() {
            self.budget.record_gain(bound - self.bounding.best_bound.get_value(), self.get_gap());
            self.has_raised_bound |=
                bound > self.get_job_bound() + SIGNIFICANT_FRACTION * self.get_gap();
            self.bounding.best_bound = bound.into();
            let terms = CertificateTerms {
                partition: self.encoded_partition.clone(),
                evaluation: self.bounding.evaluation.copy_for_certificate(self.job.is_audited()),
            };
            (self.certificate, self.is_certificate_offered) = (Some(terms.into()), false);
        }
    }

    pub(super) fn offer_bound(&mut self, context: &dyn TaskContext) {
        if !std::mem::replace(&mut self.is_certificate_offered, true)
            && let Some(terms) = self.certificate.clone()
        {
            let structure = self.bundle.structure.clone();
            let encode = move || {
                (
                    terms.evaluation.compute_bound(&structure.problem).get_value(),
                    encode_certificate(&terms),
                )
            };
            context.offer_bound(BoundOffer::new(self.get_bound().get_value(), encode));
        }
        // An empty block proves only the limit of the cuts, which may exceed every attainable objective.
        if self.job.get_assignment().job_bound >= self.bundle.structure.cuts.objective_limit
            && !std::mem::replace(&mut self.is_conflict_reported, true)
        {
            context.report_conflict(self.get_bound());
        }
    }

    /// See [`shunter_task::Job::is_state_requested`].
    pub fn is_state_requested(&self) -> bool {
        self.has_unpublished_results && self.job.is_state_requested(TaskKind::Decompose)
    }

    pub(super) fn publish_state_if_due(&mut self) {
        let started_at = Instant::now();
        let is_due = self
            .next_publication_at
            .is_none_or(|due_at| self.has_unpublished_results && started_at >= due_at);
        if !is_due && !self.is_state_requested() {
            return;
        }
        let bundle = &self.bundle;
        let list_points = |block: usize| -> Vec<Bytes> {
            bundle.pools[block].list_best_points(&bundle.get_block_centre(block), SAVED_POINT_COUNT)
        };
        let snapshot = Snapshot {
            centre: bundle.centre.clone(),
            points: (0..bundle.pools.len()).map(list_points).collect(),
            pricing: self.pricing.state.clone(),
            bounding: self.bounding.clone(),
            budget: self.budget.clone(),
        };
        let (bound, payload) = (
            self.bounding.best_bound.get_value(),
            encode_state(&self.encoded_partition, &snapshot, self.certificate.as_deref()),
        );
        tracing::debug!(byte_count = payload.len(), bound, "decomposition state");
        self.next_publication_at = Some(self.plan_publication(started_at, payload.len()));
        self.has_unpublished_results = false;
        self.job.publish_state(TaskKind::Decompose, bound, payload);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn states_become_rarer_with_the_age_and_are_due_at_one_time_for_all_combiners() {
        let compute_due_seconds =
            |seconds: f64, byte_count| seconds + compute_delay_seconds(seconds, byte_count);
        assert_eq!([0.0, 200.0].map(|seconds| compute_due_seconds(seconds, 1000)), [8.0, 220.0]);
        assert_eq!(
            [999.0, 1000.0, 1030.0].map(|seconds| compute_due_seconds(seconds, 1000)),
            [1040.0; 3]
        );
        assert_eq!(compute_due_seconds(2000.0, 40_000_000), 2100.0);
    }
}
