//! Searches for any assignment below the best one, until there is none.

use rand::Rng;

use super::Strategy;
use crate::{
    portfolio::Slice,
    solver::{Outcome, compute_luby_term},
};

/// After this many steps, it chooses again whether cost terms follow the best assignment or their cheapest value.
const GUIDE_STEP_COUNT: u64 = 8;
/// The work for one hint, and for all hints of a step.
const HINT_WORK: u64 = 500_000;
const TOTAL_HINT_WORK: u64 = 15_000_000;
/// The activities can hold a search in a hard part of the formula, although another part has a short refutation. So it
/// forgets them at intervals of a Luby sequence with this unit (`journal/decisions/conflict-driven-search.md`).
const RESET_WORK: u64 = 150_000_000;

#[derive(Default)]
pub(super) struct Descent {
    step_count: u64,
    guide_cost: Option<i64>,
    reset_count: u64,
    /// The work of the solver at the latest reset of its order.
    reset_work: u64,
}

impl Strategy for Descent {
    fn advance_search(&mut self, slice: &mut Slice) {
        slice.solver.lower_cost_limit(slice.get_cost_limit());
        self.step_count += 1;
        if let Some(best) = slice.get_best_assignment()
            && (self.guide_cost.replace(best.cost) != Some(best.cost)
                || self.step_count.is_multiple_of(GUIDE_STEP_COUNT))
        {
            let mut guide = best.values.to_vec();
            if slice.random.random_bool(0.5) {
                slice.solver.minimize_cost_terms(&mut guide);
            }
            slice.solver.search.guide = guide;
        }
        if slice.solver.work - self.reset_work
            > RESET_WORK * compute_luby_term(self.reset_count + 1)
        {
            (self.reset_count, self.reset_work) = (self.reset_count + 1, slice.solver.work);
            slice.solver.rotate_order(slice.random);
        }
        derive_hints(slice);
        if let Outcome::Satisfied(values) = slice.continue_search() {
            slice.submit_assignment(&values);
        }
    }
}

/// Tries to refute the negation of each hint. The solver then learns it with a proof, and exports it.
fn derive_hints(slice: &mut Slice) {
    let start_work = slice.solver.work;
    while slice.solver.work < start_work + TOTAL_HINT_WORK
        && let Some(literals) = slice.take_hint()
    {
        slice.solver.set_assumptions(literals.into_iter().map(|literal| !literal));
        slice.run_search(HINT_WORK);
        slice.solver.set_assumptions([]);
    }
}
