//! Dynamic programming from heavy to light items, pruned by [`Completion`] functions.
//!
//! This solves the knapsacks whose items form clusters of nearly equal weight and efficiency, where
//! the linear bound prunes nothing (journal/decisions/knapsack.md). Each pass looks only for solutions above
//! a guessed profit, and the guess falls until it meets the target.

use crate::{
    completion::Completion,
    instance::{Flip, Instance},
    states::{State, StateList},
    target::{Interruption, Target},
};

/// The levels into which the gap of a pass is divided.
const LEVEL_COUNT: f64 = 16.0;

const FIRST_STEP_LIMIT: usize = 1024;

/// Returns `Ok` once no solution reaches `target`.
pub fn solve_in_weight_order(
    instance: &Instance,
    target: &mut Target,
    state_limit: usize,
) -> Result<(), Interruption> {
    let (mut step_limit, max_step_limit) = (FIRST_STEP_LIMIT.min(state_limit), state_limit / 8);
    let (mut growth, mut previous_work) = (1.0, 0);
    let mut states = StateList::default();
    while !target.is_unreachable() {
        let distance = growth * (instance.get_profit_bound() - target.profit_bound) + 1.0;

        let mut pass =
            Pass::new(instance, (target.profit_bound - distance).ceil().max(target.profit));
        let is_coarsened = pass.compute_completions(step_limit, state_limit, target)?;
        // Finer completions are worth their time once the states cost more than they do.
        let can_refine = is_coarsened && step_limit < max_step_limit;
        let completion_work = step_limit * pass.flips.len();
        states.reset(state_limit, if can_refine { completion_work / 16 } else { usize::MAX });

        let result = pass.search_states(&mut states, target);
        if can_refine && result == Err(Interruption::StateLimit) {
            step_limit *= 4;
            refute_wide_gaps(instance, &mut states, target, step_limit, state_limit)?;
            // After a jump the optimum is near.
            growth = if pass.guess - target.profit_bound > 4.0 * pass.gap {
                0.25
            } else {
                growth.min(0.5)
            };
            continue;
        }
        result?;
        target.lower_profit_bound(pass.guess - 1.0);
        // While the states grow with the gap they grow steeply, and overshooting is expensive.
        let work = states.get_work();
        let is_flat = 100 * work < completion_work || 4 * work < 5 * previous_work;
        (growth, previous_work) = (if is_flat { 3.0 } else { 0.7 }, work);
    }
    Ok(())
}

/// A wide gap has wide steps, and so costs less than a narrow one. If the clusters cannot fill the
/// capacity, the completions alone refute such a gap.
fn refute_wide_gaps(
    instance: &Instance,
    states: &mut StateList,
    target: &mut Target,
    step_limit: usize,
    state_limit: usize,
) -> Result<(), Interruption> {
    const BISECTION_STEP_COUNT: usize = 2;
    let (mut high, mut has_refuted, mut bisection_count) =
        (instance.get_profit_bound() - target.profit, false, 0);
    while bisection_count < BISECTION_STEP_COUNT {
        let low = instance.get_profit_bound() - target.profit_bound;
        let gap = if has_refuted { 0.5 * (low + high) } else { 0.5 * high };
        bisection_count += usize::from(has_refuted);
        if gap < low + 2.0 {
            break;
        }
        let mut pass = Pass::new(instance, (instance.get_profit_bound() - gap).ceil());
        let is_coarsened = pass.compute_completions(step_limit, state_limit, target)?;
        states.reset(state_limit, step_limit / 4);
        match pass.search_states(states, target) {
            Ok(()) => {
                target.lower_profit_bound(pass.guess - 1.0);
                has_refuted = true;
            }
            Err(Interruption::StateLimit) if !is_coarsened => high = gap,
            Err(Interruption::StateLimit) => break,
            Err(interruption) => return Err(interruption),
        }
    }
    Ok(())
}

/// Finds the best solution, if its profit is at least `guess`.
struct Pass<'a> {
    instance: &'a Instance,
    guess: f64,
    /// The loss that such a solution can afford.
    gap: f64,
    /// By descending absolute weight.
    flips: Vec<Flip>,
    /// For some stages, the function of the flips after that stage.
    completions: Vec<Option<Completion>>,
}

