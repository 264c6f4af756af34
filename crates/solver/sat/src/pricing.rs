//! Solves the relaxation and adds cuts in stages, for the duals of a priced formula.
//!
//! The root of the tree would have them too, but in restricted columns and under a cutoff. The duals of the
//! first-order method spread over more rows, which makes cores slower (`journal/decisions/reduced-cost-cores.md`).

use std::time::Duration;

use shunter_clock::Instant;
use shunter_cuts::{RootLoopOptions, Separator};
use shunter_presolve::Presolved;
use shunter_relax::{Limits, LpStatus, Simplex};

use crate::formula::RowPrices;

/// A stage returns to the scheduler after this time.
const TASK_DURATION: Duration = Duration::from_millis(700);
/// The work of one stage of cuts, in estimated microseconds.
const STAGE_WORK: f64 = 3e5;
/// The stage that adds less than this fraction to the gain of the earlier ones is the last.
const MIN_STAGE_GAIN: f64 = 0.05;

pub(crate) struct Pricer {
    simplex: Simplex,
    is_solved: bool,
    /// The bound after each stage. The first has no cuts.
    bounds: Vec<f64>,
    pub is_finished: bool,
}

pub(crate) struct Relaxation {
    pub bound: f64,
    pub prices: RowPrices,
    pub values: Vec<f64>,
}

impl Pricer {
    pub fn new(presolved: &Presolved) -> Self {
        Self {
            simplex: Simplex::new(&presolved.problem),
            is_solved: false,
            bounds: Vec::new(),
            is_finished: false,
        }
    }

    /// Continues the current stage, and returns its result if it ends.
    pub fn advance_stage(
        &mut self,
        presolved: &Presolved,
        should_stop: &dyn Fn() -> bool,
    ) -> Option<Relaxation> {
        let Self { simplex, bounds, .. } = self;
        let deadline = Instant::now() + TASK_DURATION;
        let should_pause = || Instant::now() >= deadline || should_stop();
        let status = if self.is_solved {
            let Presolved { cliques, implications, is_implied_integer, .. } = presolved;
            let problem = simplex.get_problem().clone();
            let options = RootLoopOptions {
                work_limit: STAGE_WORK,
                is_concurrent: true,
                ..RootLoopOptions::default()
            };
            Separator::new(&problem, cliques, implications, is_implied_integer)
                .run_root_loop(simplex, &options, &should_pause, &mut |_| true)
                .status
        } else {
            simplex.solve(&Limits { should_stop: Some(&should_pause), ..Limits::default() })
        };
        self.is_solved = status == LpStatus::Optimal;
        if !self.is_solved {
            self.is_finished = status != LpStatus::Interrupted;
            return None;
        }
        let bound = simplex.get_objective_value();
        if let (Some(first), Some(last)) = (bounds.first(), bounds.last()) {
            let min_gain = (MIN_STAGE_GAIN * (last - first)).max(1e-7 * (1.0 + bound.abs()));
            self.is_finished = bound - last < min_gain && !should_pause();
        }
        bounds.push(bound);
        let duals = simplex.get_row_duals().to_vec();
        let prices = RowPrices::new(simplex.get_problem(), &duals, presolved.problem.row_count());
        Some(Relaxation { bound, prices, values: simplex.get_column_values().to_vec() })
    }
}
