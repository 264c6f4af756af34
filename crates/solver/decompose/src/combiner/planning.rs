//! The combiner's decisions: its rating, and when the multipliers, the cuts or the blocks are replaced.

use std::{sync::Arc, time::Duration};

use shunter_clock::Instant;
use shunter_task::RootRelaxation;

use super::{
    Combiner,
    cutting::CutState,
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
/// A pass takes new cuts if they add this fraction of what the multipliers add.
const RENEWAL_FRACTION: f64 = 0.3;
/// Blocks count as hard if this fraction of their size is open.
const HARD_FRACTION: f64 = 0.4;
/// A block with this many times its part of the job's gap keeps its multipliers, and so its tree.
const FROZEN_GAP_FACTOR: f64 = 3.0;
/// Further threads hardly shorten a pass or a round of pricing.
const USEFUL_THREADS_PER_BLOCK: f64 = 0.8;
/// The root is mature after this many rounds of cuts, or when a round takes longer than the timeout.
const MIN_CUT_ROUND_COUNT: usize = 14;
const CUT_ROUND_TIMEOUT: Duration = Duration::from_secs(60);

impl Combiner {
    /// Pricing from poor points is slow, so it precedes the first pass only if the sample is too weak.
    pub(super) fn is_pricing_useful(&self) -> bool {
        let Estimates { is_tractable, result_fraction, .. } = self.estimates;
        if result_fraction < 1.0
            || self.are_cuts_pending()
            || (self.are_blocks_hard() && self.bounding.is_sampling())
        {
            return false;
        }
        !self.bounding.is_sampling() || is_tractable
    }

    /// Returns by how much further pricing and a new evaluation are expected to raise the bound.
    pub(super) fn forecast_multiplier_gain(&self) -> f64 {
        self.estimates.multiplier_gain + FORECAST_ROUND_COUNT * self.pricing.state.round_gain
    }

    pub(super) fn are_blocks_hard(&self) -> bool {
        self.estimates.open_fraction > HARD_FRACTION || self.bundle.structure.cuts.pass_count > 0
    }

    /// Returns whether the root is in its first rounds of cuts, and advancing.
    fn is_root_early(&self, now: Instant) -> bool {
        self.cut_round.0 < MIN_CUT_ROUND_COUNT
            && now < self.cut_round.1 + CUT_ROUND_TIMEOUT
            && !self.is_tree_preferred()
    }

    fn is_sample_above(&self, other_bound: f64) -> bool {
        let Estimates { bound, multiplier_gain, .. } = self.estimates;
        let lead = bound + multiplier_gain - other_bound;
        self.bounding.is_sampling() && lead > SIGNIFICANT_FRACTION * self.get_gap()
    }

    fn rate_bound(&self) -> Rating {
        let (gap, job_bound) = (self.get_gap(), self.get_job_bound());
        let tree_gain = if self.estimates.is_tractable { TREE_GAIN_FRACTION * gap } else { 0.0 };
        let forecast = self.estimates.bound + self.forecast_multiplier_gain() + tree_gain;
        let own_bound = self.bounding.best_bound.get_value().max(self.inherited_bound);
        // Without links, the trees of the blocks end at the optimum, even if another bound is ahead now.
        let is_exact = self.bundle.centre.is_empty() && self.estimates.is_tractable;
        if self.has_raised_bound && own_bound >= job_bound - SIGNIFICANT_FRACTION * gap {
            Rating::Strongest
        } else if is_exact || self.is_sample_above(job_bound) || self.is_renewal_above(job_bound) {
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
        let thread_seconds = elapsed.as_secs_f64() * self.get_thread_count() as f64;
        self.bounding.elapsed_thread_seconds += thread_seconds;
        self.bounding.seconds_since_cuts += thread_seconds
            .min(elapsed.as_secs_f64() * USEFUL_THREADS_PER_BLOCK * self.bundle.pools.len() as f64);
        let (pricing, evaluation) = (&mut self.pricing, &mut self.bounding.evaluation);
        self.dispatcher.expire_leases(now, |purpose| match purpose {
            Purpose::Pricing { round_count, .. } => pricing.finish_task(*round_count),
            Purpose::Proof(target) => evaluation.release_target(target),
            Purpose::Cuts { block } => {
                if let CutState::Separating(pass) = &mut self.cut_state {
                    pass.release_block(*block);
                }
            }
            _ => {}
        });
        let (gap, job_bound, relaxation) =
            (self.get_gap(), self.get_job_bound(), self.job.get_relaxation());
        let lp_values = self.lp_values.as_deref().or(relaxation.as_ref().map(|root| &*root.values));
        self.estimates = self.bounding.compute_estimates(&self.bundle, lp_values);
        let (estimates, rating) = (self.estimates, self.rate_bound());
        let is_pass_complete = estimates.result_fraction == 1.0;

        let objective = self.improvement.get_objective();
        tracing::trace!(?estimates, job_bound, ?rating, objective, "plan");
        if self.are_cuts_pending() {
            self.is_waiting_for_root = false;
            return;
        }
        if is_pass_complete && !self.bounding.is_sampling() {
            let proofs = self.bounding.evaluation.proofs.iter();
            let max_gap = FROZEN_GAP_FACTOR * gap / proofs.len() as f64;
            self.pricing.freeze_blocks(
                &self.bundle.structure,
                proofs.map(|proof| proof.get_gap() > max_gap),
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
        if is_pass_complete && self.bounding.take_completion() {
            self.pricing.finish_step(&mut self.bundle, &self.bounding.evaluation.multipliers);
            return;
        }
        // A sample of all blocks raises the job's bound itself.
        let has_raised_job_bound = rating == Rating::Strongest
            && self.bounding.is_sampling()
            && self
                .bounding
                .evaluation
                .compute_bound(&self.bundle.structure.problem)
                .reaches(self.bounding.best_bound.get_value());
        let is_sample_passed = has_raised_job_bound
            || (rating == Rating::SampleStronger && self.bounding.is_sampling())
            || self.is_sample_above(job_bound);
        let is_beside_tree = self.bounding.is_sampling()
            && estimates.result_fraction >= 0.5
            && self.is_tree_preferred();
        if (is_pass_complete || is_sample_passed || is_beside_tree) && !is_root_ready {
            self.budget.set_rating(rating, estimates.pass_seconds);
        }
        let is_renewal_due = |root: &RootRelaxation| {
            (is_root_ready
                || (is_pass_complete && !is_sample_passed && self.has_root_advanced(root)))
                && self.budget.get_task_limit(1) > 0
        };
        if let Some(root) = relaxation.filter(|root| is_renewal_due(root)) {
            self.renew_structure(&root, self.forecast_renewal_gain(&root), 0);
        } else if is_duality_gap_left
            && self.budget.is_promising()
            && let Some(bundle) = merge_blocks(&self.bundle)
        {
            self.replace_bundle(bundle, false);
        } else if is_sample_passed
            || self.bounding.is_evaluation_due(&estimates, gap, &self.pricing)
        {
            tracing::debug!(?estimates, job_bound, "new evaluation");
            self.pricing.start_step(&self.bundle);
            self.bounding.start_evaluation(&self.bundle);
            self.estimates.result_fraction = 0.0;
        }
        let evaluation = &self.bounding.evaluation;
        cancel_tasks(
            &self.job,
            &mut self.dispatcher,
            |purpose| matches!(purpose, Purpose::Proof(target) if !evaluation.is_open(target)),
        );
    }

    /// A sample can fail only because of the duals of an early root. Returns whether the root is ready
    /// for another sample.
    fn update_waiting(&mut self, relaxation: Option<&RootRelaxation>, now: Instant) -> bool {
        let round_count = relaxation.map_or(0, |relaxation| relaxation.round_count);
        if round_count != self.cut_round.0 {
            self.cut_round = (round_count, now);
        }
        let Estimates { result_fraction, .. } = self.estimates;
        let used_count = self.bundle.structure.cuts.round_count;
        let required_count = if !self.bounding.is_sampling() || used_count >= MIN_CUT_ROUND_COUNT {
            0
        } else if result_fraction == 1.0 && self.rate_bound() < Rating::SampleStronger {
            3 * used_count + 1
        } else {
            0
        };
        self.is_waiting_for_root = round_count < required_count && self.is_root_early(now);
        required_count > 0 && round_count >= required_count
    }

    /// Returns what a pass with the cuts and duals of `root` is expected to add to the evaluation. The
    /// lead of a pass over its root falls about as the reciprocal of the root's rounds.
    fn forecast_renewal_gain(&self, root: &RootRelaxation) -> f64 {
        let used = &self.bundle.structure.cuts;
        if self.bundle.centre.is_empty()
            || root.round_count <= used.round_count
            || root.bound <= used.root_bound
        {
            return 0.0;
        }
        let lead = (self.estimates.bound - used.root_bound).clamp(0.0, f64::MAX);
        let factor = (used.round_count as f64 - 0.5).max(0.0) / (root.round_count as f64 - 0.5);
        (root.bound + factor * lead - self.estimates.bound.max(used.root_bound)).max(0.0)
    }

    /// Returns whether a pass that led its own root would exceed `other_bound` with the current root.
    fn is_renewal_above(&self, other_bound: f64) -> bool {
        let (bound, margin) = (self.estimates.bound, SIGNIFICANT_FRACTION * self.get_gap());
        let used = &self.bundle.structure.cuts;
        let is_above = |root: Arc<RootRelaxation>| {
            bound + self.forecast_renewal_gain(&root) > other_bound + margin
        };
        (!self.bounding.is_sampling() || used.round_count >= MIN_CUT_ROUND_COUNT)
            && bound > used.root_bound
            && self.job.get_relaxation().is_some_and(is_above)
    }

    fn has_root_advanced(&self, root: &RootRelaxation) -> bool {
        let limit = self.bundle.structure.cuts.objective_limit;
        if self.bounding.best_bound.get_value() >= limit {
            return self.adopted_objective.is_finite() && self.adopted_objective > limit;
        }
        let (gain, multiplier_gain) =
            (self.forecast_renewal_gain(root), self.estimates.multiplier_gain);
        if self.bounding.is_sampling() {
            return gain > MERGE_FRACTION * self.get_gap();
        }
        gain > RENEWAL_FRACTION * multiplier_gain
            && gain > SIGNIFICANT_FRACTION * self.get_gap()
            && self.bounding.is_pass_worthwhile(gain + multiplier_gain, self.get_gap())
    }

    /// Takes the cuts of `root`. Its duals and the centre are weighted by what each has gained.
    pub(super) fn renew_structure(&mut self, root: &RootRelaxation, gain: f64, pass_count: usize) {
        let Structure { problem, partition, .. } = &*self.bundle.structure;
        let pricing_gain = self
            .bounding
            .initial_bound
            .map_or(0.0, |bound| (self.estimates.bound - bound).max(0.0));
        let pricing_gain = pricing_gain + 0.5 * self.estimates.multiplier_gain;
        let weight = pricing_gain / (gain + pricing_gain);
        let previous = (weight > 0.0).then_some((&self.bundle, weight));
        let bundle = Bundle::from_relaxation(
            problem,
            partition.clone(),
            Some(root),
            self.job.get_incumbent(),
            previous,
            pass_count,
        );
        tracing::debug!(gain, pricing_gain, "new structure");
        let is_ahead = pass_count > 0 && root.bound > self.get_job_bound();
        let needs_sample = self.bounding.is_sampling() && !is_ahead;
        self.replace_bundle(bundle, needs_sample || !self.budget.is_promising());
        (self.bounding.initial_bound, self.bounding.seconds_since_cuts) = (None, 0.0);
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
        let successor = Self::from_parts(
            self.job.clone(),
            bundle,
            self.pricing.state.clone(),
            bounding,
            self.budget.clone(),
            self.sequence_number,
        );
        let previous = std::mem::replace(self, successor);
        (self.cut_round, self.inherited_bound) = (previous.cut_round, previous.inherited_bound);
        self.improvement.inherit_methods(previous.improvement);
        (self.certificate, self.is_certificate_offered) =
            (previous.certificate, previous.is_certificate_offered);
        assembly.into_iter().for_each(|assembly| _ = self.improvement.offer_assembly(assembly));
    }
}
