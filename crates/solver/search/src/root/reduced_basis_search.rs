//! Searches a problem with relaxed equations of wide integers in the coordinates of a reduced lattice basis.
//!
//! Those suit equations that the optimum nearly meets. If other rows or the bounds define the optimum, they
//! are far worse than the columns. So the tree keeps the columns, and these searches of the whole problem take turns
//! with it, each twice as long as the one before (`journal/bugs/reduced_basis_stalls_goal_program.md`).

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use shunter_model::Problem;
use shunter_relax::CertifiedBound;

use crate::{
    pool::{Heuristic, Shared, ThreadContext},
    sources::is_large,
    sub_mip::SubMipSearch,
    sub_mip_proof::exhaust_region,
    sum_columns::has_reduced_sums,
};

const FIRST_WORK_LIMIT: f64 = 50_000.0;
const MAX_ATTEMPT_COUNT: u32 = 10;
/// With these, the attempts get about half as much work as the tree.
const SHARE_FACTOR: f64 = 10.0;
const WEIGHT: f64 = 30.0;

pub(super) fn register_attempts(shared: &Shared, problem: &Problem) {
    if shared.settings.uses_auxiliary_searches && !is_large(problem) && has_reduced_sums(problem) {
        let attempts = Arc::new(ReducedBasisAttempts { completed_count: 0.into() });
        shared.update_state(|state| state.heuristics.register_heuristic(attempts));
    }
}

struct ReducedBasisAttempts {
    completed_count: AtomicU32,
}

impl Heuristic for ReducedBasisAttempts {
    fn get_name(&self) -> &'static str {
        "reduced basis"
    }

    fn is_applicable(&self, _has_solution: bool) -> bool {
        self.completed_count.load(Relaxed) < MAX_ATTEMPT_COUNT
    }

    fn get_weight(&self, _has_solution: bool) -> f64 {
        WEIGHT
    }

    fn get_share_factor(&self) -> f64 {
        if self.is_applicable(true) { SHARE_FACTOR } else { 1.0 }
    }

    fn run_attempt(&self, context: &mut ThreadContext, _call_index: u64) {
        let (problem, index) =
            (context.shared.prepared.get_problem(), self.completed_count.load(Relaxed));
        let bounds = (&*problem.column_lower, &*problem.column_upper);
        let search =
            SubMipSearch::new(context, problem, bounds, FIRST_WORK_LIMIT * f64::from(1 << index));
        let search = SubMipSearch { is_general_proof: true, uses_reduced_basis: true, ..search };
        if exhaust_region(context, &search) {
            context.shared.raise_root_bound(CertifiedBound::INFEASIBLE);
        } else if !context.should_stop() {
            self.completed_count.fetch_max(index + 1, Relaxed);
        }
    }
}
