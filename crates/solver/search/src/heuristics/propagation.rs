//! Schedules fix and propagate, and solves for the columns that it leaves.
//!
//! It finds a first solution where the root LP is slow and the feasibility jump fails on
//! equalities between continuous columns.

use std::sync::Arc;

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_construct::{FirstConflict, FixingRule, fix_integer_columns};
use shunter_model::Problem;
use shunter_settings::{Switch, define_switch};

use crate::{
    domain::Domain,
    pool::{Heuristic, ThreadContext},
    restriction::Restriction,
    sub_mip::SubMipSearch,
};

define_switch!(PROPAGATION, "heuristic.fix_and_propagate", true, "Fixing without an LP");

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

    fn get_switch(&self) -> Option<&'static Switch> {
        Some(&PROPAGATION)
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
            SubMipSearch::new(
                context,
                &self.problem,
                (&lower, &upper),
                WORK_PER_NONZERO * nonzero_count,
            )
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
        let random = &mut Xoshiro256PlusPlus::from_rng(&mut context.random);
        let should_stop = |has_conflict| has_conflict || context.should_stop();
        let variant = FixingRule::get_variant(call_index as usize);
        let conflict = fix_integer_columns(&self.problem, domain, variant, random, &should_stop);
        let Some(FirstConflict { fixed_share, trail_lengths }) = conflict else {
            return !context.should_stop();
        };
        domain.backtrack(trail_lengths[trail_lengths.len().saturating_sub(RELEASED_FIXING_COUNT)]);
        fixed_share > 0.5
    }
}
