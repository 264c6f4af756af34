//! The combiner's decisions: its rating, and when the multipliers, the cuts or the blocks are replaced.

use std::time::{Duration, Instant};

use shunter_task::RootRelaxation;

use super::{
    Combiner,
    tasks::{Purpose, cancel_tasks},
};
use crate::{
    assembly::Assembly,
    bounding::{Bounding, Estimates},
    budget::Rating,
    bundle::Bundle,
    merging::merge_blocks,
    structure::Structure,
};

/// The forecast expects block trees to close this fraction of the gap.
const TREE_GAIN_FRACTION: f64 = 0.25;
/// It extrapolates the gain of pricing over this many rounds.
const FORECAST_ROUND_COUNT: f64 = 10.0;
/// Two bounds differ significantly if by this fraction of the gap.
pub(super) const SIGNIFICANT_FRACTION: f64 = 0.02;
/// Blocks are merged once trees and multipliers can close less than this fraction of the gap.
const MERGE_FRACTION: f64 = 0.2;
/// Blocks count as easy if this fraction of their size is closed.
const EASY_FRACTION: f64 = 0.7;
/// Hard blocks wait for this many rounds of root cuts, unless a round takes longer than the timeout.
const MIN_CUT_ROUND_COUNT: usize = 12;
const CUT_ROUND_TIMEOUT: Duration = Duration::from_secs(60);

impl Combiner {
    /// Pricing from poor points is slow, so it precedes the first pass only if the sample is too weak.
    pub(super) fn is_pricing_useful(&self) -> bool {
        let Estimates { is_tractable, result_fraction, .. } = self.estimates;
        if self.are_blocks_hard()
            && (self.bounding.is_sampling() || !self.pricing.has_frozen_blocks())
        {
            return false;
        }
        self.bounding.has_searched_blocks(&self.estimates)
            || (self.bounding.is_sampling() && is_tractable && result_fraction == 1.0)
    }

    /// Returns by how much further pricing and a new evaluation are expected to raise the bound.
    pub(super) fn forecast_multiplier_gain(&self) -> f64 {
        self.estimates.multiplier_gain + FORECAST_ROUND_COUNT * self.pricing.state.round_gain
    }

    pub(super) fn are_blocks_hard(&self) -> bool {
        self.estimates.closed_fraction < EASY_FRACTION * self.estimates.result_fraction
    }

    fn is_sample_above(&self, other_bound: f64) -> bool {
        let Estimates { bound, multiplier_gain, is_tractable, .. } = self.estimates;
        let lead = bound + multiplier_gain - other_bound;
        self.bounding.is_sampling() && is_tractable && lead > SIGNIFICANT_FRACTION * self.get_gap()
    }

    fn rate_bound(&self) -> Rating {
        let (gap, job_bound) = (self.get_gap(), self.get_job_bound());
        let tree_gain = if self.estimates.is_tractable { TREE_GAIN_FRACTION * gap } else { 0.0 };
        let forecast = self.estimates.bound + self.forecast_multiplier_gain() + tree_gain;
        if self.has_raised_bound
            && self.bounding.best_bound >= job_bound - SIGNIFICANT_FRACTION * gap
        {
            Rating::Strongest
        } else if self.is_sample_above(job_bound) {
            Rating::SampleStronger
        } else if forecast > job_bound + SIGNIFICANT_FRACTION * gap {
            Rating::ForecastStronger
        } else {
            Rating::Weaker
        }
    }

    pub(super) fn update_plan(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.planned_at, now);
        self.budget.record_elapsed_time(elapsed, self.get_thread_count());
        let (pricing, evaluation) = (&mut self.pricing, &mut self.bounding.evaluation);
        self.dispatcher.expire_leases(now, |purpose| match *purpose {
            Purpose::Pricing { round_count, .. } => pricing.finish_task(round_count),
            Purpose::Proof(target) => evaluation.release_part(target),
            _ => {}
        });
        let (gap, job_bound, relaxation) =
            (self.get_gap(), self.get_job_bound(), self.job.get_relaxation());
        self.estimates = self
            .bounding
            .compute_estimates(&self.bundle, relaxation.as_ref().map(|root| &*root.values));
        let (estimates, rating) = (self.estimates, self.rate_bound());
        let is_pass_complete = estimates.result_fraction == 1.0;

