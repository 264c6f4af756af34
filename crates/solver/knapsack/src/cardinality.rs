//! Lagrangian bounds for the two sides of a split on the number of packed items.
//!
//! The linear relaxation packs a fractional number of items. If profits are affine in the weights,
//! nearly all of its gap comes from that fraction.

use shunter_relax::get_rounding_error_factor;

use crate::{
    instance::{Flip, Instance},
    states::State,
};

const BISECTION_STEP_COUNT: usize = 56;

/// Bounds the profit of the completions of a state on one side of the split.
#[derive(Clone, Copy, Debug)]
pub struct CardinalityBound {
    weight_multiplier: f64,
    count_multiplier: f64,
    /// The terms of the capacity and the count, the gains of the undecided flips, and a margin.
    constant: f64,
}

impl CardinalityBound {
    const INFEASIBLE: Self =
        Self { weight_multiplier: 0.0, count_multiplier: 0.0, constant: f64::NEG_INFINITY };

    /// Holds for every state, with no information.
    pub const TRIVIAL: Self = Self { constant: f64::INFINITY, ..Self::INFEASIBLE };

    /// Returns the bounds for at most as many items as the greedy solution has, and for more.
    pub fn compute_pair(instance: &Instance) -> [Self; 2] {
        [false, true].map(|is_above| Self::compute(instance, is_above))
    }

    fn compute(instance: &Instance, is_above: bool) -> Self {
        let item_count = instance.break_index + usize::from(is_above);
        let mut weights: Vec<f64> = instance.items.iter().map(|item| item.weight).collect();
        weights.sort_unstable_by(f64::total_cmp);
        if item_count > weights.len()
            || weights[..item_count].iter().sum::<f64>() > instance.capacity
        {
            return Self::INFEASIBLE;
        }
        let mut scratch = Vec::new();
        let mut evaluate =
            |multiplier| select_items(instance, multiplier, item_count, is_above, &mut scratch);
        let (mut low, mut high) = (0.0, instance.multiplier);
        while evaluate(high).1 > instance.capacity && high < 1e6 * instance.multiplier {
            (low, high) = (high, 4.0 * high);
        }
        for _ in 0..BISECTION_STEP_COUNT {
            let middle = 0.5 * (low + high);
            *(if evaluate(middle).1 > instance.capacity { &mut low } else { &mut high }) = middle;
        }
        let mut bound =
            Self { weight_multiplier: high, count_multiplier: evaluate(high).0, constant: 0.0 };
        let gain: f64 = (0..instance.items.len())
            .map(|index| bound.get_gain(instance.get_flip(index)).max(0.0))
            .sum();
        let length = instance.items.len();
        // The gains are summed here, and subtracted again as the flips are decided.
        let margin = 2.0 * instance.get_margin(high)
            + get_rounding_error_factor(8) * length as f64 * bound.count_multiplier.abs();
        let sides =
            high * instance.residual + bound.count_multiplier * f64::from(u8::from(is_above));
        let magnitude = gain + sides.abs() + margin;
        bound.constant = sides + gain + margin + get_rounding_error_factor(2 * length) * magnitude;
        bound
    }

    fn get_gain(&self, flip: Flip) -> f64 {
        flip.profit
            - self.weight_multiplier * flip.weight
            - self.count_multiplier * f64::from(flip.count)
    }

    /// Excludes `flip` from the completions.
    pub fn decide_flip(&mut self, flip: Flip) {
        self.constant -= self.get_gain(flip).max(0.0);
    }

    #[inline]
    pub fn bound_profit(&self, state: &State) -> f64 {
        state.profit
            - self.weight_multiplier * state.weight
            - self.count_multiplier * f64::from(state.count)
            + self.constant
    }
}

/// Returns the best count multiplier for `weight_multiplier`, and the weight of the items that the
/// Lagrangian then packs.
fn select_items(
    instance: &Instance,
    weight_multiplier: f64,
    item_count: usize,
    is_above: bool,
    gains: &mut Vec<(f64, f64)>,
) -> (f64, f64) {
    gains.clear();
    gains.extend(
        instance
            .items
            .iter()
            .map(|item| (item.profit - weight_multiplier * item.weight, item.weight)),
    );
    let index = item_count.clamp(1, gains.len()) - 1;
    let marginal_gain = gains.select_nth_unstable_by(index, |a, b| b.0.total_cmp(&a.0)).1.0;
    if (marginal_gain < 0.0) == is_above {
        return (marginal_gain, gains[..item_count].iter().map(|gain| gain.1).sum());
    }
    // The count is not binding.
    (0.0, gains.iter().filter(|gain| gain.0 > 0.0).map(|gain| gain.1).sum())
}
