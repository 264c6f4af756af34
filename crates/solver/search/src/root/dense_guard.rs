//! Guards against a wrong choice of the dense engine.
//!
//! That engine has no propagation and no strong branching, so a few models take it millions of nodes
//! where the general engine needs a hundred. A small share of the work therefore goes to searches
//! of the whole problem with the general engine, each twice as long as the one before.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use shunter_relax::CertifiedBound;

use super::RootInput;
use crate::{
    pool::{Heuristic, Shared, ThreadContext},
    sub_mip::SubMipSearch,
    sub_mip_proof::exhaust_region,
};

const FIRST_WORK_LIMIT: f64 = 20_000.0;
/// A longer attempt would hold a thread for too long without a checkpoint.
const MAX_ATTEMPT_COUNT: u64 = 9;

pub(super) fn is_pure_binary(input: &RootInput) -> bool {
    let problem = &input.presolved.problem;
    let is_binary = |column: usize| {
        problem.is_integer[column]
            && problem.column_upper[column] - problem.column_lower[column] <= 1.0
            || input.presolved.cardinality_column == Some(column)
    };
    (0..problem.column_count()).all(is_binary)
}

/// Schedules the attempts, except for a pure binary problem, on which the choice is reliable.
pub(super) fn register_attempts(shared: &Shared, input: &RootInput) {
    if shared.settings.uses_auxiliary_searches && !is_pure_binary(input) {
        let attempts =
            Arc::new(GeneralAttempts { input: input.clone(), is_done: AtomicBool::new(false) });
        shared.update_state(|state| state.heuristics.register_heuristic(attempts));
    }
}

struct GeneralAttempts {
    input: RootInput,
    is_done: AtomicBool,
}

impl Heuristic for GeneralAttempts {
    fn get_name(&self) -> &'static str {
        "general engine"
    }

    fn is_applicable(&self, _has_solution: bool) -> bool {
        !self.is_done.load(Relaxed)
    }

    fn run_attempt(&self, context: &mut ThreadContext, call_index: u64) {
        self.is_done.fetch_or(call_index + 1 >= MAX_ATTEMPT_COUNT, Relaxed);
        context.columns = Some(self.input.columns.clone());
        let problem = &self.input.presolved.problem;
        let work_limit = FIRST_WORK_LIMIT * (1 << call_index.min(MAX_ATTEMPT_COUNT)) as f64;
        let sub_mip = SubMipSearch::new(
            context,
            problem,
            (&problem.column_lower, &problem.column_upper),
            work_limit,
        );
        if exhaust_region(context, &SubMipSearch { is_general_proof: true, ..sub_mip }) {
            context.shared.raise_root_bound(CertifiedBound::INFEASIBLE);
        }
    }
}
