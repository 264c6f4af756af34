//! Schedules the feasibility jump, which needs no LP, until the pool has a solution.

use std::sync::Arc;

use rand::Rng;
use shunter_heuristics::FeasibilityJump;
use shunter_model::Problem;
use shunter_settings::{Switch, define_switch};

use crate::{
    pool::{Heuristic, ThreadContext},
    restriction::Restriction,
};

define_switch!(JUMP, "heuristic.feasibility_jump", true, "Local search for a first solution");

/// The estimated microseconds of one visit of a matrix entry.
const VISIT_WORK: f64 = 0.005;

pub(super) struct JumpSearch {
    pub problem: Problem,
    pub columns: Arc<Restriction>,
}

impl Heuristic for JumpSearch {
    fn get_name(&self) -> &'static str {
        "feasibility jump"
    }

    fn get_switch(&self) -> Option<&'static Switch> {
        Some(&JUMP)
    }

    fn is_applicable(&self, has_solution: bool) -> bool {
        !has_solution
    }

    fn run_attempt(&self, context: &mut ThreadContext, call_index: u64) {
        context.columns = Some(self.columns.clone());
        let visit_limit = 10 * (call_index + 3) * (self.problem.nonzero_count() as u64 + 100);
        FeasibilityJump::new(&self.problem, context.random.random())
            .run_search(context, visit_limit);
        context.add_work(VISIT_WORK * visit_limit as f64);
    }
}
