//! Diagonal step sizes that adapt to how far each variable travels.
//!
//! For any positive magnitudes `u` by column and `v` by row, the steps `u_j / sum_i |a_ij| v_i` and
//! `v_i / sum_j |a_ij| u_j` bound the norm of the preconditioned matrix by 1 (Schur's test). Ones give
//! Pock and Chambolle's steps. The convergence bound is smallest when the magnitudes are the distances
//! to the optimum, which the movement of the last epoch estimates.

use shunter_model::{Problem, SparseMatrix, SparseVector};

use crate::evaluation::{Point, fill_values, sum_over};
use crate::executor::Executor;

/// A variable that did not move counts as having moved this share of its magnitude.
pub const MOVEMENT_FLOOR: f64 = 0.3;
/// The same once the rows have changed, because new cuts move other variables in each round.
const WARM_MOVEMENT_FLOOR: f64 = 0.4;

/// A magnitude stays within this factor of its initial value.
pub const ADAPTATION_RANGE: f64 = 3e3;

/// Maps the logarithms of that range to 8 bits.
const LOGARITHM_SCALE: f32 = 15.0;

/// New rows undo this part of each adaptation, geometrically. Each restart undoes a sixteenth.
const RESET_EXPONENT: f64 = 0.1;
const NEW_ROW_FACTOR: f64 = 3.0;
const CUT_MAGNITUDE: f64 = 1.2;

/// One restart lowers the expected movement to at least this share.
const MOVEMENT_DECAY: f64 = 0.7;

/// The columns or the rows.
#[derive(Clone, Debug)]
pub struct Side {
    initial_magnitudes: Vec<f64>,
    pub magnitudes: Vec<f64>,
    pub steps: Vec<f64>,
    /// The recent distance of a restart, in units of the magnitudes.
    pub movement: f64,
}

/// Returns the magnitude that brings the geometric mean of the entries of `vector` to 1.
fn compute_initial_magnitude(
    vector: SparseVector,
    get_other_magnitude: impl Fn(usize) -> f64,
) -> f64 {
    let entries = vector.iter().map(|(other, value)| value.abs() * get_other_magnitude(other));
    let logarithms = entries.filter(|&entry| entry != 1.0).map(f64::ln);
    (-logarithms.sum::<f64>() / vector.len().max(1) as f64).exp()
}

/// A column is in dozens of cuts that share one price, so the dual of each moves far less than that of a
/// row of the model, and that of a long cut least (`journal/decisions/cut-step-sizes.md`).
fn compute_cut_magnitude(cut: SparseVector) -> f64 {
    let largest = cut.values.iter().fold(0.0, |largest, value| value.abs().max(largest));
    if cut.is_empty() { 1.0 } else { CUT_MAGNITUDE / (largest * (cut.len() as f64).sqrt()) }
}

impl Side {
    fn new(matrix: &SparseMatrix, get_other_magnitude: impl Fn(usize) -> f64) -> Self {
        let compute_magnitude =
            |index| compute_initial_magnitude(matrix.get_vector(index), &get_other_magnitude);
        let magnitudes: Vec<f64> = (0..matrix.vector_count()).map(compute_magnitude).collect();
        Self {
            initial_magnitudes: magnitudes.clone(),
            steps: magnitudes.clone(),
            magnitudes,
            movement: f64::INFINITY,
        }
    }

    /// Returns the change of the product of vector `index` if the other side moves by its magnitudes.
    pub fn get_weighted_norm(&self, index: usize) -> f64 {
        self.magnitudes[index] / self.steps[index]
    }

    fn compute_steps(&mut self, executor: &Executor, matrix: &SparseMatrix, other: &Self) {
        fill_values(executor, &mut self.steps, |index| {
            let terms =
                matrix.get_vector(index).iter().map(|(k, value)| value.abs() * other.magnitudes[k]);
            let sum: f64 = terms.sum();
            // Any step is stable for an empty vector.
            self.magnitudes[index] / if sum > 0.0 { sum } else { 1e-6 }
        });
    }

    /// Moves each magnitude halfway, geometrically, to its share of the movement from `old` to `new`.
    /// The overall size of the movement is left to the primal weight.
    fn adapt(&mut self, executor: &Executor, old: &[f64], new: &[f64], floor: f64) {
        let [moved, expected] = sum_over(executor, &mut self.magnitudes, |k, magnitude| {
            [new[k] - old[k], *magnitude].map(|distance| distance * distance / self.steps[k])
        });
        let unit = (moved / expected).sqrt();
        if !unit.is_normal() {
            return;
        }
        let decayed = if self.movement.is_finite() { MOVEMENT_DECAY * self.movement } else { 0.0 };
        self.movement = unit.max(decayed);
        sum_over(executor, &mut self.magnitudes, |k, magnitude| {
            let ratio = (new[k] - old[k]) / (unit * *magnitude);
            let factor = ((ratio * ratio + floor * floor) / (1.0 + floor * floor)).sqrt().sqrt();
            let initial = self.initial_magnitudes[k];
            // Otherwise a variable that has rested for many epochs needs as many to move again.
            let factor = factor * (initial / *magnitude).sqrt().sqrt().sqrt().sqrt();
            *magnitude =
                (*magnitude * factor).clamp(initial / ADAPTATION_RANGE, initial * ADAPTATION_RANGE);
            []
        });
    }
}

