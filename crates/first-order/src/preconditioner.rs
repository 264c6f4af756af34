//! Diagonal preconditioning: Ruiz equilibration, then Pock and Chambolle's scaling.

use shunter_model::{Problem, SparseMatrix};

const RUIZ_PASS_COUNT: usize = 4;

/// With `R = diag(rows)` and `C = diag(columns)`, the spectral norm of `R A C` is at most 1.
#[derive(Clone, Debug)]
pub struct Scales {
    pub rows: Vec<f64>,
    pub columns: Vec<f64>,
}

/// Divides each scale by the square root of the norm of its scaled vector.
fn rescale(
    matrix: &SparseMatrix,
    scales: &[f64],
    other_scales: &[f64],
    combine: impl Fn(f64, f64) -> f64,
) -> Vec<f64> {
    let rescale_vector = |(index, &scale): (usize, &f64)| {
        let magnitudes =
            matrix.get_vector(index).iter().map(|(other, value)| value.abs() * other_scales[other]);
        let norm = scale * magnitudes.fold(0.0, &combine);
        if norm > 0.0 { scale / norm.sqrt() } else { scale }
    };
    scales.iter().enumerate().map(rescale_vector).collect()
}

impl Scales {
    pub fn compute(problem: &Problem) -> Self {
        let mut scales = Self {
            rows: vec![1.0; problem.row_count()],
            columns: vec![1.0; problem.column_count()],
        };
        for _ in 0..RUIZ_PASS_COUNT {
            scales =
                scales.apply_pass(problem, |left, right| if left > right { left } else { right });
        }
        scales.apply_pass(problem, |left, right| left + right)
    }

    fn apply_pass(&self, problem: &Problem, combine: impl Fn(f64, f64) -> f64) -> Self {
        Self {
            rows: rescale(&problem.rows, &self.rows, &self.columns, &combine),
            columns: rescale(&problem.columns, &self.columns, &self.rows, &combine),
        }
    }

    /// Returns the norm of the scaled costs over that of the scaled right-hand sides.
    pub fn estimate_primal_weight(&self, problem: &Problem) -> f64 {
        let costs =
            problem.objective.iter().zip(&self.columns).map(|(cost, scale)| (cost * scale).powi(2));
        let sides = self
            .rows
            .iter()
            .enumerate()
            .map(|(row, scale)| (get_side_magnitude(problem, row) * scale).powi(2));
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