        let objective = self.improvement.get_objective();
        tracing::trace!(?estimates, job_bound, ?rating, objective, "plan");
        if is_pass_complete && !self.bounding.is_sampling() {
            // Hard blocks keep their multipliers, and so their trees.
            let are_blocks_hard = self.are_blocks_hard();
            let proofs = self.bounding.evaluation.proofs.iter();
            self.pricing.freeze_blocks(
                &self.bundle.structure,
                proofs.map(|proof| are_blocks_hard && !proof.is_closed_at_once()),
            );
        }
        self.pricing.check_convergence(&self.bundle, gap);
        let is_duality_gap_left = self.improvement.check_stagnation(gap)
            && is_pass_complete
            && !self.bounding.is_sampling()
            && estimates.open_gap + self.forecast_multiplier_gain() < MERGE_FRACTION * gap;
        let is_root_ready = self.update_waiting(relaxation.as_deref(), now);
        if self.is_waiting_for_root {
            return;
        }
        if is_pass_complete && let Some(anchor) = self.bounding.check_multipliers(&self.bundle) {
            self.bundle.centre = anchor;
            self.pricing.restart_with_shorter_steps();
        }
        let advanced =
            relaxation.filter(|relaxation| is_root_ready || self.has_root_advanced(relaxation));
        // A sample of all blocks raises the job's bound itself.
        let has_raised_job_bound = rating == Rating::Strongest
            && self.bounding.is_sampling()
            && self.bounding.evaluation.compute_bound().reaches(self.bounding.best_bound);
        let is_sample_passed =
            (has_raised_job_bound || self.is_sample_above(job_bound)) && advanced.is_none();
        let is_beside_tree = self.bounding.is_sampling()
            && estimates.result_fraction >= 0.5
            && self.job.get_assignment().has_tree;
        if (is_pass_complete || is_sample_passed || is_beside_tree) && !is_root_ready {
            self.budget.set_rating(rating, estimates.pass_seconds);
        }
        if let Some(relaxation) = advanced
            .filter(|_| (is_pass_complete || is_root_ready) && self.budget.get_task_limit(1) > 0)
        {
            let Structure { problem, partition, .. } = &*self.bundle.structure;
            let bundle = Bundle::from_relaxation(
                problem,
                partition.clone(),
                Some(&relaxation),
                self.job.get_incumbent(),
            );
            self.replace_bundle(bundle, true);
        } else if is_duality_gap_left
            && self.budget.is_promising()
            && let Some(bundle) = merge_blocks(&self.bundle)
        {
            self.replace_bundle(bundle, false);
        } else if is_sample_passed
            || self.bounding.is_evaluation_due(
                &estimates,
                gap,
                self.pricing.has_frozen_blocks(),
                self.pricing.is_converged,
            )
        {
            tracing::debug!(?estimates, job_bound, "new evaluation");
            self.bounding.start_evaluation(&self.bundle);
            self.estimates.result_fraction = 0.0;
        }
        let evaluation = &self.bounding.evaluation;
        cancel_tasks(
            &self.job,
            &mut self.dispatcher,
            |purpose| matches!(purpose, Purpose::Proof(target) if !evaluation.is_open(*target)),
        );
    }

    /// A pass over hard blocks at the duals of an early root would soon be overtaken, and a sample can
    /// fail only because of those duals. Returns whether the root is ready for another sample.
    fn update_waiting(&mut self, relaxation: Option<&RootRelaxation>, now: Instant) -> bool {
        let round_count = relaxation.map_or(0, |relaxation| relaxation.round_count);
        if round_count != self.cut_round.0 {
            self.cut_round = (round_count, now);
        }
        let Estimates { result_fraction, is_tractable, .. } = self.estimates;
        let used_count = self.bundle.structure.cuts.round_count;
        let required_count =
            if !self.bounding.is_sampling() || !is_tractable || used_count >= MIN_CUT_ROUND_COUNT {
                0
            } else if result_fraction >= 0.5 && self.are_blocks_hard() {
                MIN_CUT_ROUND_COUNT
            } else if result_fraction == 1.0 && self.rate_bound() < Rating::SampleStronger {
                3 * used_count + 1
            } else {
                0
            };
        self.is_waiting_for_root = round_count < required_count
            && now < self.cut_round.1 + CUT_ROUND_TIMEOUT
            && !self.job.get_assignment().has_tree;
        required_count > 0 && round_count >= required_count
    }

    /// Returns whether the cuts of `relaxation` would add more to hard blocks than their trees have.
    fn has_root_advanced(&self, relaxation: &RootRelaxation) -> bool {
        let root_bound = relaxation.bound;
        let lead = self.estimates.bound - root_bound;
        let limit = self.bundle.structure.cuts.objective_limit;
        if self.bounding.best_bound >= limit {
            return self.adopted_objective.is_finite() && self.adopted_objective > limit;
        }
        (self.are_blocks_hard() || lead + self.estimates.multiplier_gain < 0.0)
            && root_bound - self.bundle.structure.cuts.root_bound
                > (0.7 * lead).max(MERGE_FRACTION * self.get_gap())
            && (lead < 0.0 || !self.bundle.structure.links.is_empty())
    }

    fn replace_bundle(&mut self, mut bundle: Bundle, starts_with_sample: bool) {
        tracing::debug!(
            block_count = bundle.pools.len(),
            link_count = bundle.centre.len(),
            "new structure"
        );
        bundle.import_points(&self.bundle);
        cancel_tasks(&self.job, &mut self.dispatcher, |_| true);
        let values =
            self.improvement.best.as_ref().map(|best| best.collect_values(&self.bundle.structure));
        let assembly = values.and_then(|values| Assembly::from_values(&mut bundle, &values));
        let mut bounding = self.bounding.clone();
        if starts_with_sample {
            bounding = Bounding::new(&bundle, self.get_thread_count());
            bounding.best_bound = self.bounding.best_bound;
        } else {
            bounding.change_partition(&bundle);
        }
        *self = Self::from_parts(
            self.job.clone(),
            bundle,
            self.pricing.state.clone(),
            bounding,
            self.budget.clone(),
            self.sequence_number,
        );
        assembly.into_iter().for_each(|assembly| _ = self.improvement.offer_assembly(assembly));
    }
}
