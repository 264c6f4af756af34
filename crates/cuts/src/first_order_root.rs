//! The cut loop for models whose LP is too large for the simplex method: rounds of a first-order
//! method, each followed by separation at its approximate solution.

use shunter_first_order::{FirstOrderSolver, RunOptions, RunStatus};
use shunter_model::{Problem, ProblemBuilder};
use shunter_presolve::Presolved;
use shunter_relax::{CertifiedBound, ReducedCosts};

use crate::{ApproximateSolution, Cut, Separator};

/// A cut returns to the pool after this many consecutive rounds with a zero dual.
const IDLE_ROUND_LIMIT: u32 = 2;
const FIRST_ITERATION_LIMIT: u64 = 10_000;
const ITERATION_LIMIT: u64 = 3000;
const LP_TOLERANCE: f64 = 1e-5;
/// The assumed error of the primal values.
const NOISE: f64 = 2e-3;
const STALL_ROUND_COUNT: usize = 4;
/// The relative gain of the bound in `STALL_ROUND_COUNT` rounds below which the loop has stalled.
const STALL_THRESHOLD: f64 = 5e-5;

/// A resumable root solve. Every getter describes the relaxation of the last round.
pub struct FirstOrderRoot {
    model: Problem,
    separator: Separator<'static>,
    /// The rows of `problem` after the model's, each with its count of consecutive idle rounds.
    cuts: Vec<(Cut, u32)>,
    problem: Problem,
    solver: FirstOrderSolver,
    bound: CertifiedBound,
    /// The bound after each completed round.
    history: Vec<f64>,
    is_separation_due: bool,
}

impl FirstOrderRoot {
    pub fn new(presolved: &Presolved) -> Self {
        let Presolved { problem, cliques, implications, is_implied_integer, .. } = presolved;
        Self {
            model: problem.clone(),
            separator: Separator::new(problem, cliques, implications, is_implied_integer)
                .into_owned(),
            cuts: Vec::new(),
            problem: problem.clone(),
            solver: FirstOrderSolver::new(problem),
            bound: CertifiedBound::TRIVIAL,
            history: Vec::new(),
            is_separation_due: false,
        }
    }

    /// Separates the solution of the previous round, if there is one, and solves the new relaxation.
    /// `on_bound` receives each improved bound. An interrupted round continues with the next call.
    pub fn run_round(
        &mut self,
        thread_count: usize,
        should_stop: &(dyn Fn() -> bool + Sync),
        on_bound: &mut dyn FnMut(CertifiedBound),
    ) -> RunStatus {
        if std::mem::take(&mut self.is_separation_due) {
            self.update_cuts(thread_count, should_stop);
        }
        let iteration_limit =
            if self.history.is_empty() { FIRST_ITERATION_LIMIT } else { ITERATION_LIMIT };
        let options = RunOptions {
            thread_count,
            iteration_limit,
            tolerance: LP_TOLERANCE,
            should_stop: Some(should_stop),
        };
        let mut raise_bound = |bound: CertifiedBound| {
            if bound.get_value() > self.bound.get_value() {
                self.bound = bound;
                on_bound(bound);
            }
        };
        let status = self.solver.run(&options, |progress| raise_bound(progress.bound));
        raise_bound(self.solver.certify());
        if matches!(status, RunStatus::Converged | RunStatus::IterationLimit) {
            self.history.push(self.bound.get_value());
            self.is_separation_due = true;
        }
        status
    }

    /// Returns the best bound of all rounds.
    pub fn get_bound(&self) -> CertifiedBound {
        self.bound
    }

    /// Returns the presolved problem with the current cuts as its last rows.
    pub fn get_problem(&self) -> &Problem {
        &self.problem
    }

    /// Gives the iterates and the progress.
    pub fn get_solver(&self) -> &FirstOrderSolver {
        &self.solver
    }

    pub fn get_reduced_costs(&self) -> &ReducedCosts {
        self.solver.get_reduced_costs()
    }

    pub fn get_round_count(&self) -> usize {
        self.history.len()
    }

    /// Returns whether further rounds are unlikely to raise the bound.
    pub fn has_stalled(&self) -> bool {
        let Some(earlier) = self.history.len().checked_sub(1 + STALL_ROUND_COUNT) else {
            return false;
        };
        let gain = self.bound.get_value() - self.history[earlier];
        gain.is_nan() || gain <= STALL_THRESHOLD * self.history[earlier].abs()
    }

    fn update_cuts(&mut self, thread_count: usize, should_stop: &(dyn Fn() -> bool + Sync)) {
        let (values, duals) =
            (self.solver.get_primal_values().to_vec(), self.solver.get_row_duals().to_vec());
        let solution = ApproximateSolution {
            problem: &self.problem,
            values: &values,
            row_duals: &duals,
            tolerance: NOISE,
        };
        let new_cuts = self.separator.separate_solution(&solution, thread_count, should_stop);
        let (model_duals, cut_duals) = duals.split_at(self.model.row_count());
        let mut new_duals = model_duals.to_vec();
        for ((cut, idle_count), &dual) in std::mem::take(&mut self.cuts).into_iter().zip(cut_duals)
        {
            let idle_count = if dual.abs() <= 1e-6 { idle_count + 1 } else { 0 };
            if idle_count < IDLE_ROUND_LIMIT {
                self.cuts.push((cut, idle_count));
                new_duals.push(dual);
            } else {
                self.separator.pool.add_cut(cut);
            }
        }
        self.cuts.extend(new_cuts.into_iter().map(|cut| (cut, 0)));
        self.problem = append_cuts(&self.model, self.cuts.iter().map(|entry| &entry.0));
        new_duals.resize(self.problem.row_count(), 0.0);
        let primal_weight = self.solver.get_primal_weight();
        self.solver = FirstOrderSolver::new(&self.problem);
        self.solver.set_iterate(&values, &new_duals);
        self.solver.set_primal_weight(primal_weight);
    }
}

fn append_cuts<'a>(model: &Problem, cuts: impl Iterator<Item = &'a Cut>) -> Problem {
    let mut builder = ProblemBuilder::default();
    builder.objective_offset = model.objective_offset;
    for column in 0..model.column_count() {
        builder.add_column(
            model.objective[column],
            model.column_lower[column],
            model.column_upper[column],
            model.is_integer[column],
        );
    }
    for row in 0..model.row_count() {
        builder.add_row(model.row_lower[row], model.row_upper[row], model.get_row(row).iter());
    }
    for cut in cuts {
        builder.add_row(f64::NEG_INFINITY, cut.upper, cut.get_vector().iter());
    }
    builder.build()
}
