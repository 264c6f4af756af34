//! A long row, such as a fleet limit, whose price follows its expected activity.

use bytemuck::{cast_slice, cast_slice_mut};

use super::{FactorState, Sweep, Term, Workspace};
use crate::structure::{Lists, RowCost};

/// Limits the error of the controller, in bits for a typical term.
const MAX_ERROR: f64 = 1.0;
const INTEGRAL_GAIN: f64 = 0.6;
/// At 15, the fleets of a full-size model oscillate.
const PROPORTIONAL_GAIN: f64 = 4.0;
/// Of the moving average. The stocks react within one sweep, so without it the price alternates.
const ACTIVITY_WEIGHT: f64 = 0.3;
/// The price of a typical term stays within this share of the cost of a conflict from its dual. A margin
/// can be out of reach, and a higher price would then buy conflicts.
const MAX_PREMIUM: f64 = 0.45;
const BOOST_GROWTH: f64 = 1.05;
const MAX_BOOST: f64 = 5.0;
/// Both in multiples of the square root of the number of typical terms in use.
const MARGIN: f64 = 0.2;
const MIN_VARIANCE: f64 = 2.2;

pub struct Price {
    /// By term and slot.
    activities: Lists<f32>,
    cost: RowCost,
    /// The price that the costs of the tuples include.
    pub initial_price: f64,
    /// The activity of a typical term.
    unit: f64,
    /// Whether the row counts stocks.
    is_fleet: bool,
}

impl Price {
    pub fn new(terms: &[Term], cost: RowCost, dual: f64, is_fleet: bool) -> Self {
        let (mut activities, mut total, mut count) = (Lists::default(), 0.0, 0.0);
        for term in terms {
            activities.push_list(term.activities.iter().map(|&activity| activity as f32));
            let unit =
                term.activities.iter().map(|activity| activity.abs()).fold(f64::MAX, f64::min);
            let usage = term.relaxed_activity.abs() / unit + 1e-6;
            (total, count) = (total + usage * unit, count + usage);
        }
        Self { activities, cost, initial_price: -dual, unit: total / count, is_fleet }
    }

    /// Returns what a vehicle costs beyond its dual. The price of a row that is no fleet can rise without
    /// end for a margin that is out of reach, and must not raise the cost of a conflict.
    pub fn get_premium(&self, state: &FactorState) -> f64 {
        f64::from(self.is_fleet) * (state.price.abs() - self.initial_price.abs()) * self.unit
    }

    pub fn estimate_work(&self) -> usize {
        3 * (self.activities.items.len() + self.cost.count_pieces())
    }

    /// Reads the marginals of the slots from the multipliers, and writes their costs to the marginals.
    /// A fleet reacts through the whole week and so with a delay, which takes a proportional part.
    #[inline(always)]
    pub fn update_price(&self, sweep: &Sweep, state: &mut FactorState, workspace: &mut Workspace) {
        let (mut mean, mut usage, mut variance) = (0.0, 0.0, 0.0);
        let mut marginals = cast_slice::<_, f32>(&state.multipliers).iter();
        for activities in self.activities.iterate_lists() {
            let (mut first_moment, mut second_moment) = (0.0, 0.0);
            for (activity, marginal) in activities.iter().zip(marginals.by_ref()) {
                let marginal = marginal.max(0.0);
                first_moment += marginal * activity;
                second_moment += marginal * activity * activity;
            }
            mean += f64::from(first_moment);
            usage += f64::from(first_moment.abs());
            variance += f64::from((second_moment - first_moment * first_moment).max(0.0));
        }
        let is_first_sweep = state.boost == 0.0;
        state.activity +=
            (mean - state.activity) * if is_first_sweep { 1.0 } else { ACTIVITY_WEIGHT };
        let (mean, spread) = (state.activity, (usage / self.unit).max(1.0).sqrt());
        let (temperature, integral) = (f64::from(sweep.temperature), state.price);
        let step = temperature / (MIN_VARIANCE * spread * self.unit * self.unit).max(variance);
        let margin = (MARGIN * spread * self.unit + sweep.reserve * usage)
            .min(0.5 * (self.cost.upper - self.cost.lower));
        let limit = MAX_ERROR * temperature / self.unit;

        // A margin keeps the activity away from the sides, which the last conflicts would exceed.
        let compute_change = |gain: f64| {
            let step = gain * step;
            (self.cost.update_price(integral, step, mean) - integral)
                .max(step * (mean + margin - self.cost.upper))
                .min(step * (mean - margin - self.cost.lower))
                .max(-gain * limit)
                .min(gain * limit)
        };
        let error = compute_change(PROPORTIONAL_GAIN);
        // The dual of a weak relaxation can be far off, so the gain grows while the error keeps its sign.
        state.boost = match error * state.boost > 0.0 {
            true => (state.boost * BOOST_GROWTH).clamp(-MAX_BOOST, MAX_BOOST),
            false => error.signum(),
        };
        let max_premium = MAX_PREMIUM * f64::from(sweep.max_belief) * temperature / self.unit;
        state.price = (integral
            + compute_change(INTEGRAL_GAIN * sweep.price_gain * state.boost.abs()))
        .max(self.initial_price - max_premium)
        .min(self.initial_price + max_premium);
        let price = ((integral + error - self.initial_price) / temperature) as f32;
        for (cost, activity) in cast_slice_mut::<_, f32>(&mut workspace.marginals)
            .iter_mut()
            .zip(&self.activities.items)
        {
            *cost = price * activity;
        }
    }
}
