//! What the combiner gives to the job: its bound and its state.

use std::time::Duration;

use bytes::Bytes;
use shunter_clock::Instant;
use shunter_relax::CertifiedBound;
use shunter_task::{BoundOffer, TaskContext, TaskKind};

use super::{Combiner, planning::SIGNIFICANT_FRACTION};
use crate::snapshot::{CertificateTerms, Snapshot, encode_certificate, encode_state};

const PUBLICATION_INTERVAL: Duration = Duration::from_secs(8);
const SAVED_POINT_COUNT: usize = 6;

impl Combiner {
    /// Takes the bound of the evaluation if it is the best so far.
    pub(super) fn update_bound(&mut self) {
        let limit = CertifiedBound::from_remote_bound(self.bundle.structure.cuts.objective_limit);
        let bound = self.bounding.evaluation.compute_bound().min(limit).get_value();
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
            let encode =
                move || (terms.evaluation.compute_bound().get_value(), encode_certificate(&terms));
            context.offer_bound(BoundOffer::new(self.get_bound().get_value(), encode));
        }
        // An empty block proves only the limit of the cuts, which may exceed every attainable objective.
        if self.job.get_assignment().job_bound >= self.bundle.structure.cuts.objective_limit
            && !std::mem::replace(&mut self.is_conflict_reported, true)
        {
            context.report_conflict(self.get_bound());
        }
    }

    pub(super) fn publish_state_if_due(&mut self) {
        let started_at = Instant::now();
        let is_due = self.published_at.is_none_or(|published_at| {
            self.has_unpublished_results && started_at - published_at >= PUBLICATION_INTERVAL
        });
        if !is_due {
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
        self.job.publish_state(TaskKind::Decompose, bound, payload);
        (self.has_unpublished_results, self.published_at) = (false, Some(started_at));
    }
}
