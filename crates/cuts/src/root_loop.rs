//! Alternates separation and reoptimization until the bound stalls.

use shunter_model::Problem;
use shunter_relax::{Limits, LpStatus, Simplex};

use crate::{Cut, CutKinds, Separator};

/// A cut returns to the pool after this many consecutive rounds with a basic slack.
const SLACK_ROUND_LIMIT: u32 = 2;
/// The loop ends when the last `STALL_ROUND_COUNT` rounds closed too small a share of the gap. The
/// share grows by its initial value with each `STALL_WORK` microseconds spent, up to a limit.
const STALL_ROUND_COUNT: usize = 3;
const INITIAL_STALL_SHARE: f64 = 0.001;
const STALL_SHARE_LIMIT: f64 = 0.03;
const STALL_WORK: f64 = 10_000.0;
/// When rounds take this many microseconds on average, one slow round ends the loop.
const EXPENSIVE_WORK: f64 = 20_000.0;
/// An early incumbent overstates the gap, so it counts only up to this multiple of the gain so far,
/// or up to the relative `TYPICAL_GAP`.
const GAP_MULTIPLE_LIMIT: f64 = 2.0;
const TYPICAL_GAP: f64 = 0.01;
/// Cuts that gain a multiple of `TYPICAL_GAP` get that multiple of the work, up to this limit.
const EFFORT_LIMIT: f64 = 8.0;

/// Changing the rows and refactorizing costs about as much as this many iterations.
const ROUND_ITERATION_COUNT: u64 = 30;

#[derive(Clone, Copy, Debug)]
pub struct RootLoopOptions {
    pub round_limit: usize,
    /// The loop ends when the LP objective reaches this value.
    pub objective_limit: f64,
    /// No round starts after this much [`RootLoopResult::work`].
    pub work_limit: f64,
    pub kinds: CutKinds,
}

