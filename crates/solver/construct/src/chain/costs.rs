//! What a move adds to the objective, in typical costs.

use shunter_model::Problem;

use super::point::WeightedPoint;
use crate::soft_rows::compute_cost_limit;

/// In typical costs. Of a higher loss, only the logarithm counts, and the cost weight does not lower it.
/// So a repair uses a prohibitive slack, but only after the weight of its row has risen.
const MAX_LINEAR_LOSS: f32 = 30.0;
const LEVEL_PER_LOGARITHM: f32 = 0.5;

/// The objective and an approximate dual solution, over the mean cost of the columns in use.
pub struct Prices {
    costs: Vec<f32>,
    reduced_costs: Vec<f32>,
    duals: Vec<f32>,
}

impl Prices {
    /// `relaxation` may add cuts to `problem`, and `duals` has an entry for each of its rows.
    pub fn new(problem: &Problem, relaxation: &Problem, duals: &[f64], values: &[f64]) -> Self {
        let (mut total_cost, mut total_usage, limit) = (1e-30, 1e-30, compute_cost_limit(problem));
        let costs = problem.objective.iter().zip(values);
        for (cost, value) in costs.filter(|pair| *pair.0 != 0.0 && *pair.0 <= limit) {
            let usage = value.abs().min(1.0) + 1e-3;
            (total_cost, total_usage) = (total_cost + usage * cost.abs(), total_usage + usage);
        }
        let normalize = |cost: &f64| (cost * total_usage / total_cost) as f32;
        let compute_reduced_cost = |column: usize| {
            let terms = relaxation.get_column(column).iter().map(|(row, value)| duals[row] * value);
            normalize(&(relaxation.objective[column] - terms.sum::<f64>()))
        };
        Self {
            costs: relaxation.objective.iter().map(normalize).collect(),
            reduced_costs: (0..relaxation.column_count()).map(compute_reduced_cost).collect(),
            duals: duals.iter().map(normalize).collect(),
        }
    }
}

#[derive(Clone, Copy)]
pub enum MoveCosts<'a> {
    /// The reduced cost if it is positive, so that no chain grows for the sake of the objective.
    Losses(&'a Prices),
    /// The cost, plus the dual price of the violations. It is exact for a chain that leaves none.
    Lagrangian(&'a Prices),
}

impl MoveCosts<'_> {
    #[inline]
    pub fn compute_cost(
        self,
        problem: &Problem,
        point: &WeightedPoint,
        column: usize,
        change: f64,
        cost_weight: f32,
    ) -> f32 {
        match self {
            Self::Losses(prices) => match prices.reduced_costs[column] * change as f32 {
                loss if loss <= MAX_LINEAR_LOSS => cost_weight * loss.max(0.0),
                loss => {
                    cost_weight * MAX_LINEAR_LOSS
                        + LEVEL_PER_LOGARITHM * (loss / MAX_LINEAR_LOSS).ln()
                }
            },
            Self::Lagrangian(prices) => {
                let price_violation = |(index, value): (usize, f64)| {
                    let row = &point.rows[index];
                    let after = row.get_shortfall(value * change);
                    prices.duals[index] * (after - row.get_shortfall(0.0)) as f32
                };
                let price: f32 = problem.get_column(column).iter().map(price_violation).sum();
                cost_weight * (prices.costs[column] * change as f32 + price)
            }
        }
    }
}
