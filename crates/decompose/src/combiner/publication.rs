//! What the combiner gives to the job: its bound and its state.

use std::time::{Duration, Instant};

use bytes::Bytes;
use shunter_relax::CertifiedBound;
use shunter_task::{TaskContext, TaskKind};

use super::{Combiner, PAUSE_FACTOR, planning::SIGNIFICANT_FRACTION};
use crate::snapshot::{Snapshot, encode_section, encode_state};

const PUBLICATION_INTERVAL: Duration = Duration::from_secs(8);
/// Applies while the bound of an audited job waits for its certificate.
const CERTIFICATE_INTERVAL: Duration = Duration::from_millis(500);
const SAVED_POINT_COUNT: usize = 6;

impl Combiner {
    /// Takes the bound of the evaluation if it is the best so far.
    pub(super) fn update_bound(&mut self) {
        let limit = CertifiedBound::from_remote_bound(self.bundle.structure.cuts.objective_limit);
        let bound = self.bounding.evaluation.compute_bound().min(limit).get_value();
        if bound > self.bounding.best_bound {
            self.budget.record_gain(bound - self.bounding.best_bound, self.get_gap());
            self.has_raised_bound |=
                bound > self.get_job_bound() + SIGNIFICANT_FRACTION * self.get_gap();
            self.bounding.best_bound = bound;
            if self.is_audited() {
                self.certificate =
                    [self.encoded_partition.clone(), encode_section(&self.bounding.evaluation)];
            }
        }
    }

    pub(super) fn is_audited(&self) -> bool {
        self.job.get_audited_bound(TaskKind::Decompose).is_some()
    }

    /// Returns the best bound, or in an audited job the part of it that the committed state proves.
    fn get_reportable_bound(&self) -> f64 {
        let audited_bound = self.job.get_audited_bound(TaskKind::Decompose);
        audited_bound.unwrap_or(f64::INFINITY).min(self.bounding.best_bound)
    }

    pub(super) fn has_unreported_bound(&self) -> bool {
        self.reported_bound < self.bounding.best_bound
    }

    pub(super) fn report_bound(&mut self, context: &dyn TaskContext) {
        self.reported_bound = self.reported_bound.max(self.get_reportable_bound());
        let bound = CertifiedBound::from_remote_bound(self.reported_bound);
        if bound > self.raised_bound {
            self.raised_bound = bound;
            context.raise_bound(bound);
        }
    }

    pub(super) fn publish_state_if_due(&mut self) {
        let started_at = Instant::now();
        let is_due = self.publication.is_none_or(|(published_at, duration)| {
            let age = started_at - published_at;
            (self.has_unpublished_results && age >= PUBLICATION_INTERVAL)
                || (self.has_unreported_bound()
                    && age >= CERTIFICATE_INTERVAL.max(PAUSE_FACTOR * duration))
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
            self.bounding.best_bound,
            encode_state(&self.encoded_partition, &snapshot, &self.certificate),
        );
        tracing::debug!(byte_count = payload.len(), bound, "decomposition state");
        self.job.publish_state(TaskKind::Decompose, bound, payload);
        (self.has_unpublished_results, self.publication) =
            (false, Some((started_at, started_at.elapsed())));
    }
}
