//! Assumes the lowest value of each cost term, and relaxes each core until the rest is satisfiable.
//!
//! Below the cost of a good incumbent, no subset of the assumptions is easy to satisfy. So the search ignores the cost limit while
//! it finds cores quickly, and adds further assumptions when a search is long (`journal/decisions/conflict-driven-search.md`).

use std::cmp::Reverse;

use super::{Strategy, cores::relax_core};
use crate::{
    literal::{Literal, Term},
    portfolio::Slice,
    solver::{Outcome, Solver},
};

/// A search is long after this work, plus that for each entry of the formula.
const LONG_SEARCH_WORK: (u64, u64) = (80_000_000, 200);
/// A search with all assumptions gets the cost limit once it is this many times as long.
const COST_LIMIT_DELAY_FACTOR: u64 = 10;

pub(super) struct CoreGuided {
    /// Their sum equals the cost.
    terms: Vec<Term>,
    /// Only the terms with at least this weight are assumed (stratification).
    min_weight: i64,
    /// Later sum variables are assumed only once the other terms are satisfiable, so that cores stay small.
    active_variable_count: usize,
    /// The work of the solver when the current search began, or `None` between two searches.
    search_start_work: Option<u64>,
}

impl CoreGuided {
    pub fn new(terms: Vec<Term>, solver: &mut Solver) -> Self {
        // On reduced costs, the limit fixes many terms at once.
        solver.search.keeps_cost_limit = solver.formula.prices.is_none();
        let min_weight = terms.iter().map(|term| term.weight / 2 + 1).max().unwrap_or(1);
        let active_variable_count =
            terms.iter().map(|term| term.view.get_variable() + 1).max().unwrap_or(0);
        Self { terms, min_weight, active_variable_count, search_start_work: None }
    }

    fn is_assumed(&self, term: &Term) -> bool {
        term.weight >= self.min_weight && term.view.get_variable() < self.active_variable_count
    }

    /// Restricts a long search further, so that it ends with a core.
    fn restrict_long_search(&mut self, solver: &mut Solver, search_work: u64) {
        let long_work =
            LONG_SEARCH_WORK.0 + LONG_SEARCH_WORK.1 * solver.formula.count_entries() as u64;
        if search_work > long_work && !self.terms.iter().all(|term| self.is_assumed(term)) {
            self.extend_assumptions(solver);
            self.search_start_work = None;
        } else if search_work > COST_LIMIT_DELAY_FACTOR * long_work {
            solver.search.keeps_cost_limit = false;
        }
    }

    fn start_search(&mut self, slice: &mut Slice) {
        if !slice.solver.search.keeps_cost_limit {
            slice.solver.lower_cost_limit(slice.get_cost_limit());
        }
        slice.solver.limit_cost_terms(&self.terms);
        slice.offer_bound(&self.terms);
        let solver = &mut *slice.solver;
        let views = self.terms.iter().filter(|term| self.is_assumed(term)).map(|term| term.view);
        let assumptions =
            Vec::from_iter(views.map(|view| Literal::at_most(view, solver.get_root_lower(view))));
        solver.set_assumptions(assumptions);
        solver.work += 40 * self.terms.len() as u64;
        self.search_start_work.get_or_insert(solver.work);
    }

    /// Assumes the new sum variables, or else the next lighter terms.
    fn extend_assumptions(&mut self, solver: &Solver) {
        if self.terms.iter().all(|term| term.view.get_variable() < self.active_variable_count) {
            let weights = self
                .terms
                .iter()
                .map(|term| term.weight)
                .filter(|&weight| weight < self.min_weight);
            self.min_weight = weights.max().unwrap_or(0) / 2 + 1;
        }
        self.active_variable_count = solver.count_variables();
        self.terms.sort_by_key(|term| Reverse(term.weight));
    }
}

impl Strategy for CoreGuided {
    fn advance_search(&mut self, slice: &mut Slice) {
        if self.search_start_work.is_none()
            || (!slice.solver.search.keeps_cost_limit
                && slice.get_cost_limit() < slice.solver.get_cost_limit())
        {
            self.start_search(slice);
        }
        let outcome = slice.continue_search();
        let search_work = slice.solver.work - self.search_start_work.unwrap_or(0);
        match outcome {
            Outcome::Unknown => return self.restrict_long_search(slice.solver, search_work),
            Outcome::Satisfied(values) => {
                slice.submit_assignment(&values);
                self.extend_assumptions(slice.solver);
            }
            Outcome::Refuted(core) => relax_core(slice, &mut self.terms, core, search_work),
        }
        self.search_start_work = None;
    }
}
