//! Random directions in which an optimal solution can move at a small cost.

use super::Simplex;
use crate::kernels::vectorized;

/// A nonbasic variable that could move less does not move at all.
const MIN_STEP_LENGTH: f64 = 0.03;

vectorized! {
    fn move_nonbasic_variables<const N: usize>(
        simplex: &mut Simplex,
        objective_step: f64,
        right_sides: &mut [[f64; N]],
    ) -> Vec<(u32, [f32; N])> {
        let Simplex { scaled, working_set, random_state, column_values, .. } = simplex;
        let (price_factor, mut changes) = (scaled.objective_scale / objective_step, Vec::new());
        for (slot, variable) in working_set.iter() {
            let scale = scaled.scales[variable].abs();
            let is_column = variable < column_values.len();
            // Only an integer column has a natural unit. The others take theirs from the scaling.
            let inverse_unit = if is_column && scaled.problem.is_integer[variable] { scale } else { 1.0 };
            let length = 1.0 / (price_factor * working_set.reduced_costs[slot].abs() + inverse_unit);
            if working_set.directions[slot] == 0.0 || is_column && length * inverse_unit < MIN_STEP_LENGTH {
                continue;
            }
            *random_state = super::dual::advance_random_state(*random_state);
            let signs = *random_state;
            let change: [f64; N] =
                std::array::from_fn(|lane| f64::from_bits(length.to_bits() | (signs << lane) & 1 << 63));
            scaled.visit_column(variable, #[inline(always)] |row, value| {
                (0..N).for_each(|lane| right_sides[row][lane] -= value * change[lane])
            });
            if is_column {
                changes.push((variable as u32, change.map(|change| (change * scale) as f32)));
            }
        }
        changes
    }
}

impl Simplex {
    /// Returns `N <= 32` random changes of each moving column and basic row activity. Each nonbasic variable moves with a
    /// random sign, by about as much as costs `objective_step`, and at most by one unit. Call it after a solve.
    ///
    /// The changes of a linear form estimate the norm of its tableau row, weighted by the reduced costs.
    pub fn sample_directions<const N: usize>(
        &mut self,
        objective_step: f64,
    ) -> Vec<(u32, [f32; N])> {
        self.ensure_factorized();
        let mut vectors = vec![[0.0; N]; self.basic_variables.len()];
        let mut changes = move_nonbasic_variables(self, objective_step, &mut vectors);
        self.solver.solve_column_batch(&mut vectors);
        for (&variable, change) in self.basic_variables.iter().zip(vectors) {
            let scale = self.scaled.scales[variable as usize];
            changes.push((variable, change.map(|change| (change * scale) as f32)));
        }
        changes
    }
}
