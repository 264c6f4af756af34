//! Races the simplex method against an approximate solver with a crossover, within one solve.
//!
//! The two alternate in slices of doubling length. Slices count estimated cycles, so a solve is
//! reproducible. The approximate solver only proposes a point: every result is that of the simplex method.

use shunter_model::Problem;

use super::{Limits, LpStatus, Simplex};

/// An iterative method whose point approaches an optimal solution, such as a first-order method.
pub trait ApproximateSolver {
    /// Continues for at most `iteration_limit` iterations. Returns their number, and whether the point
    /// is accurate enough for a crossover. A call after that one asks for more accuracy.
    fn run_iterations(
        &mut self,
        iteration_limit: u64,
        should_stop: Option<&dyn Fn() -> bool>,
    ) -> (u64, bool);

    /// Returns the column values and the row duals.
    fn get_point(&self) -> (&[f64], &[f64]);
}

/// Creates a solver for a problem, from `(column values, row duals)` if there are any.
pub type ApproximateSolverFactory =
    fn(&Problem, Option<(&[f64], &[f64])>) -> Box<dyn ApproximateSolver>;

/// The setup of the approximate solver, in its iterations.
const SETUP_ITERATION_COUNT: u64 = 200;

/// A cold start usually loses, so its first slice is as short as this many approximate iterations.
const COLD_SLICE_ITERATION_COUNT: u64 = 400;
const MIN_EXPECTED_ITERATION_COUNT: u64 = 4000;
/// A solve with at most this iteration limit, as in strong branching, does not race.
const SHORT_ITERATION_LIMIT: u64 = 1000;
/// The pricing and the weight update of one slot in a primal iteration.
const PRIMAL_SLOT_CYCLES: u64 = 4;

#[derive(Clone, Copy, Debug)]
pub(super) struct Race {
    create_solver: ApproximateSolverFactory,
    /// Twice what the approximate solver and its crossover last needed, in iterations of the former. The
    /// factor stands for the steepest-edge weights that a crossover loses.
    expected_iteration_count: u64,
}

impl Simplex {
    /// Lets each long solve race against a solver from `create_solver`.
    pub fn enable_crossover(&mut self, create_solver: ApproximateSolverFactory) {
        self.race =
            Some(Race { create_solver, expected_iteration_count: MIN_EXPECTED_ITERATION_COUNT });
    }

    /// Returns the estimated cycles that all solves have spent in the approximate solver.
    pub fn get_approximation_cycles(&self) -> u64 {
        self.approximation_cycles
    }

    /// Returns the estimated cycles of all pivots and factorizations since the rows last changed.
    pub fn get_cycle_count(&self) -> u64 {
        self.cycle_count
    }

    /// As [`Self::solve`] without a race. Returns [`LpStatus::IterationLimit`] once
    /// [`Self::get_cycle_count`] reaches `cycle_limit`.
    pub fn solve_until_cycle(&mut self, cycle_limit: u64, limits: &Limits) -> LpStatus {
        let mut budget = self.create_budget(limits);
        budget.cycle_limit = cycle_limit;
        self.solve_within(&budget)
    }

    /// As [`Self::solve_until_cycle`], and also counts the pass over all columns in each primal iteration.
    /// That pass is nearly all the work of an LP with few rows.
    pub fn solve_until_total_cycle(&mut self, cycle_limit: u64, limits: &Limits) -> LpStatus {
        let mut budget = self.create_budget(limits);
        (budget.cycle_limit, budget.primal_slot_cycles) = (cycle_limit, PRIMAL_SLOT_CYCLES);
        self.solve_within(&budget)
    }

    /// Optimizes from the current basis.
    pub fn solve(&mut self, limits: &Limits) -> LpStatus {
        let Some(mut race) = self.race.filter(|_| limits.iteration_limit > SHORT_ITERATION_LIMIT)
        else {
            return self.solve_until_cycle(u64::MAX, limits);
        };
        let iteration_cycles =
            (self.scaled.problem.nonzero_count() + 3 * self.variables.len() + 5000) as u64;
        let mut budget = self.create_budget(limits);
        let is_cold = budget.is_cold.get();
        let first_slice =
            if is_cold { COLD_SLICE_ITERATION_COUNT } else { race.expected_iteration_count };
        budget.cycle_limit = self.cycle_count + first_slice * iteration_cycles;
        let mut status = self.solve_within(&budget);
        let (mut solver, mut slice, mut spent_count) =
            (None, race.expected_iteration_count, SETUP_ITERATION_COUNT);
        while status == LpStatus::IterationLimit && self.cycle_count >= budget.cycle_limit {
            let solver = solver
                .get_or_insert_with(|| self.create_approximate_solver(race.create_solver, is_cold));
            let (iteration_count, is_accurate) =
                solver.run_iterations(2 * slice, limits.should_stop);
            self.approximation_cycles += iteration_count * iteration_cycles;
            let first_cycle = self.cycle_count;
            let (column_values, row_duals) = solver.get_point();
            let has_new_basis =
                is_accurate && self.cross_over(column_values, row_duals, limits.should_stop);
            if has_new_basis {
                budget.first_iteration = self.iteration_count;
            }
            let simplex_slice = if has_new_basis { 2 * slice } else { slice };
            budget.cycle_limit = self.cycle_count
                + simplex_slice * iteration_cycles
                + 2 * (self.cycle_count - first_cycle);
            budget.is_cold.set(is_cold && !has_new_basis);
            status = self.solve_within(&budget);
            spent_count += iteration_count + (self.cycle_count - first_cycle) / iteration_cycles;
            slice *= 2;
            race.expected_iteration_count = MIN_EXPECTED_ITERATION_COUNT.max(2 * spent_count);
        }
        self.race = Some(race);
        status
    }

    fn create_approximate_solver(
        &mut self,
        create_solver: ApproximateSolverFactory,
        is_cold: bool,
    ) -> Box<dyn ApproximateSolver> {
        let problem = Problem {
            column_lower: self.column_lower.clone().into(),
            column_upper: self.column_upper.clone().into(),
            ..self.scaled.problem.clone()
        };
        self.get_row_duals();
        create_solver(&problem, (!is_cold).then_some((&self.column_values, &self.row_duals)))
    }

    /// Returns the estimated cycles of the last pivot.
    pub(super) fn estimate_pivot_cycles(&self) -> u64 {
        let pricing_share = (4.0 * self.solver.get_row_density()).min(1.0);
        let pricing_cycles = pricing_share * self.working_set.estimate_pricing_cycles() as f64;
        (self.solver.estimate_solve_cycles() + pricing_cycles) as u64
    }
}
