//! What a relaxation says about where a point can improve.

use shunter_model::Problem;

/// An approximate solution of the relaxation. Nothing relies on its accuracy.
pub struct Guide {
    /// The model, with any cuts as its last rows.
    pub(crate) relaxation: Problem,
    pub(crate) values: Vec<f64>,
    pub(crate) duals: Vec<f64>,
    pub(crate) reduced_costs: Vec<f64>,
    /// A reduced cost that is typical of the columns that the relaxation does not use.
    pub(crate) price_scale: f64,
}

impl Guide {
    /// `problem` is the relaxation, which may have cuts.
    pub fn new(problem: &Problem, values: Vec<f64>, duals: &[f64]) -> Self {
        let get_reduced_cost = |column: usize| {
            let entries = problem.get_column(column).iter();
            problem.objective[column] - entries.map(|(row, value)| duals[row] * value).sum::<f64>()
        };
        let reduced_costs: Vec<_> = (0..problem.column_count()).map(get_reduced_cost).collect();
        let total: f64 = reduced_costs.iter().map(|cost| cost.abs()).sum();
        let price_scale = total / reduced_costs.len().max(1) as f64 + 1e-9;
        Self {
            relaxation: problem.clone(),
            values,
            duals: duals.to_vec(),
            reduced_costs,
            price_scale,
        }
    }

    pub fn get_values(&self) -> &[f64] {
        &self.values
    }

    /// Returns a guide that prefers the columns of `values` and cheap columns.
    pub fn from_point(problem: &Problem, values: Vec<f64>) -> Self {
        Self::new(problem, values, &vec![0.0; problem.row_count()])
    }
}
