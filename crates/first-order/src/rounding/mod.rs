//! Turns a solution of the relaxation into a nearly integral one, by penalties that rise slowly.
//!
//! No column is ever fixed for good, so the relaxation stays feasible and can undo a bad decision.
//! Cheap decisions settle first, in all parts of the model at once. As the unsettled columns become
//! few, each phase iterates only on the region around them. `journal/diving.md` has the experiments
//! behind the constants.

mod engine;
mod margins;
mod penalty;
mod phase;
mod region;
mod scaling;
mod switches;

use shunter_model::Problem;

pub use self::{
    margins::{find_all_budgets, find_budgets},
    penalty::estimate_cost_scale,
    phase::count_rounding_threads,
    region::RoundedPoint,
    scaling::estimate_column_magnitudes,
};
use self::{phase::PhaseState, region::Restriction};

/// A region has this many columns for each unsettled one, at first.
const FIRST_REGION_FACTOR: f64 = 60.0;
/// The factor grows by this much after each phase without progress.
const REGION_GROWTH: f64 = 3.0;
/// Added to the unsettled columns, so that the last few still get a region with room to move.
const UNSETTLED_MARGIN: usize = 100;
/// Progress means that at most this share of the unsettled columns remains.
const PROGRESS_SHARE: f64 = 0.7;
/// The rounding gives up after this many epochs without progress.
const STALL_EPOCH_COUNT: usize = 75;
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
    /// The end of the last phase.
    point: Option<RoundedPoint>,
    /// The point with the fewest unsettled columns.
    best_point: Option<RoundedPoint>,
    /// The columns of the last phase.
    is_free: Vec<bool>,
    /// Whether a stop request has interrupted the current phase.
    is_phase_open: bool,
    dependent_count: usize,
    region_factor: f64,
    /// The unsettled count and the epoch of the last progress.
    milestone: (usize, usize),
}

impl Rounding {
    pub fn new(request: RoundingRequest) -> Self {
        Self {
            state: PhaseState::new(request),
            dependent_count: (0..request.values.len())
                .filter(|&column| is_dependent(request.model, column))
                .count(),
            is_phase_open: false,
            point: None,
            best_point: None,
            is_free: vec![true; request.values.len()],
            region_factor: FIRST_REGION_FACTOR,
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
            self.run_phase(request_threads)?;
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
        let stall_epoch = self.milestone.1 + STALL_EPOCH_COUNT;
        self.state.get_epoch() >= stall_epoch.min(self.state.schedule.epoch_limit)
    }

    fn run_phase(&mut self, request_threads: ThreadRequest) -> Option<()> {
        let factor = self.region_factor;
        let column_count = self.is_free.len();
        let get_region_size =
            |count: usize| column_count.min((factor * (count + UNSETTLED_MARGIN) as f64) as usize);
        let previous_count =
            self.point.as_ref().map_or(usize::MAX, RoundedPoint::get_unsettled_count);
        let row_count =
            self.point.as_ref().map_or(0, |point| previous_count - point.fractional_columns.len());
        if !std::mem::replace(&mut self.is_phase_open, true)
            && let Some(point) = &self.point
        {
            let size = get_region_size(previous_count);
            let mut is_free = vec![true; column_count];
            if 3 * size / 2 + self.dependent_count < column_count {
                is_free = point.select_region(size);
                // Fixed flows can make a region infeasible, however large it is.
                for (column, is_free) in is_free.iter_mut().enumerate() {
                    *is_free |= is_dependent(&self.state.model, column);
                }
            }
            if is_free != self.is_free {
                self.state.release_columns(&point.values, &self.is_free, &mut is_free);
                self.state.set_restriction(Restriction::new(
                    &self.state.relaxation,
                    &is_free,
                    &point.values,
                ));
                self.is_free = is_free;
            }
        }
        let free_count = self.is_free.iter().filter(|&&is_free| is_free).count();
        let can_shrink =
            |count| 2 * get_region_size(count + row_count) + self.dependent_count < free_count;
        self.state.run_phase(&can_shrink, request_threads)?;
        self.is_phase_open = false;
        let point = self.state.round_iterate();
        let count = point.get_unsettled_count();
        let is_progress = |earlier: usize| (count as f64) < PROGRESS_SHARE * earlier as f64;
        if !is_progress(previous_count) {
            self.region_factor *= REGION_GROWTH;
            self.state.stiffen_penalties();
        }
        if is_progress(self.milestone.0) {
            self.milestone = (count, self.state.get_epoch());
        }
        tracing::trace!(
            epoch = self.state.get_epoch(),
            columns = free_count,
            fractional = point.fractional_columns.len(),
            violated = point.violated_rows.len(),
            objective = self.state.model.compute_objective(&point.values),
            "rounding phase"
        );
        if self.best_point.as_ref().is_none_or(|best| count < best.get_unsettled_count()) {
            self.best_point = Some(point.clone());
        }
        self.point = Some(point);
        Some(())
    }
}
