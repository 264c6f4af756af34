//! Fixes the columns with the highest values in a few large steps, and prices the others again after each.

use rand::Rng;

use super::node::Node;

/// The epochs before the first step, and how many of them do not perturb the costs.
const FIRST_EPOCH_COUNT: usize = 3;
const PLAIN_EPOCH_COUNT: usize = 2;
/// A column gets cheaper by about this many typical costs times the square of its value.
const VALUE_DISCOUNT: f32 = 0.05;
/// The columns of the current point get cheaper by a random amount up to this.
const MAX_CURRENT_DISCOUNT: f32 = 0.015;
/// The share of the relaxation's columns that a step fixes.
const FIXED_SHARE: f32 = 0.2;
const VALUE_NOISE: f32 = 0.4;
/// A node with more columns for each row keeps only the cheapest.
const CORE_COLUMNS_PER_ROW: usize = 25;

/// Returns the ids of the chosen columns, or `None` on a stop request or if the cost must exceed `cost_limit`.
pub fn run_dive(
    mut node: Node,
    cost_limit: f64,
    primal_weight: f32,
    is_current: &[bool],
    random: &mut impl Rng,
    should_stop: &dyn Fn() -> bool,
) -> Option<Vec<u32>> {
    let (current_discount, mut selection) =
        (MAX_CURRENT_DISCOUNT * random.random::<f32>(), Vec::new());
    let mut bound = node.price_columns();
    for epoch in 0.. {
        if bound > cost_limit || should_stop() {
            return None;
        } else if node.values.is_empty() {
            break;
        }
        let discount = if epoch < PLAIN_EPOCH_COUNT { 0.0 } else { VALUE_DISCOUNT };
        node.run_epoch(primal_weight, |id, value| {
            discount * value * value * random.random_range(0.5..1.5)
                + current_discount * f32::from(is_current[id as usize])
        });
        bound = node.price_columns();
        if epoch + 1 < FIRST_EPOCH_COUNT || bound > cost_limit {
            continue;
        }
        let (columns, activities) = choose_columns(&node, random);
        if columns.is_empty() {
            break;
        }
        let mut is_kept = match node.values.len() > CORE_COLUMNS_PER_ROW * node.rows.len() {
            true => node.select_core(CORE_COLUMNS_PER_ROW),
            false => vec![true; node.values.len()],
        };
        columns.iter().for_each(|&column| is_kept[column] = false);
        selection.extend(columns.iter().map(|&column| node.column_ids[column]));
        let cost = columns.iter().map(|&column| f64::from(node.columns.costs[column])).sum();
        let can_pay = |column: usize| bound + f64::from(node.reduced_costs[column]) <= cost_limit;
        node = node.restrict_columns(&node.rows, (&activities, cost), |column| {
            is_kept[column] && can_pay(column)
        });
        bound = node.price_columns();
    }
    Some(selection)
}

/// Returns columns to fix that are no alternatives to each other, and their activities.
fn choose_columns(node: &Node, random: &mut impl Rng) -> (Vec<usize>, Vec<f32>) {
    let mut activities = vec![0.0; node.rows.len()];
    let used_columns = node.values.iter().enumerate().filter(|pair| *pair.1 > 0.0);
    let mut ranking = Vec::from_iter(
        used_columns
            .map(|(column, value)| (value * (1.0 + VALUE_NOISE * random.random::<f32>()), column)),
    );
    if ranking.is_empty() {
        // The duals have not reached the prices of the last rows.
        let get_gain =
            |column| (-node.columns.evaluate_move(column, 1.0, &node.rows, &activities), column);
        ranking.extend((0..node.values.len()).map(get_gain).filter(|pair| pair.0 > 0.0));
    }
    ranking.sort_unstable_by(|first, second| second.0.total_cmp(&first.0));
    ranking.truncate(1 + (FIXED_SHARE * node.values.iter().sum::<f32>()) as usize);
    ranking.retain(|&(_, column)| {
        let fits = node.columns.get_entries(column).iter().all(|entry| {
            let (row, activity) = (&node.rows[entry.row as usize], activities[entry.row as usize]);
            let is_unpriced = node.duals[entry.row as usize] == 0.0 && row.upper.is_infinite();
            let limit = if row.has_demand() { row.lower } else { row.upper };
            activity == 0.0 || activity + entry.value <= limit || is_unpriced
        });
        if fits {
            node.columns.add_multiple(column, 1.0, &mut activities);
        }
        fits
    });
    (ranking.into_iter().map(|pair| pair.1).collect(), activities)
}
