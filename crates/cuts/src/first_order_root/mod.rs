//! The cut loop for models whose LP is too large for the simplex method: rounds of a first-order
//! method, each followed by separation at its approximate solution.

mod snapshot;

use shunter_first_order::{FirstOrderSolver, RunOptions, RunStatus};
use shunter_model::{Problem, SparseMatrix};
use shunter_presolve::Presolved;
use shunter_relax::CertifiedBound;

pub use self::snapshot::RootSnapshot;
use crate::{ApproximateSolution, Cut, Separator};

/// A cut with at most this dual returns to the pool.
const IDLE_DUAL: f64 = 1e-6;
const FIRST_ITERATION_LIMIT: u64 = 2000;
/// Short rounds find cuts sooner, and long rounds turn them into a bound. The length grows by `GROWTH`
/// whenever a round raises the bound by less than the relative `SLOW_GAIN`.
const SHORT_ITERATION_LIMIT: u64 = 1000;
const LONG_ITERATION_LIMIT: u64 = 3000;
const SLOW_GAIN: f64 = 1e-4;
const GROWTH: f64 = 1.25;
/// The tolerance of a short round. One huge cost or side can make any fixed relative tolerance too
/// loose, so it falls with the fourth power of the round length.
const LP_TOLERANCE: f64 = 5e-8;
const SLACK_TOLERANCE: f64 = 0.05;
/// The loop has stalled when this many rounds together have gained less than `STALL_GAIN`.
const STALL_ROUND_COUNT: usize = 10;
const STALL_GAIN: f64 = 5e-6;
/// Cuts may assume that the objective is at most this many times the first bound above it.
const OBJECTIVE_LIMIT_FACTOR: f64 = 100.0;

/// A resumable root solve. Every getter describes the relaxation of the last round.
pub struct FirstOrderRoot {
    model: Problem,
    separator: Separator<'static>,
    /// The solver's rows after the model's.
    cuts: Vec<Cut>,
    solver: FirstOrderSolver,
    bound: CertifiedBound,
    /// The cuts hold for points up to this objective, so it caps the bound.
    objective_limit: f64,
    /// The bound after each completed round.
    history: Vec<f64>,
    iteration_limit: u64,
    is_separation_due: bool,
}

impl FirstOrderRoot {
    pub fn new(presolved: &Presolved) -> Self {
        Self::from_solver(presolved, FirstOrderSolver::new(&presolved.problem))
    }

    fn from_solver(presolved: &Presolved, solver: FirstOrderSolver) -> Self {
        let Presolved { problem, cliques, implications, is_implied_integer, .. } = presolved;
        Self {
            model: problem.clone(),
            separator: Separator::new(problem, cliques, implications, is_implied_integer)
                .into_owned(),
            cuts: Vec::new(),
            solver,
            bound: CertifiedBound::TRIVIAL,
            objective_limit: f64::INFINITY,
            history: Vec::new(),
            iteration_limit: SHORT_ITERATION_LIMIT,
            is_separation_due: false,
        }
    }

    /// Separates the solution of the previous round, if there is one, and solves the new relaxation.
    /// `on_bound` receives each improved finite bound. An interrupted round continues with the next call.
    pub fn run_round(
        &mut self,
        thread_count: usize,
        should_stop: &(dyn Fn() -> bool + Sync),
        on_bound: &mut dyn FnMut(CertifiedBound),
    ) -> RunStatus {
        if self.is_separation_due && !self.update_cuts(thread_count, should_stop) {
            return RunStatus::Interrupted;
        }
        self.is_separation_due = false;
        let iteration_limit =
            if self.history.is_empty() { FIRST_ITERATION_LIMIT } else { self.iteration_limit };
        let options = RunOptions {
            thread_count,
            iteration_limit,
            tolerance: LP_TOLERANCE
                * (SHORT_ITERATION_LIMIT as f64 / self.iteration_limit as f64).powi(4),
            should_stop: Some(should_stop),
        };
        let mut raise_bound = |bound: CertifiedBound| {
            let bound = if bound.get_value() > self.objective_limit {
                CertifiedBound::from_value_and_error(self.objective_limit, 0.0)
            } else {
                bound
            };
            if bound.get_value() > self.bound.get_value() {
                self.bound = bound;
                if bound.get_value().is_finite() {
                    on_bound(bound);
                }
            }
        };
        let status = self.solver.run(&options, |progress| raise_bound(progress.bound));
        raise_bound(self.solver.certify());
        if matches!(status, RunStatus::Converged | RunStatus::IterationLimit) {
            self.history.push(self.bound.get_value());
            self.is_separation_due = true;
            if self.has_gained_less(SLOW_GAIN, 1) {
                self.iteration_limit =
                    LONG_ITERATION_LIMIT.min((self.iteration_limit as f64 * GROWTH) as u64);
            }
        }
        status
    }

