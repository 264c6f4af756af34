//! When to dive, and with how much effort.

use shunter_model::Problem;

use super::{
    Improvement,
    dive::{DiveEffort, DiveStart, run_dive},
};
use crate::pool::ThreadContext;

/// Gives a first solution before any bound, about 30% above the bound on rail models.
const QUICK_DIVE: DiveEffort =
    DiveEffort { batch_share: 1.0, first_iteration_count: 500.0, iteration_count: 50.0 };
/// Starts from the solved relaxation, and ends about 12% above the bound on rail models.
const CAREFUL_DIVE: DiveEffort =
    DiveEffort { batch_share: 0.06, first_iteration_count: 0.0, iteration_count: 120.0 };

/// The first rounds of cuts make the dive some percent better.
const CAREFUL_DIVE_ROUND: usize = 2;
/// The dive is worth its time only while the incumbent is this far above the bound.
const CAREFUL_DIVE_GAP: f64 = 0.15;

/// The dives of one process.
pub(super) struct Diver<'a> {
    improvement: &'a Improvement,
    problem: &'a Problem,
    has_dived: bool,
}

impl<'a> Diver<'a> {
    pub fn new(improvement: &'a Improvement, problem: &'a Problem) -> Self {
        Self { improvement, problem, has_dived: false }
    }

    /// Dives without a relaxation, until any process has a point. The root solver leaves that to
    /// others if they are as strong.
    pub fn find_first_point(&self, context: &mut ThreadContext, thread_count: usize) {
        let (shared, problem) = (context.shared, self.problem);
        let is_obsolete = || {
            let assignment = self.improvement.link.get_assignment();
            self.improvement.is_point_expected(shared)
                || (assignment.solves_root && !assignment.is_diver)
        };
        if !is_obsolete() {
            let (values, duals) =
                (vec![0.0; problem.column_count()], vec![0.0; problem.row_count()]);
            let start = DiveStart { relaxation: problem, values, duals, kept_columns: Vec::new() };
            self.dive_to_point(context, start, QUICK_DIVE, thread_count, &is_obsolete);
        }
    }

    /// Returns whether to dive from the root's solution after `round_count` rounds.
    pub fn is_dive_due(&self, (bound, objective): (f64, f64), round_count: usize) -> bool {
        let assignment = self.improvement.link.get_assignment();
        // A repair can stall on a few rows, so dives go on until one gives a solution.
        if objective == f64::INFINITY {
            return assignment.is_diver || !assignment.solves_root;
        }
        assignment.is_diver
            && !self.has_dived
            && round_count > CAREFUL_DIVE_ROUND
            && objective - bound > CAREFUL_DIVE_GAP * bound.abs()
    }

    pub fn dive_from_relaxation(
        &mut self,
        context: &mut ThreadContext,
        (relaxation, values, duals): (&Problem, Vec<f64>, Vec<f64>),
        thread_count: usize,
    ) {
        let (shared, link) = (context.shared, &self.improvement.link);
        let has_incumbent = || shared.lock_state().incumbent_objective.is_some();
        self.has_dived |= has_incumbent();
        let is_obsolete = || !link.get_assignment().is_diver && has_incumbent();
        let start = DiveStart { relaxation, values, duals, kept_columns: Vec::new() };
        self.dive_to_point(context, start, CAREFUL_DIVE, thread_count, &is_obsolete);
    }

    fn dive_to_point(
        &self,
        context: &mut ThreadContext,
        start: DiveStart,
        effort: DiveEffort,
        thread_count: usize,
        is_obsolete: &dyn Fn() -> bool,
    ) {
        if let Some(values) =
            run_dive(context, self.problem, start, effort, thread_count, is_obsolete)
        {
            self.improvement.abandon_repair(context.shared);
            self.improvement.offer_point(values);
            self.improvement.exchange_solutions(context);
        }
    }
}
