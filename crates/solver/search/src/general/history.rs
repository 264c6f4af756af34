//! The pool's branching statistics in the columns of one formulation, and the scores from them.

use std::sync::Arc;

use shunter_tree::Side;

use super::sums::{SumLayout, SumSet};
use crate::{
    pseudocosts::{Estimate, Pseudocosts},
    relaxation::{Fractional, Relaxation},
    restriction::Restriction,
    root::RootModel,
};

/// Under a big-M row a tiny move gains as much as a large one, which would inflate the unit gain.
const MIN_DISTANCE: f64 = 0.05;

/// A branch on a sum fixes fewer columns, and its children take more pivots, so its gains count for less.
const SUM_GAIN_FACTOR: f64 = 0.85;

#[derive(Clone)]
pub(super) struct History {
    pseudocosts: Arc<Pseudocosts>,
    pub columns: Arc<Restriction>,
    pub sums: Arc<SumLayout>,
}

/// What the statistics say about branching on one fractional column.
pub(super) struct Forecast {
    estimates: [Estimate; 2],
    overall: Estimate,
    mean_gain: f64,
    gain_factor: f64,
    /// The expected objective gain, by [`Side`].
    pub gains: [f64; 2],
}

/// What the scores of one node's candidates have in common.
#[derive(Clone, Copy, Default)]
pub(super) struct ScoreWeights {
    /// The mean conflict activity of the candidates.
    pub mean_activity: f64,
    pub conflict_weight: f64,
    /// Multiplies the weight of everything but the objective gain.
    pub secondary_factor: f64,
}

impl History {
    pub fn new(pseudocosts: Arc<Pseudocosts>, root: &RootModel) -> Self {
        Self { pseudocosts, columns: root.columns.clone(), sums: SumSet::empty(root).layout }
    }

    #[inline]
    fn get_record_column(&self, column: usize) -> usize {
        match column.checked_sub(self.sums.root_column_count) {
            Some(index) => self.pseudocosts.get_sum_column(self.sums.ids[index]),
            None => self.columns.get_full_column(column),
        }
    }

    #[inline]
    pub fn is_sum(&self, column: usize) -> bool {
        column >= self.sums.root_column_count
    }

    /// Returns the change of the objective for which mobilities are estimated: that of a few branches.
    pub fn choose_objective_step(&self, relaxation: &Relaxation, threshold: f64) -> f64 {
        let objective = relaxation.lp.get_objective_value();
        let gap = (threshold - objective).min(0.01 * (1.0 + objective.abs()));
        let gain = self.pseudocosts.get_mean_gain();
        if gain > 0.0 { gain } else { 0.1 * gap.max(1e-9) }
    }

    pub fn record_gain(&self, fractional: Fractional, side: Side, gain: f64) {
        let column = self.get_record_column(fractional.column);
        self.pseudocosts.record_gain(
            column,
            side,
            gain,
            fractional.get_distance(side).max(MIN_DISTANCE),
        );
    }

    pub fn record_inferences(&self, column: usize, side: Side, inference_count: usize) {
        self.pseudocosts.record_inferences(self.get_record_column(column), side, inference_count);
    }

    pub fn record_outcome(&self, column: usize, side: Side, is_pruned: bool) {
        self.pseudocosts.record_outcome(self.get_record_column(column), side, is_pruned);
    }

    pub fn get_overall_estimate(&self) -> Estimate {
        self.pseudocosts.get_overall_estimate()
    }

    #[inline]
    pub fn get_forecast(&self, fractional: Fractional, overall: Estimate) -> Forecast {
        let column = self.get_record_column(fractional.column);
        let estimates = Side::BOTH.map(|side| self.pseudocosts.get_estimate(column, side));
        let gains = Side::BOTH.map(|side| {
            let own = estimates[side as usize].unit_gain;
            let unit_gain = if own.sample_count > 0 { own } else { overall.unit_gain };
            f64::from(unit_gain.value) * fractional.get_distance(side).max(MIN_DISTANCE)
        });
        let gain_factor = if self.is_sum(fractional.column) { SUM_GAIN_FACTOR } else { 1.0 };
        Forecast {
            estimates,
            overall,
            mean_gain: self.pseudocosts.get_mean_gain(),
            gain_factor,
            gains,
        }
    }
}

impl Forecast {
    #[inline]
    pub fn get_sample_count(&self) -> u32 {
        self.estimates[0].unit_gain.sample_count.min(self.estimates[1].unit_gain.sample_count)
    }

    /// Averages the gains with those of a column whose unit gain is `factor` times the mean one.
    pub fn blend_gains(&mut self, fractional: Fractional, factor: f64) {
        if self.mean_gain == 0.0 {
            (self.mean_gain, self.overall.unit_gain.value) = (1.0, 1.0);
        }
        for side in Side::BOTH {
            let distance = fractional.get_distance(side).max(MIN_DISTANCE);
            let estimate = factor * f64::from(self.overall.unit_gain.value) * distance;
            let (gain, own) =
                (&mut self.gains[side as usize], self.estimates[side as usize].unit_gain);
            *gain = if own.sample_count > 0 { (*gain * estimate).sqrt() } else { estimate };
        }
    }

    /// The product of the gains decides. Conflicts, inferences and prune rates order the columns of a
    /// degenerate LP, whose gains are all zero.
    #[inline]
    pub fn compute_score(&self, activities: [f64; 2], weights: ScoreWeights) -> f64 {
        let combine = |down: f64, up: f64, mean: f64, floor: f64| {
            let floor = (floor * mean).max(1e-9);
            let product = down.max(floor) * up.max(floor);
            product / (product + (mean * mean).max(1e-12))
        };
        let Self { estimates: [down, up], overall, mean_gain, gain_factor, gains } = self;
        let secondary =
            combine(down.inference_count, up.inference_count, overall.inference_count, 0.1)
                + combine(down.prune_rate, up.prune_rate, overall.prune_rate, 0.1);
        let conflicts = combine(activities[0], activities[1], weights.mean_activity + 1e-3, 0.1);
        combine(gain_factor * gains[0], gain_factor * gains[1], 2.0 * mean_gain, 1e-3)
            + weights.secondary_factor * (weights.conflict_weight * conflicts + 1e-4 * secondary)
    }

    /// Prefers the cheaper child, and the up child if it fixes more columns.
    pub fn choose_first_side(&self) -> Side {
        let [down, up] = self.gains.map(|gain| gain + 1e-9);
        let [down_inferences, up_inferences] =
            self.estimates.map(|estimate| estimate.inference_count + 1.0);
        if down * up_inferences < up * down_inferences.min(up_inferences) {
            Side::Down
        } else {
            Side::Up
        }
    }
}
