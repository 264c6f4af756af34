//! Cuts from the column bounds that propagation derives in the terms of a disjunction.
//!
//! Propagation removes a big-M coefficient exactly, whatever its size, and reaches the columns that are
//! at a bound. A lift-and-project LP sees neither (`journal/decisions/probing-cuts.md`).

mod box_tree;
mod hulls;
mod products;
mod supports;

use shunter_model::ProblemBuilder;
use shunter_propagate::Domain;

use crate::point::Point;

/// Returns the propagated domain of the first `model_row_count` rows, unless they are infeasible.
/// Earlier cuts are long and imply few bounds.
fn create_domain(point: &Point, model_row_count: usize) -> Option<Domain> {
    let (problem, mut builder) = (point.problem, ProblemBuilder::default());
    for state in &point.variables[..problem.column_count()] {
        builder.add_column(0.0, state.lower, state.upper, state.is_integral);
    }
    for row in 0..model_row_count {
        builder.add_row(
            problem.row_lower[row],
            problem.row_upper[row],
            problem.get_row(row).iter(),
        );
    }
    let mut domain = Domain::new(&builder.build());
    domain.propagate().is_ok().then_some(domain)
}
