//! The Lagrangian costs and the terms of the bound, with all rounding error accounted for.
//!
//! For multipliers `y`, each feasible `x` has `c x >= y b + sum over blocks of min (c - y A) x`.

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

impl Block {
    /// Returns the Lagrangian cost of `column` and its error. `multipliers` are those of the block.
    pub fn compute_column_cost(&self, column: usize, multipliers: &[f64]) -> (f64, f64) {
        let mut sum = CompensatedSum::default();
        sum.add_product(self.problem.objective[column], 1.0);
        for (link, coefficient) in self.coupling.get_column(column).iter() {
            sum.add_product(-coefficient, multipliers[link]);
        }
        sum.get_value_and_error()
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
    /// Returns the terms outside the blocks: the offset, `y b` and the minimum of the master columns.
    pub fn compute_constant_term(&self, multipliers: &[f64]) -> CertifiedBound {
        let mut sum = CompensatedSum::default();
        sum.add_product(self.problem.objective_offset, 1.0);
        let mut add_minimum = |factor: f64, lower: f64, upper: f64| {
            if factor != 0.0 {
                sum.add_product(factor, if factor > 0.0 { lower } else { upper });
            }
        };
        for (link, &multiplier) in self.links.iter().zip(multipliers) {
            add_minimum(multiplier, link.lower, link.upper);
        }
        let master = &self.master;
        let BlockCosts { costs, correction } =
            master.compute_costs(&master.gather_multipliers(multipliers));
        for (column, cost) in costs.into_iter().enumerate() {
            add_minimum(
                cost,
                master.problem.column_lower[column],
                master.problem.column_upper[column],
            );
        }
        sum_bounds([convert_to_bound(sum), correction])
    }
}
