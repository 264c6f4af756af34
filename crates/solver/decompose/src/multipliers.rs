//! Initial multipliers, and the rounding that makes any multipliers fit for a finite bound.

use crate::structure::{Block, LinkOrigin, Structure};

/// A multiplier's grid is this fraction of a typical cost per typical coefficient. Integer data then
/// give exact costs, and a negligible step changes no block.
const GRID_FRACTION: f64 = 1.0 / 65536.0;
const REPAIR_PASS_COUNT: usize = 50;

impl Structure {
    /// Returns the multipliers at which the block relaxations reproduce `duals`, which has an entry for
    /// each row and cut. The copies of a row or column get equal parts of its dual or reduced cost.
    pub fn derive_multipliers(&self, duals: &[f64]) -> Vec<f64> {
        let mut reduced_costs = self.problem.objective.to_vec();
        for (row, dual) in self.cuts.iter_rows(&self.problem).zip(duals) {
            row.entries.iter().for_each(|(column, value)| reduced_costs[column] -= value * dual);
        }
        let (mut row_counts, mut column_counts) =
            (vec![0.0; duals.len()], vec![0.0; reduced_costs.len()]);
        for block in &self.blocks {
            block.rows.iter().for_each(|&row| row_counts[row] += 1.0);
            block.columns.iter().for_each(|&column| column_counts[column] += 1.0);
        }
        let derive_multiplier = |origin| match origin {
            LinkOrigin::Row(row) => duals[row],
            LinkOrigin::Copy { column, block } => {
                let block = &self.blocks[block as usize];
                let entries = block
                    .problem
                    .get_column(block.columns.partition_point(|&other| other < column));
                let get_term = |(index, value): (usize, f64)| {
                    value * duals[block.rows[index]] / row_counts[block.rows[index]]
                };
                entries.iter().map(get_term).sum::<f64>()
                    + reduced_costs[column] / column_counts[column]
            }
        };
        self.round_multipliers(
            self.links.iter().map(|link| derive_multiplier(link.origin)).collect(),
        )
    }

    /// Rounds `multipliers` to their grids, and shrinks those that would make the bound infinite.
    pub fn round_multipliers(&self, mut multipliers: Vec<f64>) -> Vec<f64> {
        for (index, (multiplier, link)) in multipliers.iter_mut().zip(&self.links).enumerate() {
            let side = if *multiplier > 0.0 { link.lower } else { link.upper };
            let grid = self.get_grid(index);
            let rounded = (*multiplier / grid).round() * grid + 0.0;
            *multiplier = if side.is_finite() && rounded.is_finite() { rounded } else { 0.0 };
        }
        for _ in 0..REPAIR_PASS_COUNT {
            let mut has_changed = self.repair_master_costs(&mut multipliers);
            for block in self.blocks.iter().chain([&self.master]) {
                has_changed |= clear_inexact_free_columns(block, &mut multipliers);
            }
            if !has_changed {
                break;
            }
        }
        multipliers
    }

    fn get_grid(&self, link: usize) -> f64 {
        (GRID_FRACTION * self.cost_scale / self.links[link].scale).log2().floor().exp2()
    }

    /// Shrinks the multipliers that give a master column a cost that improves toward an infinite bound.
    /// An implied bound is too far away to be of use.
    fn repair_master_costs(&self, multipliers: &mut [f64]) -> bool {
        let master = &self.master;
        let (mut local, mut has_changed) = (master.gather_multipliers(multipliers), false);
        for (column, &source) in master.columns.iter().enumerate() {
            let (cost, error) = master.compute_column_cost(column, &local);
            let sign = if cost < error && self.problem.column_upper[source].is_infinite() {
                1.0
            } else if cost > -error && self.problem.column_lower[source].is_infinite() {
                -1.0
            } else {
                continue;
            };
            let entries = master.coupling.get_column(column).iter();
            let total: f64 =
                entries.clone().map(|(link, value)| (sign * value * local[link]).max(0.0)).sum();
            let factor = (1.0 - (error - sign * cost) / total).clamp(0.0, 1.0 - 1e-12);
            for (index, value) in entries {
                if sign * value * local[index] > 0.0 {
                    let (link, grid) = (master.links[index], self.get_grid(master.links[index]));
                    local[index] = (local[index] * factor / grid).trunc() * grid + 0.0;
                    (multipliers[link], has_changed) = (local[index], true);
                }
            }
        }
        has_changed
    }
}

/// No column bound limits the effect of a rounding error in the cost of a free column.
fn clear_inexact_free_columns(block: &Block, multipliers: &mut [f64]) -> bool {
    let (problem, local) = (&block.problem, block.gather_multipliers(multipliers));
    let mut has_changed = false;
    for column in 0..problem.column_count() {
        if problem.column_lower[column].is_infinite()
            && problem.column_upper[column].is_infinite()
            && block.compute_column_cost(column, &local).1 != 0.0
        {
            let entries = block.coupling.get_column(column).iter();
            entries.for_each(|(index, _)| multipliers[block.links[index]] = 0.0);
            has_changed = true;
        }
    }
    has_changed
}
