//! The Lagrangian costs and the terms of the bound, with all rounding error accounted for.
//!
//! For multipliers `y`, each feasible `x` has `c x >= y b + sum over blocks of min (c - y A) x`. The bound holds for the
//! decimals that the model's numbers stand for, and for their binary values, which the audit checker sums.

use shunter_model::{Problem, compute_shortest_residual};
use shunter_relax::{CertifiedBound, CompensatedSum, ProductSum};

use crate::structure::{Block, Structure};

/// Representable costs for the columns of a block.
pub(crate) struct BlockCosts {
    pub costs: Vec<f64>,
    /// Bounds `(exact costs - costs) x` within the column bounds.
    pub correction: CertifiedBound,
}

/// Returns the bound on a sum of objectives. One empty region makes the product of the regions empty.
pub(crate) fn sum_bounds(bounds: impl IntoIterator<Item = CertifiedBound>) -> CertifiedBound {
    let mut sum = CompensatedSum::default();
    for bound in bounds {
        if bound == CertifiedBound::INFEASIBLE {
            return bound;
        }
        sum.add_product(bound.get_value(), 1.0);
    }
    convert_to_bound(sum)
}

fn convert_to_bound(sum: CompensatedSum) -> CertifiedBound {
    let (value, error) = sum.get_value_and_error();
    CertifiedBound::from_value_and_error(value, error)
}

/// Returns the distance of `datum` from its decimal, with a margin for the rounding of a sum of such distances.
fn measure_decimal_error(datum: f64) -> f64 {
    compute_shortest_residual(datum).abs() * (1.0 + 1e-6)
}

/// Returns by how much `datum * factor` is lower for the decimal of `datum`, or 0 if it is not lower.
fn measure_decimal_loss(datum: f64, factor: f64) -> f64 {
    let is_lower = compute_shortest_residual(datum) * factor < 0.0;
    if is_lower { measure_decimal_error(datum) * factor.abs() } else { 0.0 }
}

/// Bounds what the decimal offset of `problem` adds to the binary one. It is a separate term of a bound, because
/// the sum with a large offset would round it to an ulp of that offset.
pub(crate) fn bound_offset_residual(problem: &Problem) -> CertifiedBound {
    CertifiedBound::from_value_and_error(0.0, measure_decimal_loss(problem.objective_offset, 1.0))
}

impl Block {
    /// Returns the Lagrangian cost of `column` and its error. `multipliers` are those of the block.
    /// A cost that no multiplier changes has no error, since it still stands for its decimal.
    pub fn compute_column_cost(&self, column: usize, multipliers: &[f64]) -> (f64, f64) {
        let (cost, entries) = (self.problem.objective[column], self.coupling.get_column(column));
        if entries.iter().all(|(link, _)| multipliers[link] == 0.0) {
            return (cost, 0.0);
        }
        let (mut sum, mut decimal_error) = (CompensatedSum::default(), measure_decimal_error(cost));
        sum.add_product(cost, 1.0);
        for (link, coefficient) in entries.iter() {
            sum.add_product(-coefficient, multipliers[link]);
            decimal_error += measure_decimal_error(coefficient) * multipliers[link].abs();
        }
        let (value, error) = sum.get_value_and_error();
        (value, error + decimal_error)
    }

    /// Rounds each cost in the direction in which the error is bounded by a finite column bound.
    pub fn compute_costs(&self, multipliers: &[f64]) -> BlockCosts {
        let mut correction = CompensatedSum::default();
        let round_cost = |column: usize| {
            let (cost, error) = self.compute_column_cost(column, multipliers);
            if error == 0.0 {
                return cost;
            }
            let (low_cost, high_cost) = ((cost - error).next_down(), (cost + error).next_up());
            let width = (high_cost - low_cost).next_up();
            let lower = self.problem.column_lower[column];
            if lower.is_finite() {
                correction.add_product(width, lower.min(0.0));
                low_cost
            } else {
                correction.add_product(-width, self.problem.column_upper[column].max(0.0));
                high_cost
            }
        };
        let costs = (0..self.columns.len()).map(round_cost).collect();
        BlockCosts { costs, correction: convert_to_bound(correction) }
    }
}

