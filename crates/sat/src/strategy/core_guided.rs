//! Assumes the lowest value of each cost term, and replaces the terms of each refuted set, a *core*, by their sum (OLL).

use std::cmp::Reverse;

use rustc_hash::FxHashSet;

use super::Strategy;
use crate::{
    literal::{Literal, Term, View},
    portfolio::Slice,
    solver::{Outcome, Solver},
};

/// The limits on the work of one attempt to shorten a core or to raise a bound, and of all attempts for one core.
const ATTEMPT_WORK: (u64, u64) = (1_000_000, 100_000_000);
const MINIMIZATION_ATTEMPT_COUNT: u64 = 20;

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
    pub fn new(terms: Vec<Term>) -> Self {
        let min_weight = terms.iter().map(|term| term.weight / 2 + 1).max().unwrap_or(1);
        let active_variable_count =
            terms.iter().map(|term| term.view.get_variable() + 1).max().unwrap_or(0);
        Self { terms, min_weight, active_variable_count, search_start_work: None }
    }

    fn start_search(&mut self, slice: &mut Slice) {
        slice.solver.lower_cost_limit(slice.get_cost_limit());
        slice.solver.limit_cost_terms(&self.terms);
        slice.offer_bound(&self.terms);
        let is_assumed = |term: &&Term| {
            term.weight >= self.min_weight && term.view.get_variable() < self.active_variable_count
        };
        let solver = &mut *slice.solver;
        let views = self.terms.iter().filter(is_assumed).map(|term| term.view);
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

    fn relax_core(&mut self, slice: &mut Slice, core: Vec<Literal>, search_work: u64) {
        let attempt_work =
            (search_work / MINIMIZATION_ATTEMPT_COUNT).clamp(ATTEMPT_WORK.0, ATTEMPT_WORK.1);
        let core = minimize_core(slice, core, attempt_work);
        let is_stale =
            core.iter().any(|literal| slice.solver.get_root_lower(literal.view) >= literal.bound);
        let view = match core[..] {
            [literal] => literal.view,
            _ if is_stale || core.is_empty() => return,
            _ => {
                let views = FxHashSet::from_iter(core.iter().map(|literal| literal.view));
                let members =
                    Vec::from_iter(self.terms.iter_mut().filter(|term| views.contains(&term.view)));
                let weight =
                    members.iter().map(|term| term.weight).min().expect("a core consists of terms");
                let Some(sum) = define_total(
                    slice.solver,
                    &Vec::from_iter(members.iter().map(|term| term.view)),
                ) else {
                    slice.solver.search.is_stalled = true;
                    return;
                };
                members.into_iter().for_each(|term| term.weight -= weight);
                self.terms.retain(|term| term.weight > 0);
                self.terms.push(Term { view: sum, weight });
                sum
            }
        };
        exhaust_view(slice, view, attempt_work);
    }
}

impl Strategy for CoreGuided {
    fn advance_search(&mut self, slice: &mut Slice) {
        if self.search_start_work.is_none()
            || slice.get_cost_limit() < slice.solver.get_cost_limit()
        {
            self.start_search(slice);
        }
        match slice.continue_search() {
            Outcome::Unknown => return,
            Outcome::Satisfied(values) => {
                slice.submit_assignment(&values);
                self.extend_assumptions(slice.solver);
            }
            Outcome::Refuted(core) => {
                let search_work = slice.solver.work - self.search_start_work.unwrap_or(0);
                self.relax_core(slice, core, search_work);
            }
        }
        self.search_start_work = None;
    }
}

/// Returns the root of a balanced tree of sums. Lemmas on its inner nodes generalize as those on a totalizer do.
fn define_total(solver: &mut Solver, views: &[View]) -> Option<View> {
    if let [view] = *views {
        return Some(view);
    }
    let (first, second) = views.split_at(views.len() / 2);
    let (first, second) = (define_total(solver, first)?, define_total(solver, second)?);
    solver.define_sum(first, second)
}

/// Removes each literal without which a short search refutes the others.
fn minimize_core(slice: &mut Slice, mut core: Vec<Literal>, attempt_work: u64) -> Vec<Literal> {
    let (work_limit, mut necessary) =
        (slice.solver.work + MINIMIZATION_ATTEMPT_COUNT * attempt_work, Vec::new());
    core.sort_by_key(|literal| Reverse(slice.solver.get_activity(literal.view).to_bits()));
    while core.len() + necessary.len() > 1
        && slice.solver.work < work_limit
        && !slice.should_stop()
        && let Some(candidate) = core.pop()
    {
        slice
            .solver
            .set_assumptions(necessary.iter().chain(&core).map(|&literal: &Literal| !literal));
        match slice.run_search(attempt_work) {
            Outcome::Refuted(subset) => {
                let views = FxHashSet::from_iter(subset.iter().map(|literal| literal.view));
                [&mut core, &mut necessary]
                    .into_iter()
                    .for_each(|literals| literals.retain(|literal| views.contains(&literal.view)));
                continue;
            }
            Outcome::Satisfied(values) => slice.submit_assignment(&values),
            Outcome::Unknown => {}
        }
        necessary.push(candidate);
    }
    [necessary, core].concat()
}

/// Raises the root bound of `view` in doubling steps, as far as short searches prove.
fn exhaust_view(slice: &mut Slice, view: View, attempt_work: u64) {
    let (mut step, mut success_count) = (1, 0);
    while step > 0 && !slice.solver.is_infeasible() && !slice.should_stop() {
        let (lower, upper) = (slice.solver.get_root_lower(view), slice.solver.get_root_upper(view));
        if lower == upper {
            return;
        }
        step = step.min(upper - lower);
        slice.solver.set_assumptions([Literal::at_most(view, lower + step - 1)]);
        match slice.run_search(attempt_work) {
            Outcome::Refuted(_) => {
                success_count += 1;
                step <<= i32::from(success_count > 2);
                continue;
            }
            Outcome::Satisfied(values) => slice.submit_assignment(&values),
            Outcome::Unknown => {}
        }
        (step, success_count) = (step / 2, 0);
    }
}
