//! Fix and propagate: assigns the integer columns without an LP, and then solves for the rest.
//!
//! It finds a first solution where the root LP is slow and the feasibility jump fails on
//! equalities between continuous columns.

use std::sync::Arc;

use rand::{Rng, seq::SliceRandom};
use shunter_model::Problem;
use shunter_tree::Side;

use super::locks::Locks;
use crate::{
    domain::{BoundChange, Domain},
    pool::{Heuristic, ThreadContext},
    restriction::Restriction,
    sub_mip::SubMip,
};

/// After a conflict, this many of the latest fixings are left to the sub-MIP too.
const RELEASED_FIXING_COUNT: usize = 20;
/// The work limit of the sub-MIP, for each nonzero.
const WORK_PER_NONZERO: f64 = 5.0;

pub(super) struct FixAndPropagate {
    pub problem: Problem,
    pub columns: Arc<Restriction>,
}

impl Heuristic for FixAndPropagate {
    fn get_name(&self) -> &'static str {
        "fix and propagate"
    }

    fn is_applicable(&self, has_solution: bool) -> bool {
        !has_solution
    }

    fn run_attempt(&self, context: &mut ThreadContext, call_index: u64) {
        context.columns = Some(self.columns.clone());
        let nonzero_count = self.problem.nonzero_count() as f64;
        context.add_work(0.1 * nonzero_count);
        let mut domain = Domain::new(&self.problem);
        if domain.propagate().is_ok() && self.fix_columns(context, &mut domain, call_index) {
            let (lower, upper) = domain.get_integer_bounds();
            let submit_solution = context.create_solution_sink();
            SubMip::new(context, &self.problem, (&lower, &upper), WORK_PER_NONZERO * nonzero_count)
                .solve(context, move |values| _ = submit_solution(values));
        }
    }
}

impl FixAndPropagate {
    /// Fixes columns until the first conflict. Returns whether that covers most of them.
    fn fix_columns(
        &self,
        context: &mut ThreadContext,
        domain: &mut Domain,
        call_index: u64,
    ) -> bool {
        let (problem, locks) = (&self.problem, Locks::new(&self.problem));
        let mut columns: Vec<_> =
            (0..problem.column_count()).filter(|&column| problem.is_integer[column]).collect();
        if call_index >= 3 {
            columns.shuffle(&mut context.random);
        }
        let mut trail_lengths = Vec::new();
        for (index, &column) in columns.iter().enumerate() {
            if domain.is_fixed(column) {
                continue;
            }
            let [down_locks, up_locks] = locks.get_counts(column);
            let is_up = match call_index % 3 {
                0 if down_locks != up_locks => up_locks < down_locks,
                0 | 1 => down_locks > 0,
                _ => {
                    problem.objective[column] < 0.0
                        || (problem.objective[column] == 0.0 && context.random.random())
                }
            };
            trail_lengths.push(domain.get_trail_length());
            if !fix_toward_side(domain, column, if is_up { Side::Up } else { Side::Down }) {
                domain.backtrack(
                    trail_lengths[trail_lengths.len().saturating_sub(RELEASED_FIXING_COUNT)],
                );
                return 2 * index > columns.len();
            }
            if context.should_stop() {
                return false;
            }
        }
        true
    }
}

/// Fixes `column` at its bound on `side`, or else at the nearest bound that propagation leaves.
fn fix_toward_side(domain: &mut Domain, column: usize, side: Side) -> bool {
    let get_value = |domain: &Domain, side: Side| {
        let (lower, upper) = (domain.get_lower()[column], domain.get_upper()[column]);
        let value = if side == Side::Up { upper } else { lower };
        if value.is_finite() { value } else { 0f64.clamp(lower, upper) }
    };
    let value = get_value(domain, side);
    if domain.try_fix_column(column, value) {
        return true;
    }
    let exclusion = match side {
        Side::Up => BoundChange::upper(column, value - 1.0),
        Side::Down => BoundChange::lower(column, value + 1.0),
    };
    domain.apply_change(exclusion).is_ok()
        && [side, side.get_opposite()]
            .into_iter()
            .any(|side| domain.try_fix_column(column, get_value(domain, side)))
}
