//! An immutable copy of the solution of the whole LP. Any thread can take a region from it while the LP goes on.

use std::sync::Arc;

use shunter_cuts::Cut;
use shunter_model::Problem;

use crate::{cut_lp::CutLp, packing::Iterate};

/// A longer cut is not used to derive further cuts.
const CUT_LENGTH_LIMIT: usize = 300;

pub struct LpView {
    pub model: Problem,
    /// `model` with `cuts` as further rows.
    pub problem: Problem,
    pub cuts: Arc<Vec<Arc<Cut>>>,
    /// By cut: its fractional columns, or 0 if no region takes it.
    pub fractional_counts: Vec<u16>,
    pub iterate: Iterate,
    pub reduced_costs: Vec<f64>,
}

pub fn is_fractional(value: f64) -> bool {
    value != value as i64 as f64
}

impl LpView {
    pub fn from_lp(lp: &CutLp) -> Self {
        let (solver, first_cut_row) = (&lp.solver, lp.model.row_count());
        let (problem, values) = (solver.get_problem(), solver.get_primal_values());
        let count_fractional_columns = |index: usize| {
            let columns = problem.get_row(first_cut_row + index).indices;
            if columns.len() > CUT_LENGTH_LIMIT || !lp.is_cut_useful(index) {
                return 0;
            }
            columns.iter().filter(|&&column| is_fractional(values[column as usize])).count() as u16
        };
        Self {
            model: lp.model.clone(),
            problem: problem.clone(),
            cuts: lp.cuts.clone(),
            fractional_counts: lp.map_cuts(count_fractional_columns),
            iterate: Iterate::from_solver(solver),
            reduced_costs: solver.get_estimated_reduced_costs().to_vec(),
        }
    }
}
