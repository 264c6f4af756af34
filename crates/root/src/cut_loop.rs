//! The cut loop for models whose LP is too large for the simplex method: rounds of a first-order
//! method, each followed by separation at its approximate solution.

use std::time::Duration;

use rand::Rng;
use rustc_hash::FxHashMap;
use shunter_cuts::{ApproximateSolution, Cut, CutPool, Separator};
use shunter_first_order::{FirstOrderSolver, RunOptions, RunStatus};
use shunter_model::Problem;
use shunter_relax::CertifiedBound;
use shunter_task::RootRelaxation;

use crate::{
    cut_rows::append_cuts,
    method_scores::{METHOD_COUNT, MethodScores},
    region::pack_regions,
    schedule::RoundSchedule,
    separate_source::{RegionBatch, SeparationResult},
};

/// A cut with at most this dual returns to the pool.
const IDLE_DUAL: f64 = 1e-9;
/// Cuts may assume that the objective is at most this many times the first bound above it.
const OBJECTIVE_LIMIT_FACTOR: f64 = 100.0;

/// A resumable root solve. Every getter describes the relaxation of the last round.
pub struct FirstOrderRoot {
    pub model: Problem,
    pub pool: CutPool,
    /// The solver's rows after the model's.
    pub cuts: Vec<Cut>,
    pub solver: FirstOrderSolver,
    pub bound: CertifiedBound,
    /// The cuts hold for points up to this objective, so it caps the bound.
    pub objective_limit: f64,
    pub schedule: RoundSchedule,
    pub scores: MethodScores,
    /// `(row, method, violation)` of the cuts that the current round has added.
    pub new_cuts: Vec<(usize, usize, f64)>,
    /// What each method has spent on the cuts of the current round.
    pub method_seconds: [f64; METHOD_COUNT],
}

impl FirstOrderRoot {
    pub fn new(model: &Problem) -> Self {
        Self::from_solver(model, FirstOrderSolver::new(model))
    }

    pub fn from_solver(model: &Problem, solver: FirstOrderSolver) -> Self {
        Self {
            model: model.clone(),
            pool: CutPool::default(),
            cuts: Vec::new(),
            solver,
            bound: CertifiedBound::TRIVIAL,
            objective_limit: f64::INFINITY,
            schedule: RoundSchedule::new(),
            scores: MethodScores::default(),
            new_cuts: Vec::new(),
            method_seconds: [0.0; METHOD_COUNT],
        }
    }

    pub fn is_separation_due(&self) -> bool {
        self.schedule.remaining_iteration_count == 0
    }

    /// Runs the remaining iterations of the current round.
    pub fn run_iterations(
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
        let (bound, objective) =
            (self.bound.get_value(), self.solver.get_progress().primal_objective);
        if status == RunStatus::IterationLimit
            && !self.solver.is_diverging()
            && self.schedule.try_extend_round(bound, objective)
        {
            return RunStatus::Interrupted;
        } else if status != RunStatus::Interrupted {
            self.schedule.finish_round(bound, objective);
        }
        status
    }

    /// Returns the best bound of all rounds.
    pub fn get_bound(&self) -> CertifiedBound {
        self.bound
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
            bound: self.bound.get_value(),
            objective_limit: self.objective_limit,
        }
    }

    /// Credits the methods with the gains of the finished round, and divides its solution.
    pub fn create_batch(&mut self, lifetime: Duration, random: &mut impl Rng) -> RegionBatch {
        let bound = self.bound.get_value();
        if self.objective_limit == f64::INFINITY && bound.is_finite() {
            let magnitude = (bound - self.model.objective_offset).abs().max(1.0);
            self.objective_limit = bound + OBJECTIVE_LIMIT_FACTOR * magnitude;
        }
        let mut gains = [0.0; METHOD_COUNT];
        for (row, method, violation) in self.new_cuts.drain(..) {
            gains[method] += violation * self.solver.get_row_duals()[row].abs();
        }
        tracing::trace!("gains {gains:.0?} in seconds {:.2?}", self.method_seconds);
        self.scores.record_round(gains, std::mem::take(&mut self.method_seconds));
        let regions = pack_regions(&self.model, &self.cuts, &self.solver, random);
        RegionBatch {
            lifetime,
            round_count: self.get_round_count(),
            objective_limit: self.objective_limit,
            scores: self.scores.clone(),
            regions: regions.into_iter().map(Into::into).collect(),
        }
    }

    /// Starts the next round, with the best cuts of `results` and of the pool.
    pub fn start_round(&mut self, separator: &Separator, results: &[SeparationResult]) {
        let (mut cuts, mut methods) = (Vec::new(), FxHashMap::default());
        // A result for the regions of another combiner may assume more than this one does.
        for result in results.iter().filter(|result| result.objective_limit >= self.objective_limit)
        {
            self.method_seconds[result.method] += result.seconds;
            for cut in result.cuts.iter().map(|cut| cut.unpack_cut()) {
                methods.entry(cut.compute_hash()).or_insert(result.method);
                cuts.push(cut);
            }
        }
        let (values, row_duals) = (self.solver.get_primal_values(), self.solver.get_row_duals());
        let solution = ApproximateSolution { problem: &self.model, values, tolerance: 0.0 };
        let selected = separator.select_for_solution(&mut self.pool, cuts, &solution);
        let mut old_rows: Vec<_> = (0..self.model.row_count()).map(Some).collect();
        for (row, cut) in (self.model.row_count()..).zip(std::mem::take(&mut self.cuts)) {
            if row_duals[row].abs() > IDLE_DUAL {
                self.cuts.push(cut);
                old_rows.push(Some(row));
            } else {
                self.pool.add_cut(cut);
            }
        }
        for (row, cut) in (old_rows.len()..).zip(selected) {
            if let Some(&method) = methods.get(&cut.compute_hash()) {
                self.new_cuts.push((
                    row,
                    method,
                    cut.get_integer_scale() * cut.compute_violation(values),
                ));
            }
            self.cuts.push(cut);
        }
        let problem = append_cuts(&self.model, &self.cuts);
        old_rows.resize(problem.row_count(), None);
        self.solver.replace_rows(&problem, &old_rows);
        self.schedule.start_round();
    }
}