    /// Returns the best bound of all rounds.
    pub fn get_bound(&self) -> CertifiedBound {
        self.bound
    }

    /// Returns the objective up to which the cuts hold.
    pub fn get_objective_limit(&self) -> f64 {
        self.objective_limit
    }

    /// Returns the presolved problem with the current cuts as its last rows.
    pub fn get_problem(&self) -> &Problem {
        self.solver.get_problem()
    }

    /// Gives the iterates and the progress.
    pub fn get_solver(&self) -> &FirstOrderSolver {
        &self.solver
    }

    pub fn get_round_count(&self) -> usize {
        self.history.len()
    }

    /// Returns whether further rounds are unlikely to raise the bound.
    pub fn has_stalled(&self) -> bool {
        self.iteration_limit == LONG_ITERATION_LIMIT
            && self.has_gained_less(STALL_GAIN, STALL_ROUND_COUNT)
    }

    fn has_gained_less(&self, relative_gain: f64, round_count: usize) -> bool {
        let Some(earlier) = self.history.len().checked_sub(1 + round_count) else { return false };
        let gain = self.bound.get_value() - self.history[earlier];
        gain.is_nan() || gain.is_finite() && gain <= relative_gain * self.history[earlier].abs()
    }

    /// Returns false, with the relaxation unchanged, if `should_stop` ended the separation.
    fn update_cuts(
        &mut self,
        thread_count: usize,
        should_stop: &(dyn Fn() -> bool + Sync),
    ) -> bool {
        let bound = self.bound.get_value();
        if self.history.len() == 1 && bound.is_finite() {
            let magnitude = (bound - self.model.objective_offset).abs().max(1.0);
            self.objective_limit = bound + OBJECTIVE_LIMIT_FACTOR * magnitude;
            self.separator.assume_objective_limit(&self.model, self.objective_limit);
        }
        let (values, row_duals) = (self.solver.get_primal_values(), self.solver.get_row_duals());
        let solution = ApproximateSolution {
            problem: self.solver.get_problem(),
            values,
            row_duals,
            tolerance: SLACK_TOLERANCE,
        };
        let new_cuts = self.separator.separate_solution(&solution, thread_count, should_stop);
        if should_stop() {
            new_cuts.into_iter().for_each(|cut| self.separator.pool.add_cut(cut));
            return false;
        }
        let mut old_rows: Vec<_> = (0..self.model.row_count()).map(Some).collect();
        for (row, cut) in (self.model.row_count()..).zip(std::mem::take(&mut self.cuts)) {
            if row_duals[row].abs() > IDLE_DUAL {
                self.cuts.push(cut);
                old_rows.push(Some(row));
            } else {
                self.separator.pool.add_cut(cut);
            }
        }
        self.cuts.extend(new_cuts);
        let problem = append_cuts(&self.model, &self.cuts);
        old_rows.resize(problem.row_count(), None);
        self.solver.replace_rows(&problem, &old_rows);
        true
    }
}

fn append_cuts(model: &Problem, cuts: &[Cut]) -> Problem {
    let (mut starts, mut indices) = (model.rows.starts.to_vec(), model.rows.indices.to_vec());
    let mut values = model.rows.values.to_vec();
    for cut in cuts {
        indices.extend(&cut.indices);
        values.extend(&cut.values);
        starts.push(indices.len() as u32);
    }
    let rows =
        SparseMatrix { starts: starts.into(), indices: indices.into(), values: values.into() };
    Problem {
        row_lower: model
            .row_lower
            .iter()
            .copied()
            .chain(cuts.iter().map(|_| f64::NEG_INFINITY))
            .collect(),
        row_upper: model
            .row_upper
            .iter()
            .copied()
            .chain(cuts.iter().map(|cut| cut.upper))
            .collect(),
        columns: rows.transpose(model.column_count()),
        rows,
        ..model.clone()
    }
}
