//! Turns a solution of the relaxation into a nearly integral one, by penalties that rise slowly.
//!
//! No column is ever fixed for good, so the relaxation stays feasible and can undo a bad decision.
//! Cheap decisions settle first, in all parts of the model at once. The epochs iterate only on the
//! columns and rows that can move. `journal/decisions/diving.md` and `journal/decisions/dive-working-set.md` have the
//! experiments behind the constants.

mod engine;
mod margins;
mod penalty;
mod phase;
mod point;
mod scaling;
mod switches;
mod working_set;

use shunter_model::Problem;

use self::phase::PhaseState;
pub use self::{
    margins::{find_all_budgets, find_budgets},
    penalty::estimate_cost_scale,
    phase::count_rounding_threads,
    point::RoundedPoint,
    scaling::estimate_column_magnitudes,
};

/// Progress means that at most this share of the unsettled columns remains.
const PROGRESS_SHARE: f64 = 0.7;
const MAX_DECISION_RANGE: f64 = 3.0;

/// Returns whether `column` is continuous or has so large a range that it usually follows from the
/// others, as the stock in a network does.
pub fn is_dependent(problem: &Problem, column: usize) -> bool {
    !problem.is_integer[column]
        || problem.column_upper[column] - problem.column_lower[column] > MAX_DECISION_RANGE
}

/// How much a [`Rounding`] spends.
#[derive(Clone, Copy, Debug)]
pub struct RoundingSchedule {
    /// Epochs that solve the relaxation before the rounding starts.
    pub warm_up_epoch_count: usize,
    /// The first weight of each column that the start uses. During the warm-up it pulls the column
    /// to its start value. All weights are relative to the cost of a typical decision.
    pub warm_up_pull: f32,
    /// The first weight that all columns share.
    pub first_level: f32,
    /// Its factor from one epoch to the next.
    pub level_growth: f32,
    /// Iterations per epoch.
    pub epoch_length: usize,
    /// The epochs of a phase, after which the penalties stiffen unless there is progress. The first phase
    /// also lasts while the level rises. [`RoundingRequest::is_urgent`] halves this.
    pub phase_epoch_count: usize,
    /// The rounding stalls after this many epochs without progress.
    pub stall_epoch_count: usize,
    pub epoch_limit: usize,
}

/// The input of a [`Rounding`].
#[derive(Clone, Copy)]
pub struct RoundingRequest<'a> {
    pub model: &'a Problem,
    /// `model`, with or without cuts as its last rows. Its costs may differ.
    pub relaxation: &'a Problem,
    pub values: &'a [f64],
    /// One for each row of `relaxation`.
    pub duals: &'a [f64],
    pub schedule: RoundingSchedule,
    /// The share of each budget, such as a fleet, that the rounding leaves to a later repair.
    pub margin_share: f64,
    /// Whether to reach a nearly feasible point sooner, at some cost in the objective.
    pub is_urgent: bool,
    /// Epochs before the warm-up, for `values` and `duals` that are far from solving the relaxation.
    pub cold_epoch_count: usize,
    pub seed: u64,
}

/// Gets the number of threads that the next epoch can use. Returns how many it has, or `None` to stop.
pub type ThreadRequest<'a> = &'a dyn Fn(usize) -> Option<usize>;

/// A resumable rounding. Its results do not depend on the thread count.
pub struct Rounding {
    state: PhaseState,
    /// The unsettled count after the last phase.
    previous_count: usize,
    /// The point with the fewest unsettled columns.
    best_point: Option<RoundedPoint>,
    /// The unsettled count and the epoch of the last progress.
    milestone: (usize, usize),
}

impl Rounding {
    pub fn new(request: RoundingRequest) -> Self {
        Self {
            state: PhaseState::new(request),
            previous_count: usize::MAX,
            best_point: None,
            milestone: (usize::MAX, 0),
        }
    }

    /// Runs phases until at most `unsettled_limit` columns are unsettled, or until the rounding
    /// stalls or reaches its epoch limit. Returns the best point, or `None` on a stop request, after
    /// which another call continues.
    pub fn run_phases(
        &mut self,
        unsettled_limit: usize,
        request_threads: ThreadRequest,
    ) -> Option<&RoundedPoint> {
        while self.best_point.as_ref().is_none_or(|point| {
            point.get_unsettled_count() > unsettled_limit && !self.has_stalled()
        }) {
            self.run_phase(unsettled_limit, request_threads)?;
        }
        self.best_point.as_ref()
    }

    /// Makes the next [`Self::run_phases`] go on after a stall, and return another point. Returns
    /// false at the epoch limit.
    pub fn resume_phases(&mut self) -> bool {
        self.milestone.1 = self.state.get_epoch();
        let can_resume = self.state.get_epoch() < self.state.schedule.epoch_limit;
        if can_resume {
            self.best_point = None;
        }
        can_resume
    }

    fn has_stalled(&self) -> bool {
        let stall_epoch = self.milestone.1 + self.state.schedule.stall_epoch_count;
        self.state.get_epoch() >= stall_epoch.min(self.state.schedule.epoch_limit)
    }

    fn run_phase(&mut self, unsettled_limit: usize, request_threads: ThreadRequest) -> Option<()> {
        let point = self.state.run_phase(unsettled_limit, request_threads)?;
        let count = point.get_unsettled_count();
        let is_progress = |earlier: usize| (count as f64) < PROGRESS_SHARE * earlier as f64;
        if !is_progress(std::mem::replace(&mut self.previous_count, count)) {
            self.state.stiffen_penalties();
        }
        if is_progress(self.milestone.0) {
            self.milestone = (count, self.state.get_epoch());
        }
        tracing::trace!(
            epoch = self.state.get_epoch(),
            fractional = point.fractional_columns.len(),
            violated = point.violated_rows.len(),
            objective = self.state.model.compute_objective(&point.values),
            "rounding phase"
        );
        if self.best_point.as_ref().is_none_or(|best| count < best.get_unsettled_count()) {
            self.best_point = Some(point);
        }
        Some(())
    }
}
