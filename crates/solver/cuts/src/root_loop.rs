//! Alternates separation and reoptimization until the bound stalls.

use std::sync::mpsc::Receiver;

use shunter_clock::Instant;
use shunter_model::Problem;
use shunter_relax::{Limits, LpStatus, RayColumns, Simplex};

use crate::{
    Cut, CutKinds, Separator, progress::Progress, separator::SIMPLEX_SELECTION,
    window_rounds::WindowRounds,
};

/// A cut returns to the pool after this many consecutive rounds with a basic slack.
const SLACK_ROUND_LIMIT: u32 = 2;
/// Changing the rows and refactorizing costs about as much as this many iterations.
const ROUND_ITERATION_COUNT: u64 = 30;

#[derive(Debug)]
pub struct RootLoopOptions {
    pub round_limit: usize,
    /// The limit on further rounds with the separators of [`Separator::separate_solution`].
    pub window_round_limit: usize,
    /// The loop ends when the LP objective reaches this value. Cuts may remove points above it.
    pub objective_limit: f64,
    /// No round starts after this much [`RootLoopResult::work`], or after `deadline`, unless a concurrent
    /// loop is still gaining fast.
    pub work_limit: f64,
    pub deadline: Option<Instant>,
    pub kinds: CutKinds,
    /// Whether other threads search meanwhile, so that the loop can afford slow progress.
    pub is_concurrent: bool,
    /// A concurrent loop accepts this multiple of the rounds and the work for the same gain.
    pub budget_factor: f64,
    /// Valid cuts from other threads, which join the pool before each round.
    pub external_cuts: Option<Receiver<Cut>>,
    /// The LP gets only the cuts that these allow.
    pub ray_columns: RayColumns,
}

impl Default for RootLoopOptions {
    fn default() -> Self {
        Self {
            round_limit: 100,
            window_round_limit: 0,
            objective_limit: f64::INFINITY,
            work_limit: 30e6,
            deadline: None,
            kinds: CutKinds::ALL,
            is_concurrent: false,
            budget_factor: 1.0,
            external_cuts: None,
            ray_columns: RayColumns::default(),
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
        let limits = Limits {
            objective_limit: options.objective_limit,
            should_stop: Some(should_stop),
            ..Limits::default()
        };
        let (mut progress, mut status) =
            (Progress::new(simplex.get_objective_value()), LpStatus::Optimal);
        let had_cuts = !self.lp_cuts.is_empty();
        self.work = 0.0;
        self.assume_objective_limit(simplex.get_problem(), options.objective_limit);
        while progress.get_round_count() < options.round_limit
            && (self.work < options.work_limit
                && options.deadline.is_none_or(|deadline| Instant::now() < deadline)
                || options.is_concurrent && progress.is_gaining_fast(options.objective_limit))
            && (!progress.has_stalled(options.objective_limit, self.work)
                || options.is_concurrent
                    && !progress.has_converged(
                        options.objective_limit,
                        self.work,
                        options.budget_factor,
                    ))
        {
            self.effort = progress.choose_effort();
            (options.external_cuts.iter().flat_map(Receiver::try_iter))
                .for_each(|cut| self.pool.add_cut(cut));
            let mut cuts = self.choose_cuts(simplex, options.kinds, should_stop);
            cuts.retain(|cut| options.ray_columns.allows_cut(cut.get_vector()));
            if cuts.is_empty() || should_stop() {
                break;
            }
            status = self.apply_cuts(simplex, cuts, &limits);
            progress.record_round(simplex.get_objective_value());
            if status != LpStatus::Optimal || !on_round(simplex) {
                break;
            }
        }
        let mut window_rounds = WindowRounds::with_cheap_methods(simplex.get_iteration_count());
        for _ in 0..options.window_round_limit {
            if status != LpStatus::Optimal || !on_round(simplex) {
                break;
            }
            let mut cuts = window_rounds.choose_cuts(self, simplex, should_stop);
            cuts.retain(|cut| options.ray_columns.allows_cut(cut.get_vector()));
            if cuts.is_empty() || should_stop() {
                break;
            }
            status = self.apply_cuts(simplex, cuts, &limits);
            progress.record_round(simplex.get_objective_value());
        }
        if matches!(status, LpStatus::Optimal | LpStatus::NumericalFailure) {
            // Cuts that do not move the bound only slow down every node.
            let is_useful = status == LpStatus::Optimal && (had_cuts || progress.has_gained());
            self.retire_slack_cuts(simplex, u32::from(is_useful));
            status = simplex.solve(&limits);
        }
        RootLoopResult {
            status,
            round_count: progress.get_round_count(),
            cut_count: self.lp_cuts.len(),
            work: self.work,
        }
    }

    fn apply_cuts(&mut self, simplex: &mut Simplex, cuts: Vec<Cut>, limits: &Limits) -> LpStatus {
        self.retire_slack_cuts(simplex, SLACK_ROUND_LIMIT);
        simplex.add_rows(cuts.iter().map(|cut| (f64::NEG_INFINITY, cut.upper, cut.get_vector())));
        self.lp_cuts.extend(cuts.into_iter().map(|cut| (cut, 0)));
        let first_iteration = simplex.get_iteration_count();
        let status = simplex.solve(limits);
        let iteration_count =
            simplex.get_iteration_count() - first_iteration + ROUND_ITERATION_COUNT;
        self.work += iteration_count as f64 * estimate_iteration_work(simplex.get_problem());
        status
    }

    pub(crate) fn choose_cuts(
        &mut self,
        simplex: &mut Simplex,
        kinds: CutKinds,
        should_stop: &dyn Fn() -> bool,
    ) -> Vec<Cut> {
        let cuts = self.separate_cuts(simplex, kinds, should_stop);
        self.select_cuts(
            cuts,
            &self.create_point(simplex.get_problem(), simplex),
            SIMPLEX_SELECTION,
        )
    }

    /// Moves the cuts that were slack for `slack_round_limit` rounds, all of them for 0, to the pool.
    fn retire_slack_cuts(&mut self, simplex: &mut Simplex, slack_round_limit: u32) {
        for (index, (_, slack_round_count)) in self.lp_cuts.iter_mut().enumerate() {
            let is_slack = simplex.is_row_basic(self.model_row_count + index);
            *slack_round_count = if is_slack { *slack_round_count + 1 } else { 0 };
        }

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
