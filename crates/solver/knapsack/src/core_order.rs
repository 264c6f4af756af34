//! Dynamic programming over a core that expands from the break item (Pisinger).

use std::ops::Range;

use crate::{
    cardinality::CardinalityBound,
    instance::{Flip, Instance},
    states::{State, StateList},
    target::{Interruption, Target},
};

/// The state count at which the cardinality bounds and [`complete_states`] are worth their time.
const FIRST_REFINEMENT_STATE_COUNT: usize = 500;

/// Returns `Ok` once no solution reaches `target`.
pub fn solve_in_core_order(
    instance: &Instance,
    target: &mut Target,
    state_limit: usize,
    work_limit: usize,
) -> Result<(), Interruption> {
    let mut states = StateList::default();
    states.reset(state_limit, work_limit);
    let (item_count, residual) = (instance.items.len(), instance.residual);
    let get_efficiency = |index: usize| instance.items[index].profit / instance.items[index].weight;
    let mut core = instance.break_index..instance.break_index;
    let mut cardinality = None;
    let mut refinement_state_count = FIRST_REFINEMENT_STATE_COUNT;
    while core.len() < item_count && !states.get_states().is_empty() && !target.is_unreachable() {
        let should_pack =
            core.start == 0 || (core.end < item_count && core.len().is_multiple_of(2));
        core = if should_pack { core.start..core.end + 1 } else { core.start - 1..core.end };
        let flip = instance.get_flip(if should_pack { core.end - 1 } else { core.start });
        cardinality
            .iter_mut()
            .flatten()
            .for_each(|bound: &mut CardinalityBound| bound.decide_flip(flip));
        if instance.get_profit_bound() - instance.get_loss(flip) < target.profit {
            continue;
        }
        // Free capacity earns at most the next efficiency, and excess costs at least the previous.
        let slopes = [
            if core.end < item_count { get_efficiency(core.end) } else { 0.0 },
            if core.start > 0 { get_efficiency(core.start - 1) } else { 1e30 },
        ];
        let limit = target.profit - instance.margin;
        let is_count_exact = states.get_stage_count() < i16::MAX as usize;
        let [below, above] =
            cardinality.filter(|_| is_count_exact).unwrap_or([CardinalityBound::TRIVIAL; 2]);
        let target_profit = target.profit;
        states.add_stage(flip, |state| {
            let slope = slopes[usize::from(state.weight > residual)];
            let reaches_target =
                |bound: CardinalityBound| bound.bound_profit(state) >= target_profit;
            (state.profit + slope * (residual - state.weight) >= limit)
                & (reaches_target(below) | reaches_target(above))
        })?;
        states.submit_best_state(residual, target)?;
        if states.get_states().len() >= refinement_state_count {
            refinement_state_count = 2 * states.get_states().len();
            complete_states(instance, &states, &core, target)?;
            cardinality.get_or_insert_with(|| {
                let mut bounds = CardinalityBound::compute_pair(instance);
                let [below, above] = bounds.map(|bound| bound.bound_profit(&State::default()));
                target.lower_profit_bound(below.max(above));
                for bound in &mut bounds {
                    core.clone().for_each(|index| bound.decide_flip(instance.get_flip(index)));
                }
                bounds
            });
        }
        target.poll_context()?;
    }
    Ok(())
}

/// A heuristic for an exact fill: combines `states` with each single flip outside `core`, and with
/// a second list of as many states of those flips.
fn complete_states(
    instance: &Instance,
    states: &StateList,
    core: &Range<usize>,
    target: &mut Target,
) -> Result<(), Interruption> {
    let gap = instance.get_profit_bound() - target.profit;
    let mut flips: Vec<Flip> = (0..core.start)
        .chain(core.end..instance.items.len())
        .map(|index| instance.get_flip(index))
        .filter(|&flip| instance.get_loss(flip) <= gap)
        .collect();
    flips.sort_by_key(|flip| (2 * flip.item as usize + 1).abs_diff(core.start + core.end));
    let state_count = states.get_states().len();
    let mut others = StateList::default();
    others.reset(state_count / 2, 4 * state_count);
    for &flip in &flips {
        let is_promising = |state: &State| instance.multiplier * state.weight - state.profit <= gap;
        if others.add_stage(flip, is_promising).is_err() {
            break;
        }
    }
    let combine = |weight: f64, profit: f64| {
        let state = states.find_best_state(instance.residual - weight)?;
        Some((state, state.profit + profit))
    };
    // A submission takes a pass over all items, so only the best flip is submitted.
    let singles = flips.iter().filter_map(|flip| Some((flip, combine(flip.weight, flip.profit)?)));
    if let Some((flip, (state, profit))) = singles.min_by(|(_, a), (_, b)| b.1.total_cmp(&a.1))
        && profit >= target.profit
    {
        target.submit_flips(&[states.trace_flips(state), vec![flip.item]].concat(), profit)?;
    }
    let pairs = others
        .get_states()
        .iter()
        .filter_map(|other| Some((other, combine(other.weight, other.profit)?)));
    match pairs.max_by(|(_, a), (_, b)| a.1.total_cmp(&b.1)) {
        Some((other, (state, profit))) if profit >= target.profit => target
            .submit_flips(&[states.trace_flips(state), others.trace_flips(other)].concat(), profit),
        _ => Ok(()),
    }
}
