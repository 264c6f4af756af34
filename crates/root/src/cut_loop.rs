//! The cut loop for models whose LP is too large for the simplex method: rounds of a first-order
//! method, each followed by separation at its approximate solution.

use shunter_cuts::{ApproximateSolution, Cut, Separator};
use shunter_first_order::{FirstOrderSolver, RunOptions, RunStatus};
use shunter_model::{Problem, SparseMatrix};
use shunter_presolve::Presolved;
use shunter_relax::CertifiedBound;
use shunter_task::RootRelaxation;

use crate::schedule::RoundSchedule;

/// A cut with at most this dual returns to the pool.
const IDLE_DUAL: f64 = 1e-6;
const SLACK_TOLERANCE: f64 = 0.05;
/// Cuts may assume that the objective is at most this many times the first bound above it.
const OBJECTIVE_LIMIT_FACTOR: f64 = 100.0;

/// A resumable root solve. Every getter describes the relaxation of the last round.
pub struct FirstOrderRoot {
    pub(crate) model: Problem,
    pub(crate) separator: Separator<'static>,
    /// The solver's rows after the model's.
    pub(crate) cuts: Vec<Cut>,
    pub(crate) solver: FirstOrderSolver,
    pub(crate) bound: CertifiedBound,
    /// The cuts hold for points up to this objective, so it caps the bound.
    pub(crate) objective_limit: f64,
    pub(crate) schedule: RoundSchedule,
}

impl FirstOrderRoot {
    pub fn new(presolved: &Presolved) -> Self {
        Self::from_solver(presolved, FirstOrderSolver::new(&presolved.problem))
    }

    pub(crate) fn from_solver(presolved: &Presolved, solver: FirstOrderSolver) -> Self {
        let Presolved { problem, cliques, implications, is_implied_integer, .. } = presolved;
        Self {
            model: problem.clone(),
            separator: Separator::new(problem, cliques, implications, is_implied_integer)
                .into_owned(),
            cuts: Vec::new(),
            solver,
            bound: CertifiedBound::TRIVIAL,
            objective_limit: f64::INFINITY,
            schedule: RoundSchedule::new(),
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
        if self.is_separation_due() {
            self.update_cuts(thread_count, should_stop);
        }
        self.run_iterations(thread_count, should_stop, on_bound)
    }

    pub(crate) fn is_separation_due(&self) -> bool {
        self.schedule.remaining_iteration_count == 0
    }

    /// Runs the remaining iterations of the current round.
    pub(crate) fn run_iterations(
        &mut self,
        thread_count: usize,
        should_stop: &dyn Fn() -> bool,
        on_bound: &mut dyn FnMut(CertifiedBound),
    ) -> RunStatus {
        let options = RunOptions {
            thread_count,
            iteration_limit: self.schedule.remaining_iteration_count,
            tolerance: self.schedule.get_tolerance(),
            should_stop: Some(should_stop),
        };
        let first_iteration = self.solver.get_progress().iteration_count;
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
        self.schedule.remaining_iteration_count -=
            self.solver.get_progress().iteration_count - first_iteration;
        if status != RunStatus::Interrupted {
            self.schedule.finish_round(self.bound.get_value());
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
        self.schedule.get_round_count()
    }

    /// Returns whether further rounds are unlikely to raise the bound.
    pub fn has_stalled(&self) -> bool {
        self.schedule.has_stalled() || self.bound.reaches(self.objective_limit)
    }

    pub fn export_relaxation(&self) -> RootRelaxation {
        RootRelaxation {
            problem: self.get_problem().clone(),
            values: self.solver.get_primal_values().to_vec(),
            duals: self.solver.get_row_duals().to_vec(),
            round_count: self.get_round_count(),
        }
    }

    /// Starts the next round, with the cuts that are found before `should_stop`.
    pub(crate) fn update_cuts(
        &mut self,
        thread_count: usize,
        should_stop: &(dyn Fn() -> bool + Sync),
    ) {
        let bound = self.bound.get_value();
        if self.get_round_count() == 1 && bound.is_finite() {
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
        self.schedule.start_round();
    }
}

pub(crate) fn append_cuts(model: &Problem, cuts: &[Cut]) -> Problem {
    if cuts.is_empty() {
        return model.clone();
    }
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