impl Default for RootLoopOptions {
    fn default() -> Self {
        Self {
            round_limit: 100,
            objective_limit: f64::INFINITY,
            work_limit: 30e6,
            kinds: CutKinds::ALL,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct RootLoopResult {
    /// The status of the last solve.
    pub status: LpStatus,
    pub round_count: usize,
    /// The cuts that the LP now has as its last rows.
    pub cut_count: usize,
    /// A deterministic estimate of the time taken, in microseconds.
    pub work: f64,
}

impl Separator<'_> {
    /// Strengthens `simplex`, which must be solved to optimality and have no other added rows than
    /// the cuts of earlier calls. Cuts with a basic slack are removed at the end.
    ///
    /// `on_round` runs after each optimal solve and returns whether to continue. It may tighten
    /// column bounds; later cuts then hold only within those bounds.
    pub fn run_root_loop(
        &mut self,
        simplex: &mut Simplex,
        options: &RootLoopOptions,
        should_stop: &dyn Fn() -> bool,
        on_round: &mut dyn FnMut(&mut Simplex) -> bool,
    ) -> RootLoopResult {
        assert_eq!(simplex.get_problem().row_count(), self.model_row_count + self.lp_cuts.len());
        let start_work = self.work;
        let limits = Limits {
            objective_limit: options.objective_limit,
            should_stop: Some(should_stop),
            ..Limits::default()
        };
        let mut objectives = vec![simplex.get_objective_value()];
        let mut status = LpStatus::Optimal;
        while objectives.len() <= options.round_limit
            && !has_stalled(
                &objectives,
                options.objective_limit,
                (self.work - start_work) / self.effort,
            )
            && self.work - start_work < options.work_limit
        {
            let cuts = self.choose_cuts(simplex, options.kinds, should_stop);
            if cuts.is_empty() || should_stop() {
                break;
            }
            self.retire_slack_cuts(simplex, SLACK_ROUND_LIMIT);
            simplex
                .add_rows(cuts.iter().map(|cut| (f64::NEG_INFINITY, cut.upper, cut.get_vector())));
            self.lp_cuts.extend(cuts.into_iter().map(|cut| (cut, 0)));
            let iteration_count = simplex.get_iteration_count();
            status = simplex.solve(&limits);
            self.work += (simplex.get_iteration_count() - iteration_count + ROUND_ITERATION_COUNT)
                as f64
                * estimate_iteration_work(simplex.get_problem());
            objectives.push(simplex.get_objective_value());
            self.effort = choose_effort(objectives[0], simplex.get_objective_value());
            if status != LpStatus::Optimal || !on_round(simplex) {
                break;
            }
        }
        let gain = objectives[objectives.len() - 1] - objectives[0];
        let is_futile = status == LpStatus::Optimal
            && gain <= 1e-9 * (1.0 + objectives[0].abs())
            && self.round_count <= objectives.len();
        if is_futile || status == LpStatus::NumericalFailure {
            // Cuts that do not move the bound only slow down every node.
            self.lp_cuts.iter_mut().for_each(|entry| entry.1 = u32::MAX);
            self.remove_cuts(simplex, u32::MAX);
            status = simplex.solve(&limits);
        } else if status == LpStatus::Optimal {
            self.retire_slack_cuts(simplex, 1);

            status = simplex.solve(&limits);
        }
        RootLoopResult {
            status,
            round_count: objectives.len() - 1,
            cut_count: self.lp_cuts.len(),
            work: self.work - start_work,
        }
    }

    fn choose_cuts(
        &mut self,
        simplex: &mut Simplex,
        kinds: CutKinds,
        should_stop: &dyn Fn() -> bool,
    ) -> Vec<Cut> {
        let cuts = self.separate_cuts(simplex, kinds, should_stop);
        self.select_cuts(cuts, &self.create_point(simplex.get_problem(), simplex))
    }

    fn retire_slack_cuts(&mut self, simplex: &mut Simplex, slack_round_limit: u32) {
        for (index, (_, slack_round_count)) in self.lp_cuts.iter_mut().enumerate() {
            let is_slack = simplex.is_row_basic(self.model_row_count + index);
            *slack_round_count = if is_slack { *slack_round_count + 1 } else { 0 };
        }
        self.remove_cuts(simplex, slack_round_limit);
    }

    fn remove_cuts(&mut self, simplex: &mut Simplex, slack_round_limit: u32) {
        let mut is_removed = vec![false; self.model_row_count];
        is_removed.extend(self.lp_cuts.iter().map(|entry| entry.1 >= slack_round_limit));
        if is_removed.contains(&true) {
            simplex.remove_rows(&is_removed);
            self.lp_cuts
                .extract_if(.., |entry| entry.1 >= slack_round_limit)
                .for_each(|(cut, _)| self.pool.add_cut(cut));
        }
    }
}

/// Returns the microseconds that one simplex iteration takes, roughly.
fn estimate_iteration_work(problem: &Problem) -> f64 {
    2.0 + 0.02 * problem.row_count() as f64 + 0.001 * problem.nonzero_count() as f64
}

fn choose_effort(first_objective: f64, objective: f64) -> f64 {
    let multiple = (objective - first_objective) / (TYPICAL_GAP * objective.abs());
    if multiple > 1.0 { multiple.min(EFFORT_LIMIT) } else { 1.0 }
}

fn has_stalled(objectives: &[f64], objective_limit: f64, work: f64) -> bool {
    let round_count =
        if work > EXPENSIVE_WORK * objectives.len() as f64 { 1 } else { STALL_ROUND_COUNT };
    let Some(earlier) = objectives.len().checked_sub(1 + round_count) else { return false };
    let last = objectives[objectives.len() - 1];
    let gap = (objective_limit - last)
        .min((GAP_MULTIPLE_LIMIT * (last - objectives[0])).max(TYPICAL_GAP * last.abs()));
    let share = STALL_SHARE_LIMIT.min(INITIAL_STALL_SHARE * (1.0 + work / STALL_WORK));
    last - objectives[earlier]
        <= share * gap * round_count as f64 / STALL_ROUND_COUNT as f64 + 1e-9 * (1.0 + last.abs())
}
