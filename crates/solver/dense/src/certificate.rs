//! Turns the duals of a tableau into a rigorous bound, in double precision against the model data.
//!
//! For any duals `y` and any feasible `x >= 0`, `c x >= y * sides + (c - y A) x`. The reduced costs
//! are rounded down, so the inequality holds as computed (Neumaier and Shcherbina).

use shunter_relax::{CertifiedBound, get_rounding_error_factor};

use crate::{
    local_model::{CHUNK_BLOCK_COUNT, ColumnValues, LocalBounds, LocalModel},
    simd::{Block, LANE_COUNT, Simd, iterate_lanes},
    simplex::DualRay,
    tableau::{Tableau, WIDE_RANGE, get_bit, get_sign, grow_to},
};

/// Refinement leaves a basic column with a wide range this reduced cost, to keep it nonnegative.
const WIDE_COLUMN_RESIDUAL: f64 = 1e-12;

#[derive(Clone, Copy, Debug, Default)]
struct RowDual {
    row: u32,
    /// The tableau column of the slack, or `u32::MAX` for the basic slack of a ray.
    column: u32,
    value: f64,
}

/// A dual vector, and the reduced costs of its last certification.
#[derive(Debug, Default)]
pub struct Certificate {
    duals: Vec<RowDual>,
    dual_count: usize,
    /// Lower bounds on the exact reduced costs, in local units.
    pub reduced_costs: ColumnValues,
    residuals: Vec<Block>,
}

impl Certificate {
    pub fn reserve(&mut self, column_count: usize, row_count: usize) {
        grow_to(&mut self.duals, row_count + 1);
        grow_to(&mut self.residuals, row_count.div_ceil(LANE_COUNT));
        self.reduced_costs.reset(column_count);
    }

    /// Takes the duals of the basis of `tableau`.
    #[inline(always)]
    pub fn read_duals(&mut self, tableau: &Tableau, model: &LocalModel) {
        self.dual_count = 0;
        for index in 0..tableau.get_group_count() {
            self.append_group(tableau, model, index, &tableau.columns[index].costs);
        }
    }

    /// Takes `cost_weight` times the duals of the basis, plus `step` times `ray`.
    #[inline(always)]
    pub fn read_ray<S: Simd>(
        &mut self,
        simd: S,
        (tableau, model): (&Tableau, &LocalModel),
        (ray, pivot_row): (DualRay, &[Block]),
        cost_weight: f32,
        step: f32,
    ) {
        self.dual_count = 0;
        for index in 0..tableau.get_group_count() {
            let costs = simd.mul(simd.load(&tableau.columns[index].costs), simd.splat(cost_weight));
            let costs = simd.mul_add(simd.load(&pivot_row[index]), simd.splat(-step), costs);
            self.append_group(tableau, model, index, &simd.store(costs));
        }
        let row = usize::from(ray.variable).wrapping_sub(model.column_count());
        let value = f64::from(step * get_sign(ray.is_above_upper));
        self.duals[self.dual_count] = RowDual { row: row as u32, column: u32::MAX, value };
        self.dual_count += usize::from(row < model.row_count());
    }

    #[inline(always)]
    fn append_group(&mut self, tableau: &Tableau, model: &LocalModel, index: usize, costs: &Block) {
        let group = &tableau.columns[index];
        for lane in iterate_lanes(group.slack_mask) {
            self.duals[self.dual_count] = RowDual {
                row: u32::from(group.variables[lane]) - model.column_count() as u32,
                column: (index * LANE_COUNT + lane) as u32,
                value: f64::from(costs.0[lane] * get_sign(get_bit(group.at_upper_mask, lane))),
            };
            self.dual_count += 1;
        }
    }

    /// Returns the bound on the objective that the duals prove within `bounds`.
    #[inline(always)]
    pub fn certify_bound<S: Simd>(
        &mut self,
        simd: S,
        model: &LocalModel,
        bounds: &LocalBounds,
    ) -> CertifiedBound {
        let (value, error) = self.evaluate_duals(simd, model, bounds, 1.0);
        // The product is exact, and `next_down` in the constructor covers one of the two sums.
        let value = model.objective_offset + model.objective_unit * value;
        let error = model.objective_unit * error + f64::EPSILON * value.abs();
        CertifiedBound::from_value_and_error(value, error)
    }

    /// Returns an infinite bound if the duals, as a Farkas ray, prove that `bounds` are infeasible.
    #[inline(always)]
    pub fn certify_infeasibility<S: Simd>(
        &mut self,
        simd: S,
        model: &LocalModel,
        bounds: &LocalBounds,
    ) -> CertifiedBound {
        let (value, error) = self.evaluate_duals(simd, model, bounds, 0.0);
        CertifiedBound::from_value_and_error(value, error).into_infeasibility_bound()
    }

