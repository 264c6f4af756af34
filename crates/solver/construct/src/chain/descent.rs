//! Improves a feasible point by chains that start with a promising move and repair what it violates.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rand::seq::SliceRandom;

use super::{Prices, SearchTeam, costs::MoveCosts, search::ChainOptions, structure::RowOrder};

/// A column this far from its value in the relaxation is tried in that direction.
const MIN_DISAGREEMENT: f64 = 0.3;

/// Returns, in random order, the unit changes of integer columns toward `guide` or a lower cost.
pub fn list_first_moves(team: &mut SearchTeam, guide: &[f64]) -> Vec<(usize, f64)> {
    let (problem, values) = (team.problem, &team.get_point().values);
    let choose_move = |column: usize| {
        let distance = guide[column] - values[column];
        let direction =
            if distance.abs() > MIN_DISAGREEMENT { distance } else { -problem.objective[column] };
        let bound = if direction > 0.0 { &problem.column_upper } else { &problem.column_lower };
        (problem.is_integer[column] && direction != 0.0 && values[column] != bound[column])
            .then(|| (column, values[column] + direction.signum()))
    };
    let mut moves: Vec<_> = (0..problem.column_count()).filter_map(choose_move).collect();
    moves.shuffle(&mut team.searches[0].random);
    moves
}

/// Searches from each of `first_moves` for `work_limit` visits of matrix entries.
pub fn improve_point(
    team: &mut SearchTeam,
    first_moves: &[(usize, f64)],
    prices: &Prices,
    work_limit: usize,
    thread_count: usize,
) {
    let options = ChainOptions {
        work_limit,
        order: RowOrder::ContinuousFirst,
        expansion_limit: 1,
        move_length: 0.01,
        bucket_width: 0.1,
        costs: MoveCosts::Lagrangian(prices),
        cost_weight: 1.0,
    };
    let objective = &team.problem.objective;
    let next_index = AtomicUsize::new(0);
    team.run_threads(thread_count, |thread| {
        while let Some(&first_move) = first_moves.get(next_index.fetch_add(1, Relaxed)) {
            let mut chain = thread.search.find_improvement(first_move, &options);
            // The search adds its costs in single precision.
            let costs = chain
                .iter()
                .map(|step| objective[step.column as usize] * (step.value - step.previous_value));
            if costs.sum::<f64>() >= 0.0 {
                chain.clear();
            }
            // Any violation counts at least one half.
            thread.commit_chain(&mut chain, 0.25);
        }
    });
}