impl<'a> Pass<'a> {
    fn new(instance: &'a Instance, guess: f64) -> Self {
        let gap = instance.get_profit_bound() - guess + instance.margin;
        let mut flips: Vec<Flip> = (0..instance.items.len())
            .map(|index| instance.get_flip(index))
            .filter(|&flip| instance.get_loss(flip) <= gap)
            .collect();
        flips.sort_by(|a, b| b.weight.abs().total_cmp(&a.weight.abs()));
        Self { instance, guess, gap, completions: vec![None; flips.len()], flips }
    }

    /// Returns the total weight of the flips that pack an item for a `sign` of 1, or remove one for
    /// -1.
    fn sum_weights(&self, sign: f64) -> f64 {
        self.flips.iter().map(|flip| (sign * flip.weight).max(0.0)).sum()
    }

    /// Returns the loss of `flip` in levels, rounded down.
    fn get_level(&self, flip: Flip) -> i64 {
        let magnitude = flip.profit.abs() + self.instance.multiplier * flip.weight.abs();
        let loss = (self.instance.get_loss(flip) - 4.0 * f64::EPSILON * magnitude).max(0.0);
        (loss / self.gap * LEVEL_COUNT * (1.0 - 1e-9)) as i64
    }

    /// Stores about `4 * state_limit` steps in all. Returns whether a function had to be coarsened
    /// to keep `step_limit`.
    fn compute_completions(
        &mut self,
        step_limit: usize,
        state_limit: usize,
        target: &mut Target,
    ) -> Result<bool, Interruption> {
        let Instance { residual, multiplier, capacity, .. } = *self.instance;
        let slack = (self.gap / multiplier).min(capacity) as i64 + 1;
        let (mut current, mut next) = (Completion::from_slack(slack), Completion::default());
        let (mut packable_weight, mut removable_weight) =
            (self.sum_weights(1.0), self.sum_weights(-1.0));
        let (mut width, mut credit) = (slack, 0);
        for (stage, &flip) in self.flips.iter().enumerate().rev() {
            // A function pays for its memory, which spreads the stored ones evenly over the stages.
            credit += 4 * state_limit / self.flips.len() + 1;
            if current.get_step_count() <= credit {
                credit -= current.get_step_count();
                self.completions[stage] = Some(current.clone());
            }
            packable_weight -= flip.weight.max(0.0);
            removable_weight -= (-flip.weight).max(0.0);
            let range =
                (residual - packable_weight) as i64..(residual + removable_weight) as i64 + 1;
            next.add_flip(
                &current,
                (flip.weight as i64, self.get_level(flip)),
                LEVEL_COUNT as i64,
                &range,
            );
            std::mem::swap(&mut current, &mut next);
            // A fictitious flip without loss only lowers the function, and merges its narrow steps.
            while current.get_step_count() > step_limit && width < range.end - range.start {
                next.add_flip(&current, (width, 0), LEVEL_COUNT as i64, &range);
                std::mem::swap(&mut current, &mut next);
                width *= 2;
            }
            target.poll_context()?;
        }
        Ok(width > slack)
    }

    fn search_states(
        &self,
        states: &mut StateList,
        target: &mut Target,
    ) -> Result<(), Interruption> {
        let Instance { residual, multiplier, margin, .. } = *self.instance;
        let level_loss = self.gap / LEVEL_COUNT;
        let mut removable_weight = self.sum_weights(-1.0);
        for (&flip, completion) in self.flips.iter().zip(&self.completions) {
            removable_weight -= (-flip.weight).max(0.0);
            let limit = self.guess.max(target.profit) - margin;
            let get_excess =
                |state: &State| state.profit + multiplier * (residual - state.weight) - limit;
            states.add_stage(flip, |state| {
                (get_excess(state) >= 0.0) & (state.weight <= residual + removable_weight)
            })?;
            if let Some(mut get_level) = completion.as_ref().map(Completion::create_cursor) {
                states.retain_states(|state| {
                    get_level((residual - state.weight) as i64) as f64 * level_loss
                        <= get_excess(state)
                });
            }
            if states.get_states().is_empty() {
                break;
            }
            states.submit_best_state(residual, target)?;
            target.poll_context()?;
        }
        Ok(())
    }
}
