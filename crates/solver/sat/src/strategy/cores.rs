//! Moves the cost of a refuted set of terms, a *core*, into one sum variable (OLL).

use std::cmp::Reverse;

use rustc_hash::FxHashSet;

use crate::{
    literal::{Literal, Term, View},
    portfolio::Slice,
    solver::{Outcome, Solver},
};

/// The limits on the work of one attempt to shorten a core or to raise a bound, and of all attempts for one core.
const ATTEMPT_WORK: (u64, u64) = (1_000_000, 100_000_000);
const MINIMIZATION_ATTEMPT_COUNT: u64 = 20;

/// Replaces the `terms` of `core` by their sum, and raises its bound. Each literal of `core` puts a term above its root
/// bound, and finding it has taken `search_work`.
pub(super) fn relax_core(
    slice: &mut Slice,
    terms: &mut Vec<Term>,
    core: Vec<Literal>,
    search_work: u64,
) {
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
                Vec::from_iter(terms.iter_mut().filter(|term| views.contains(&term.view)));
            let weight =
                members.iter().map(|term| term.weight).min().expect("a core consists of terms");
            let Some(sum) =
                define_total(slice.solver, &Vec::from_iter(members.iter().map(|term| term.view)))
            else {
                slice.solver.search.is_stalled = true;
                return;
            };
            members.into_iter().for_each(|term| term.weight -= weight);
            terms.retain(|term| term.weight > 0);
            terms.push(Term { view: sum, weight });
            sum
        }
    };
    exhaust_view(slice, view, attempt_work);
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