#[derive(Clone, Debug)]
pub struct Preconditioner {
    pub columns: Side,
    pub rows: Side,
    movement_floor: f64,
}

impl Preconditioner {
    pub fn new(problem: &Problem) -> Self {
        let rows = Side::new(&problem.rows, |_| 1.0);
        let columns = Side::new(&problem.columns, |row| rows.magnitudes[row]);
        let mut preconditioner = Self { columns, rows, movement_floor: MOVEMENT_FLOOR };
        preconditioner.compute_steps(&Executor::default(), problem);
        preconditioner
    }

    fn compute_steps(&mut self, executor: &Executor, problem: &Problem) {
        self.columns.compute_steps(executor, &problem.columns, &self.rows);
        self.rows.compute_steps(executor, &problem.rows, &self.columns);
    }

    pub fn adapt(&mut self, executor: &Executor, problem: &Problem, old: &Point, new: &Point) {
        self.columns.adapt(executor, &old.primal, &new.primal, self.movement_floor);
        self.rows.adapt(executor, &old.duals, &new.duals, self.movement_floor);
        self.compute_steps(executor, problem);
    }

    /// Keeps the adapted magnitudes of the columns, and of each row that is `old_rows[row]` of the
    /// previous problem. The other rows count as cuts.
    pub fn replace_rows(
        &mut self,
        executor: &Executor,
        problem: &Problem,
        old_rows: &[Option<usize>],
    ) {
        self.movement_floor = WARM_MOVEMENT_FLOOR;
        let mut magnitudes = vec![0.0; old_rows.len()];
        fill_values(executor, &mut magnitudes, |row| match old_rows[row] {
            Some(old_row) => self.rows.initial_magnitudes[old_row],
            None => compute_cut_magnitude(problem.get_row(row)),
        });
        let rows = Side {
            initial_magnitudes: magnitudes.clone(),
            steps: magnitudes.clone(),
            magnitudes,
            movement: self.rows.movement,
        };
        let mut old = std::mem::replace(&mut self.rows, rows);
        for side in [&mut old, &mut self.columns] {
            sum_over(executor, &mut side.magnitudes, |index, magnitude| {
                *magnitude *= (side.initial_magnitudes[index] / *magnitude).powf(RESET_EXPONENT);
                []
            });
        }
        // A new row gets a multiple of the median adaptation of the old ones.
        let mut factors: Vec<f64> = old
            .magnitudes
            .iter()
            .zip(&old.initial_magnitudes)
            .map(|(new, old)| new / old)
            .collect();
        let median = match factors.len() {
            0 => 1.0,
            count => *factors.select_nth_unstable_by(count / 2, f64::total_cmp).1,
        };
        for (magnitude, old_row) in self.rows.magnitudes.iter_mut().zip(old_rows) {
            *magnitude =
                old_row.map_or(*magnitude * median * NEW_ROW_FACTOR, |row| old.magnitudes[row]);
        }
        self.compute_steps(executor, problem);
    }

    /// Returns the scaled logarithm of the adaptation of each column, and then of each row.
    pub fn export_adaptations(&self) -> Vec<i8> {
        let sides = [&self.columns, &self.rows].into_iter();
        let pairs = sides.flat_map(|side| side.magnitudes.iter().zip(&side.initial_magnitudes));
        pairs
            .map(|(magnitude, initial)| {
                (LOGARITHM_SCALE * ((magnitude / initial) as f32).ln()) as i8
            })
            .collect()
    }

    pub fn set_adaptations(&mut self, executor: &Executor, problem: &Problem, adaptations: &[i8]) {
        let sides = [&mut self.columns, &mut self.rows].into_iter();
        let pairs = sides.flat_map(|side| side.magnitudes.iter_mut().zip(&side.initial_magnitudes));
        for ((magnitude, initial), &adaptation) in pairs.zip(adaptations) {
            *magnitude = initial * f64::from((f32::from(adaptation) / LOGARITHM_SCALE).exp());
        }
        self.compute_steps(executor, problem);
    }

    /// Returns the norm of the scaled costs over that of the scaled right-hand sides.
    pub fn estimate_primal_weight(&self, problem: &Problem) -> f64 {
        let costs = problem
            .objective
            .iter()
            .zip(&self.columns.steps)
            .map(|(cost, step)| cost * cost * step);
        let sides = self
            .rows
            .steps
            .iter()
            .enumerate()
            .map(|(row, step)| get_side_magnitude(problem, row).powi(2) * step);
        let weight = (costs.sum::<f64>() / sides.sum::<f64>()).sqrt();
        if weight.is_normal() { weight } else { 1.0 }
    }
}

/// Returns the larger magnitude of the finite sides of `row`.
pub fn get_side_magnitude(problem: &Problem, row: usize) -> f64 {
    let sides = [problem.row_lower[row], problem.row_upper[row]];
    sides
        .into_iter()
        .filter(|side| side.is_finite())
        .fold(0.0, |largest, side| side.abs().max(largest))
}