impl Structure {
    /// Returns the terms outside the blocks: the binary offset, `y b` and the minimum of the master columns.
    pub fn compute_constant_term(&self, multipliers: &[f64]) -> CertifiedBound {
        let mut sum = CompensatedSum::default();
        sum.add_product(self.problem.objective_offset, 1.0);
        let mut decimal_loss = 0.0;
        let mut add_minimum = |factor: f64, lower: f64, upper: f64, is_factor_decimal: bool| {
            if factor != 0.0 {
                let minimizer = if factor > 0.0 { lower } else { upper };
                sum.add_product(factor, minimizer);
                decimal_loss += measure_decimal_loss(minimizer, factor);
                if is_factor_decimal {
                    decimal_loss += measure_decimal_loss(factor, minimizer);
                }
            }
        };
        for (link, &multiplier) in self.links.iter().zip(multipliers) {
            add_minimum(multiplier, link.lower, link.upper, false);
        }
        let master = &self.master;
        let BlockCosts { costs, correction } =
            master.compute_costs(&master.gather_multipliers(multipliers));
        let Problem { objective, column_lower, column_upper, .. } = &master.problem;
        for (column, cost) in costs.into_iter().enumerate() {
            add_minimum(
                cost,
                column_lower[column],
                column_upper[column],
                cost == objective[column],
            );
        }
        sum.add_product(decimal_loss, -1.0);
        sum_bounds([convert_to_bound(sum), correction])
    }
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;
    use crate::{Partition, root_cuts::RootCuts};

    /// Its binary value is higher by 2.4e-5.
    const LARGE_DECIMAL: f64 = 1_000_000_000_000.4;

    /// The blocks `x` and `y` have the link `coefficient * x + y >= side`. `master` is a cost and a lower bound.
    fn create_structure(cost: f64, coefficient: f64, side: f64, master: (f64, f64)) -> Structure {
        let mut builder = ProblemBuilder::default();
        let columns = [cost, 0.0].map(|cost| builder.add_column(cost, 0.0, 1e13, false));
        builder.add_column(master.0, master.1, 1e13, false);
        columns.iter().for_each(|&column| _ = builder.add_row(0.0, 1e13, [(column, 1.0)]));
        builder.add_row(side, f64::INFINITY, [(columns[0], coefficient), (columns[1], 1.0)]);
        builder.objective_offset = -1e12;
        let partition = Partition::from_labels([Some(0), Some(1), None]);
        Structure::new(&builder.build(), partition, RootCuts::NONE)
    }

    #[test]
    fn constant_term_holds_for_decimal_sides_bounds_and_costs() {
        for (side, master) in
            [(LARGE_DECIMAL, (0.0, 0.0)), (0.0, (1.0, LARGE_DECIMAL)), (0.0, (LARGE_DECIMAL, 1.0))]
        {
            let term = create_structure(0.0, 1.0, side, master).compute_constant_term(&[1.0]);
            assert!((0.399_999..=0.4).contains(&term.get_value()), "{term:?} for {master:?}");
        }
    }

    #[test]
    fn lagrangian_cost_is_at_most_that_of_the_decimals() {
        for (cost, coefficient) in [(LARGE_DECIMAL, 1e12), (-1e12, -LARGE_DECIMAL)] {
            let block = &create_structure(cost, coefficient, 0.0, (0.0, 0.0)).blocks[0];
            let actual = block.compute_costs(&[1.0]).costs[0];
            assert!((0.399_999..=0.4).contains(&actual), "{actual} for cost={cost}");
            assert_eq!(block.compute_costs(&[0.0]).costs, [cost]);
        }
    }
}
