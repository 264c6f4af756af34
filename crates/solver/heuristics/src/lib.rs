//! Primal heuristics that need no relaxation.
//!
//! Invariant: a heuristic only proposes points. The caller verifies each of them.

mod choice;
mod feasibility_jump;
mod greedy;
mod index_set;
mod tabu_search;

pub use choice::{ChoiceMethod, ChoiceSearch};
pub use feasibility_jump::FeasibilityJump;
pub use greedy::find_greedy_point;
pub use index_set::IndexSet;
use shunter_model::Problem;
pub use tabu_search::TabuSearch;

/// Returns the nearest point to `values` that satisfies the column bounds and integrality.
fn round_to_domains(problem: &Problem, values: &[f64]) -> Vec<f64> {
    let round_value = |(column, &value): (usize, &f64)| {
        let value = if problem.is_integer[column] { value.round() } else { value };
        value.max(problem.column_lower[column]).min(problem.column_upper[column])
    };
    values.iter().enumerate().map(round_value).collect()
}
