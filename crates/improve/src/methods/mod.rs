//! The methods that search a neighbourhood. Each returns a feasible point of the subproblem.

mod dive;
mod sub_mip;
mod wedelin;

use shunter_model::Problem;

pub(crate) use self::{dive::dive_near_start, sub_mip::solve_sub_mip, wedelin::run_wedelin};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Method {
    SubMip,
    /// Wedelin's heuristic, for choice rows.
    Wedelin,
    /// The rounding of a first-order solution.
    Dive,
}

impl Method {
    /// Returns the ascending sizes, in matrix entries, for a problem that has `entry_count`.
    pub fn list_sizes(self, entry_count: usize) -> impl Iterator<Item = usize> {
        let (first_size, growth, limit) = match self {
            Self::SubMip => (2000, 2, usize::MAX / 2),
            Self::Wedelin => (80_000, 2, entry_count),
            Self::Dive => (12_000, 4, entry_count),
        };
        std::iter::successors(Some(first_size), move |&size| (size < limit).then(|| growth * size))
    }
}

/// Returns `problem` with `bias` as the cost of each unit by which a bounded integer column leaves
/// the bound at which `values` have it.
fn add_bias(problem: &Problem, values: &[f64], bias: f64) -> Problem {
    let compute_cost = |(column, &value): (usize, &f64)| {
        let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
        let is_biased = problem.is_integer[column] && (upper - lower).is_finite();
        let sign = f64::from(is_biased && value == lower) - f64::from(is_biased && value == upper);
        problem.objective[column] + sign * bias
    };
    Problem { objective: values.iter().enumerate().map(compute_cost).collect(), ..problem.clone() }
}
