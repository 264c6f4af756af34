//! Lifted cover inequalities, with the sequence-independent lifting of Letchford and Souli.

use crate::{
    mixed_knapsack::{KnapsackCut, MixedKnapsack},
    point::TOLERANCE,
};

/// Rewrites `knapsack` as a binary knapsack with positive weights, and finds a cut for it.
pub fn find_cover_cut(knapsack: &mut MixedKnapsack) -> Option<KnapsackCut> {
    if !knapsack.continuous.is_empty() {
        return None;
    }
    for index in 0..knapsack.integers.len() {
        if knapsack.integers[index].weight < 0.0 {
            knapsack.complement_item(index);
        }
    }
    let items = &knapsack.integers;
    // The margin covers the rounding of the sums of weights below.
    let margin = 1e-12 * knapsack.capacity.abs() + 1e-9;
    let capacity = knapsack.capacity + margin;
    if !(0.0..1e13).contains(&capacity) {
        return None;
    }
    let mut cover: Vec<usize> = (0..items.len())
        .filter(|&index| items[index].range == 1.0 && items[index].value > TOLERANCE)
        .collect();
    let get_loss = |index: usize| (1.0 - items[index].value).max(0.0) / items[index].weight;
    cover.sort_by(|&first, &second| get_loss(first).total_cmp(&get_loss(second)));
    let mut excess = -capacity - TOLERANCE;
    let size = 1 + cover.iter().position(|&index| {
        excess += items[index].weight;
        excess > 0.0
    })?;
    cover.truncate(size);
    cover.sort_by(|&first, &second| items[first].value.total_cmp(&items[second].value));
    cover.retain(|&index| {
        let is_needed = items[index].weight >= excess;
        excess -= if is_needed { 0.0 } else { items[index].weight };
        is_needed
    });
    cover.sort_by(|&first, &second| items[second].weight.total_cmp(&items[first].weight));
    let weights: Vec<f64> = cover.iter().map(|&index| items[index].weight).collect();
    let level = find_level(&weights, capacity);
    let mut prefix_sum = 0.0;
    let add_weight = |weight: &f64| {
        prefix_sum += weight.min(level);
        prefix_sum
    };
    let prefix_sums: Vec<f64> = weights.iter().map(add_weight).collect();
    let lift_weight = |weight: f64| {
        prefix_sums.partition_point(|&sum| sum + 1e3 * margin.min(1e-9) + margin < weight) as f64
    };
    let mut integer_coefficients: Vec<f64> =
        items.iter().map(|item| lift_weight(item.weight)).collect();
    cover
        .iter()
        .for_each(|&index| integer_coefficients[index] = integer_coefficients[index].max(1.0));
    let upper = cover.len() as f64 - 1.0;
    let activity: f64 = items
        .iter()
        .zip(&integer_coefficients)
        .map(|(item, coefficient)| item.value * coefficient)
        .sum();
    (activity > upper + TOLERANCE).then_some(KnapsackCut {
        integer_coefficients,
        continuous_scale: 0.0,
        upper,
    })
}

/// Returns the level at which the descending `weights`, each capped by it, sum to `capacity`.
fn find_level(weights: &[f64], capacity: f64) -> f64 {
    let mut remaining = capacity;
    for (index, &weight) in weights.iter().enumerate().rev() {
        if weight * (index + 1) as f64 >= remaining {
            return remaining / (index + 1) as f64;
        }
        remaining -= weight;
    }
    weights[0]
}