    /// Returns what the last bound may have lost to the rounding of reduced costs, in local units.
    #[inline(always)]
    pub fn estimate_rounding_loss(&self, model: &LocalModel, bounds: &LocalBounds) -> f64 {
        let duals = &self.duals[..self.dual_count];
        let dual_norm = 1.0 + duals.iter().map(|dual| dual.value.abs()).sum::<f64>();
        let uppers = (0..model.column_count()).map(|column| bounds.upper[column]);
        get_rounding_error_factor(duals.len() + 2)
            * dual_norm
            * uppers.filter(|upper| upper.is_finite()).sum::<f64>()
    }

    /// Returns the Lagrangian value for `cost_weight` (0 or 1) times the costs, and its error.
    #[inline(always)]
    fn evaluate_duals<S: Simd>(
        &mut self,
        simd: S,
        model: &LocalModel,
        bounds: &LocalBounds,
        cost_weight: f64,
    ) -> (f64, f64) {
        let duals = &mut self.duals[..self.dual_count];
        let (mut side_sum, mut dual_norm) = (0.0, cost_weight);
        for dual in duals.iter_mut() {
            let mut side = model.sides[dual.row as usize][usize::from(dual.value < 0.0)];
            if side.is_infinite() {
                std::hint::cold_path();
                (dual.value, side) = (0.0, 0.0);
            }
            side_sum += dual.value * side;
            dual_norm += dual.value.abs();
        }
        // Entries and costs are at most 1, so this covers the error of each reduced cost.
        let cost_error = simd.splat_double(-get_rounding_error_factor(duals.len() + 2) * dual_norm);
        let zero = simd.splat_double(0.0);
        let (mut sums, mut magnitudes) = ([zero; 2], [zero; 2]);
        let chunk_count = model.costs.0.len();
        for chunk in 0..chunk_count {
            let mut reduced = [zero; CHUNK_BLOCK_COUNT];
            for index in 0..CHUNK_BLOCK_COUNT {
                let costs = simd.load_double(&model.costs.0[chunk][index]);
                reduced[index] = simd.mul_add_double(costs, simd.splat_double(cost_weight), zero);
            }
            for dual in duals.iter() {
                let entries = &model.matrix.0[dual.row as usize * chunk_count + chunk];
                let factor = simd.splat_double(-dual.value);
                for index in 0..CHUNK_BLOCK_COUNT {
                    let entries = simd.load_double(&entries[index]);
                    reduced[index] = simd.mul_add_double(entries, factor, reduced[index]);
                }
            }
            let (lower, upper) = (&bounds.lower.0[chunk], &bounds.upper.0[chunk]);
            for index in 0..CHUNK_BLOCK_COUNT {
                let costs = simd.add_double(reduced[index], cost_error);
                self.reduced_costs.0[chunk][index] = simd.store_double(costs);
                let ends = (simd.load_double(&upper[index]), simd.load_double(&lower[index]));
                let point = simd.select_negative_double(costs, ends.0, ends.1);
                sums[index % 2] = simd.mul_add_double(costs, point, sums[index % 2]);
                magnitudes[index % 2] =
                    simd.mul_add_double(simd.abs_double(costs), point, magnitudes[index % 2]);
            }
        }
        let value = side_sum + simd.sum_double(simd.add_double(sums[0], sums[1]));
        let magnitude = simd.sum_double(simd.add_double(magnitudes[0], magnitudes[1]));
        // A term passes through two sums per chunk, and through at most 9 more.
        let error = get_rounding_error_factor(2 * chunk_count + 9) * (magnitude + side_sum.abs());
        (value, error)
    }

    /// One step of iterative refinement after a certification: moves the residual reduced costs of
    /// the basic columns, except the one that leaves along `ray`, into the duals.
    #[inline(always)]
    pub fn refine_duals(
        &mut self,
        tableau: &Tableau,
        model: &LocalModel,
        bounds: &LocalBounds,
        ray: Option<DualRay>,
    ) {
        for (group, residuals) in tableau.rows.iter().zip(&mut self.residuals) {
            *residuals = Block::default();
            for (residual, &variable) in residuals.0.iter_mut().zip(&group.variables) {
                let column = usize::from(variable);
                if column < model.column_count() && ray.is_none_or(|ray| ray.variable != variable) {
                    let is_wide = bounds.upper[column] > WIDE_RANGE;
                    let target = if is_wide { WIDE_COLUMN_RESIDUAL } else { 0.0 };
                    *residual = (self.reduced_costs[column] - target) as f32;
                }
            }
        }
        for dual in self.duals[..self.dual_count].iter_mut().filter(|dual| dual.column != u32::MAX)
        {
            let column = dual.column as usize;
            let mut sums = [0.0f32; LANE_COUNT];
            for panel in 0..tableau.rows.len() {
                let entries = &tableau.entries[panel * tableau.stride + column];
                for lane in 0..LANE_COUNT {
                    sums[lane] += entries.0[lane] * self.residuals[panel].0[lane];
                }
            }
            let at_upper_mask = tableau.columns[column / LANE_COUNT].at_upper_mask;
            let sign = get_sign(get_bit(at_upper_mask, column % LANE_COUNT));
            dual.value += f64::from(sign * sums.iter().sum::<f32>());
        }
    }
}
