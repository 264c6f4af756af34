//! Searches for any assignment below the best one, until there is none.

use rand::Rng;

use super::Strategy;
use crate::{literal::Term, portfolio::Slice, solver::Outcome};

pub(super) struct Descent {
    terms: Vec<Term>,
    guide_cost: i64,
}

impl Descent {
    pub fn new(terms: Vec<Term>) -> Self {
        Self { terms, guide_cost: i64::MAX }
    }
}

impl Strategy for Descent {
    fn advance_search(&mut self, slice: &mut Slice) {
        slice.solver.lower_cost_limit(slice.get_cost_limit());
        if let Some(best) = slice.get_best_assignment().filter(|best| best.cost < self.guide_cost) {
            self.guide_cost = best.cost;
            slice.solver.set_phases(&best.values);
            slice.solver.search.guide = best.values.to_vec();
            if slice.random.random_bool(0.5) {
                for view in self.terms.iter().map(|term| term.view) {
                    slice.solver.search.guide[view.get_variable()] =
                        view.get_sign() * slice.solver.get_root_lower(view);
                }
            }
        }
        if let Outcome::Satisfied(values) = slice.continue_search() {
            slice.submit_assignment(&values);
        }
    }
}
